package deployment

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	// A cell is live for summaryLifetime after a push. Its table is served for tableLifetime.
	summaryLifetime = 3 * time.Second
	tableLifetime   = 3 * time.Minute
	emptyRetryDelay = time.Second

	// These estimate the bytes of an HTTPS request on a new connection, and of one item in it.
	requestBytes, candidateBytes, introductionBytes = 2500, 56, 100
)

var errNoReplica = errors.New("no directory replica is running")

type cellRecord struct {
	gateway    *Gateway
	summary    discovery.CellSummary
	getSampler func() *discovery.Sampler
	pushTime   machine.Time
}

func newCellRecord(source *Gateway, table discovery.CellTable) cellRecord {
	getSampler := sync.OnceValue(func() *discovery.Sampler { return discovery.NewSampler(table) })
	return cellRecord{gateway: source, summary: table.Summary, getSampler: getSampler}
}

// Directory models one replica with the production sampler, without HTTPS.
type Directory struct {
	Node
	// LookupCount and IntroductionCount count the requests to all of the replica's processes.
	LookupCount, IntroductionCount int
	// IsOverloaded fails every lookup without a retry delay. Address requests are still answered.
	IsOverloaded bool

	key      ed25519.PrivateKey
	endpoint *simulation.Endpoint
	cells    []cellRecord
}

// Start runs a new process with empty state, after killing the previous one.
func (d *Directory) Start() {
	d.replaceProcess()
	d.endpoint, d.cells = d.listen(servicePort), nil
	d.endpoint.Start(nat.NewResponder(d.endpoint, d.key))
}

func (d *Directory) findCell(id wire.GatewayID) int {
	return slices.IndexFunc(d.cells, func(cell cellRecord) bool { return cell.gateway.ID == id })
}

func (d *Directory) callGateway(target *Gateway, callback func(now machine.Time)) {
	d.callNode(&target.Node, func(machine.Time) {
		if !target.IsPartitioned {
			target.Post(callback)
		}
	})
}

func (d *Directory) storeCell(now machine.Time, record cellRecord) {
	if d.Process.IsKilled() {
		return
	}
	record.pushTime = now
	if index := d.findCell(record.gateway.ID); index >= 0 {
		d.cells[index] = record
	} else {
		d.cells = append(d.cells, record)
	}
	var summaries []discovery.CellSummary
	for _, cell := range d.cells {
		if now.Sub(cell.pushTime) < summaryLifetime {
			summaries = append(summaries, cell.summary)
		}
	}
	d.callGateway(record.gateway, func(now machine.Time) { record.gateway.Machine.SetCells(now, summaries) })
}

func (d *Directory) answerLookup(now machine.Time, request discovery.LookupRequest) (response discovery.LookupResponse) {
	d.LookupCount++
	if index := d.findCell(request.Gateway); index >= 0 && now.Sub(d.cells[index].pushTime) < tableLifetime {
		response.Candidates = d.cells[index].getSampler().Sample(request, rand.New(d.entropy))
	} else {
		response.RetryAfter = emptyRetryDelay
	}
	return response
}

// DirectoryClient implements discovery.Directory for the sender on Host in Process.
type DirectoryClient struct {
	Deployment *Deployment
	Process    *simulation.Process
	Host       machine.Host
	// Latency is the delay of each request and of each response.
	Latency time.Duration
	// OnBytes, unless nil, receives an estimate of each request's traffic.
	OnBytes func(byteCount int)
}

// callReplica runs handle in the world of the first running replica from index
// onward. If there is none, it passes the last replica.
func (c *DirectoryClient) callReplica(source *simulation.World, index int, handle func(machine.Time, *Directory)) {
	replica := c.Deployment.Directories[index]
	source.Call(replica.supervisor, c.Latency, func(now machine.Time) {
		if replica.Process.IsKilled() && index+1 < len(c.Deployment.Directories) {
			c.callReplica(replica.supervisor.GetWorld(), index+1, handle)
		} else {
			handle(now, replica)
		}
	})
}

func (c *DirectoryClient) countBytes(itemBytes int) {
	if c.OnBytes != nil {
		c.OnBytes(requestBytes + itemBytes)
	}
}

// Lookup implements discovery.Directory.
func (c *DirectoryClient) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	c.callReplica(c.Process.GetWorld(), 0, func(now machine.Time, replica *Directory) {
		response, err := discovery.LookupResponse{}, errNoReplica
		if !replica.Process.IsKilled() {
			response, err = replica.answerLookup(now, request), nil
		}
		if replica.IsOverloaded {
			response, err = discovery.LookupResponse{}, os.ErrDeadlineExceeded
		}
		replica.supervisor.GetWorld().Call(c.Process, c.Latency, func(machine.Time) {
			if err == nil {
				c.countBytes(candidateBytes * len(response.Candidates))
			}
			c.Host.Post(func(now machine.Time) { done(now, response, err) })
		})
	})
}

// Introduce implements discovery.Directory.
func (c *DirectoryClient) Introduce(id wire.GatewayID, introductions []discovery.Introduction) {
	introductions = slices.Clone(introductions)
	c.countBytes(introductionBytes * len(introductions))
	c.callReplica(c.Process.GetWorld(), 0, func(_ machine.Time, replica *Directory) {
		if index := replica.findCell(id); index >= 0 && !replica.Process.IsKilled() {
			replica.IntroductionCount++
			target := replica.cells[index].gateway
			replica.callGateway(target, func(now machine.Time) {
				for _, introduction := range introductions {
					target.Machine.Introduce(now, introduction)
				}
			})
		}
	})
}
