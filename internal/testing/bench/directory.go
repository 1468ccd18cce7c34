//go:build linux

package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

// lookupClientCount is multiplied by LoadConfig.LookupScale. Waiting for one of the clients counts as latency.
const lookupClientCount = 1000

// fillRatePerCore is a rate of uncached lookups on reused connections that a core sustains.
const fillRatePerCore = 3000

// lookupLoad is one kind of open-loop load on a directory.
type lookupLoad struct {
	name string
	rate float64
	// usesNewUsers makes every lookup the first of its user, so that no certificate is cached.
	usesNewConnections, usesNewUsers bool
	// isFirstStart adds the download of the manifest on its own connection, and asks for a start delay.
	isFirstStart, isOverload bool
}

var lookupLoads = []lookupLoad{
	{name: "reused", rate: 50_000},
	{name: "new", rate: 15_000, usesNewConnections: true},
	{name: "new-uncached", rate: 15_000, usesNewConnections: true, usesNewUsers: true},
	{name: "first-start", rate: 7_500, usesNewConnections: true, usesNewUsers: true, isFirstStart: true},
	{name: "reused-overload", rate: 100_000, isOverload: true},
	{name: "new-overload", rate: 30_000, usesNewConnections: true, isOverload: true},
}

type lookup struct {
	scheduledAt   time.Time
	authorization string
	request       discovery.LookupRequest
}

// lookupGenerator sends lookups to one running directory.
type lookupGenerator struct {
	*trial
	network *localnet.Network
	node    *localnet.Node
}

func (l lookupLoad) measureDirectory(ctx context.Context, t *trial) error {
	network, node, err := t.startDirectory(ctx, max(t.DirectoryRelayCount/cellSize, 1))
	if err != nil {
		return err
	}
	defer node.Kill()
	_, restoreCores, err := isolateNode(node, t.DirectoryCoreCount)
	if err != nil {
		return err
	}
	defer restoreCores()
	defer runtime.KeepAlive(reserveHeap(int(min(t.LookupScale, 1) * (1 << 30))))
	g, users := lookupGenerator{t, network, node}, issueAuthorizations(network, t.DirectoryUserCount)
	stopPublishers, err := startPublishers(ctx, network)
	defer stopPublishers()
	if err != nil {
		return err
	}
	// One lookup by each user fills the certificate cache.
	var cachedCount atomic.Int64
	g.sendLookups(ctx, lookupLoad{rate: fillRatePerCore * float64(t.DirectoryCoreCount)}, users, len(users), func(_ lookup, _ time.Duration, err error) {
		if err == nil {
			cachedCount.Add(1)
		}
	})
	t.recordValue("cached users", float64(cachedCount.Load()), "", Target{})
	l.rate *= t.LookupScale
	return g.measureLoad(ctx, l, users)
}

// reserveHeap returns a ballast of size bytes that makes the generator's collections rare, and faults in the
// memory that it will allocate between them. Both would otherwise count as the directory's latency.
func reserveHeap(size int) (ballast []byte) {
	ballast, garbage := make([]byte, size), make([]byte, size+size/4)
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return ballast
}

// measureLoad times each lookup from its scheduled arrival, after a warm-up of a fifth of Config.Duration.
func (g lookupGenerator) measureLoad(ctx context.Context, load lookupLoad, users []string) error {
	warmUp := g.Duration / 5
	lookupCount := 1 + int(load.rate*(warmUp+g.Duration).Seconds())
	if load.usesNewUsers {
		users = issueAuthorizations(g.network, lookupCount)
	}
	outcomes := lookupOutcomes{latenciesMs: make([]float64, 0, lookupCount), startDelaysMs: make([]float64, 0, lookupCount)}
	startTime := time.Now().Add(warmUp)
	var sending sync.WaitGroup
	sending.Go(func() {
		g.sendLookups(ctx, load, users, lookupCount, func(sent lookup, startDelay time.Duration, err error) {
			if sent.scheduledAt.After(startTime) {
				outcomes.addOutcome(startDelay, time.Since(sent.scheduledAt), err)
			}
		})
	})
	time.Sleep(warmUp)
	startCPUTime, startError := readCPUTime(g.node)
	waitError := g.waitForMeasurement(ctx, g.node, "directory-"+load.name)
	sending.Wait()
	endCPUTime, endError := readCPUTime(g.node)
	rssBytes, rssError := readRSSBytes(g.node)
	if err := errors.Join(startError, waitError, endError, rssError); err != nil {
		return err
	}
	g.recordValue("RSS", rssBytes/(1<<20), "MiB", Target{})
	return outcomes.recordValues(g.trial, load.isOverload, time.Since(startTime), endCPUTime-startCPUTime)
}

// sendLookups offers lookupCount Poisson arrivals, and returns once all have ended. It calls handleOutcome concurrently.
func (g lookupGenerator) sendLookups(ctx context.Context, load lookupLoad, users []string, lookupCount int, handleOutcome func(lookup, time.Duration, error)) {
	// The queue holds the whole schedule, so a slow directory never delays an arrival.
	queue, manifest := make(chan lookup, lookupCount), g.network.Manifest
	var clients sync.WaitGroup
	for index := range 1 + int(lookupClientCount*g.LookupScale) {
		clients.Go(func() {
			client := newLookupClient(index, manifest.Directories[0].Addresses[0], load.usesNewConnections)
			defer client.closeConnection()
			for next := range queue {
				startDelay := time.Since(next.scheduledAt)
				handleOutcome(next, startDelay, client.sendLookup(next))
			}
		})
	}
	for index, arrival := 0, time.Now(); index < lookupCount && ctx.Err() == nil; index++ {
		arrival = arrival.Add(time.Duration(rand.ExpFloat64() / load.rate * float64(time.Second)))
		time.Sleep(time.Until(arrival))
		queue <- lookup{arrival, users[index%len(users)], discovery.LookupRequest{
			Reachability:      wire.Reachability(rand.IntN(4)),
			AssignmentRequest: discovery.AssignmentRequest{ProtocolVersion: wire.ProtocolVersion, IsArriving: load.isFirstStart},
		}}
	}
	close(queue)
	clients.Wait()
}
