package deployment

import (
	"crypto/ed25519"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// These estimate the bytes of an HTTPS request on a new connection, and of one introduction in it.
const requestBytes, introductionBytes = 2500, 100

var errNoReplica = errors.New("no directory replica is running")

// Directory runs the production cell cache and assignment of one replica, without HTTPS.
type Directory struct {
	Node
	// LookupCount and IntroductionCount count the requests to all of the replica's processes.
	LookupCount, IntroductionCount int
	// IsOverloaded fails every lookup without a retry delay. Address requests are still answered.
	IsOverloaded bool

	key      ed25519.PrivateKey
	endpoint *simulation.Endpoint
	cells    *directory.CellCache
}

// Start runs a new process with empty state, after killing the previous one.
func (d *Directory) Start() {
	d.replaceProcess()
	d.endpoint, d.cells = d.listen(servicePort), directory.NewCellCache(d.supervisor.Now)
	d.endpoint.Start(nat.NewResponder(d.endpoint, d.key))
}

func (d *Directory) callGateway(target *Gateway, callback func(now machine.Time)) {
	d.callNode(&target.Node, func(machine.Time) {
		if !target.IsPartitioned {
			target.Post(callback)
		}
	})
}

// storeTable answers the push of source's process, which has read this replica's feed up to cursor.
func (d *Directory) storeTable(source *Gateway, table *discovery.EncodedTable, cursor uint64, handleUpdate func(now machine.Time, update []byte)) {
	if !d.Process.IsKilled() {
		d.cells.StoreTable(table)
		update := d.cells.AppendSummaries(nil, cursor, table.Summary)
		d.callGateway(source, func(now machine.Time) { handleUpdate(now, update) })
	}
}

func (d *Directory) answerLookup(client *DirectoryClient, request discovery.LookupRequest) ([]byte, error) {
	if d.Process.IsKilled() {
		return nil, errNoReplica
	}
	if d.LookupCount++; d.IsOverloaded {
		return nil, os.ErrDeadlineExceeded
	}
	return d.cells.AppendLookupResponse(nil, client.Deployment.Manifest, client.User, request, rand.New(d.entropy))
}

// DirectoryClient implements discovery.Directory for the sender on Host in Process.
type DirectoryClient struct {
	Deployment *Deployment
	Process    *simulation.Process
	Host       machine.Host
	User       wire.UserID
	// FirstReplica is the index of the replica that the client tries first.
	FirstReplica int
	// Latency is the delay of each request and of each response.
	Latency time.Duration
	// OnBytes, unless nil, receives an estimate of each request's traffic.
	OnBytes func(byteCount int)
}

// callReplica runs handle in the world of the first running replica from index
// onward, in cyclic order. If there is none, it passes the last one that it tried.
func (c *DirectoryClient) callReplica(source *simulation.World, index int, handle func(machine.Time, *Directory)) {
	replica := c.Deployment.Directories[index]
	source.Call(replica.supervisor, c.Latency, func(now machine.Time) {
		if next := (index + 1) % len(c.Deployment.Directories); replica.Process.IsKilled() && next != c.FirstReplica {
			c.callReplica(replica.supervisor.GetWorld(), next, handle)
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
	c.sendLookup(request, func(content []byte, err error) {
		var response discovery.LookupResponse
		if err == nil {
			c.countBytes(len(content))
			response, err = discovery.ParseLookupResponse(content)
		}
		c.Host.Post(func(now machine.Time) { done(now, response, err) })
	})
}

// Introduce implements discovery.Directory.
func (c *DirectoryClient) Introduce(id wire.GatewayID, introductions []discovery.Introduction) {
	introductions = slices.Clone(introductions)
	c.countBytes(introductionBytes * len(introductions))
	c.callReplica(c.Process.GetWorld(), c.FirstReplica, func(_ machine.Time, replica *Directory) {
		if index := slices.IndexFunc(c.Deployment.Gateways, func(g *Gateway) bool { return g.ID == id }); index >= 0 && !replica.Process.IsKilled() {
			replica.IntroductionCount++
			target := c.Deployment.Gateways[index]
			replica.callGateway(target, func(now machine.Time) {
				for _, introduction := range introductions {
					target.Machine.Introduce(now, introduction)
				}
			})
		}
	})
}
