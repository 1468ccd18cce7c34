//go:build linux

package cost

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	responseSize = 100_000
	// userStartInterval spreads the handshakes of starting users.
	userStartInterval = 2 * time.Millisecond
	// firstUserID is above the IDs that the network's sender processes use.
	firstUserID            = 1000
	workerMemoryLimit      = 1 << 30
	workersPerMeasuredCore = 4
	workerCoalesceInterval = 250 * time.Microsecond
)

var loopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")

// worker is one event loop of the load generator, with its own origin, users and relays.
type worker struct {
	loop         *netio.Loop
	fail         context.CancelCauseFunc
	origin       wire.Target
	resources    *transport.Resources
	senders      []*sender.Sender
	applications []*application
	// saturating makes each completed response start another request on a random flow.
	saturating                   bool
	verifiedBytes, responseCount int64
}

// loadGenerator runs production senders and relays in this process, each with its own key and socket.
type loadGenerator struct {
	network *network
	workers []*worker
	stop    context.CancelFunc
	running sync.WaitGroup
	// originalCores is the affinity that close restores.
	originalCores unix.CPUSet
}

// startIsolatedLoad gives the measured process coreCount cores to itself, and
// starts the load generator on the others.
func startIsolatedLoad(network *network, measured process, coreCount int) (*loadGenerator, error) {
	ctx, stop := context.WithCancel(context.Background())
	g := &loadGenerator{network: network, stop: stop}
	if err := unix.SchedGetaffinity(0, &g.originalCores); err != nil {
		return nil, fmt.Errorf("read the CPU affinity: %w", err)
	}
	reserved, others, err := splitCPUs(g.originalCores, coreCount)
	if err == nil {
		err = errors.Join(pinProcess(measured.pid, reserved), pinProcess(os.Getpid(), others))
	}
	workerCount := min(others.Count(), workersPerMeasuredCore*coreCount)
	netio.ReserveProcessors(workerCount)
	for err == nil && len(g.workers) < workerCount {
		err = g.startWorker(ctx)
	}
	if err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

func (g *loadGenerator) startWorker(ctx context.Context) error {
	loop, err := netio.NewLoop(netio.LoopConfig{CoalesceInterval: workerCoalesceInterval})
	if err != nil {
		return err
	}
	listener, err := loop.ListenTCP(loopbackAddress, acceptOriginConn)
	if err != nil {
		loop.Close()
		return err
	}
	g.workers = append(g.workers, &worker{
		loop: loop, fail: g.network.fail, resources: transport.NewResources(workerMemoryLimit),
		origin: wire.Target{Host: loopbackAddress.Addr().String(), Port: listener.GetLocalAddress().Port()},
	})
	g.running.Go(func() {
		if err := loop.Run(ctx); err != nil {
			g.network.fail(err)
		}
	})
	return nil
}

func (g *loadGenerator) close() {
	g.stop()
	g.running.Wait()
	_ = pinProcess(os.Getpid(), g.originalCores)
}

// addNode binds a socket on the worker that index selects, and runs the machine from build on it.
func (g *loadGenerator) addNode(index int, delay time.Duration, build func(w *worker, host machine.Host, seed [32]byte) (machine.Machine, error)) {
	w := g.workers[index%len(g.workers)]
	start := func(machine.Time) {
		var seed [32]byte
		_, _ = cryptorand.Read(seed[:])
		endpoint, err := w.loop.ListenUDP(loopbackAddress, netio.ListenConfig{})
		var node machine.Machine
		if err == nil {
			node, err = build(w, endpoint, seed)
		}
		if err != nil {
			w.fail(err)
			return
		}
		endpoint.Start(node)
	}
	w.loop.Post(func(machine.Time) { w.loop.Schedule(delay, start) })
}

// addRelays starts relays without a rate limit.
func (g *loadGenerator) addRelays(count int) {
	for index := range count {
		g.addNode(index, 0, func(_ *worker, host machine.Host, seed [32]byte) (machine.Machine, error) {
			key, err := identity.GenerateKeyPair(cryptorand.Reader)
			return relay.New(host, relay.Config{Key: key, Manifest: g.network.Network.Manifest, MaxSenderCount: relay.MaxSenderLimit, Seed: seed}), err
		})
	}
}

// addUsers starts users and waits until each of their flows has downloaded one byte.
func (g *loadGenerator) addUsers(userCount, flowsPerUser int) error {
	store := identity.NewStaticManifestStore(g.network.Network.Manifest)
	for index := range userCount {
		g.addNode(index, time.Duration(index)*userStartInterval, func(w *worker, host machine.Host, seed [32]byte) (machine.Machine, error) {
			credential, err := identity.IssueCredential(g.network.Network.RootKey, wire.UserID(firstUserID+index), cryptorand.Reader)
			user := sender.New(host, sender.Config{
				Credential: credential, Manifest: g.network.Network.Manifest, Seed: seed, Resources: w.resources,
				Directory: discovery.NewClient(g.network.lifetime, host, store, credential, nil),
			})
			for range flowsPerUser {
				user.Open(netio.Now(), w.origin, &application{worker: w})
			}
			w.senders = append(w.senders, user)
			return user, err
		})
	}
	var readyCount int64
	err := g.network.sleep(time.Duration(userCount) * userStartInterval)
	if err == nil {
		err = g.network.waitUntil(func() bool {
			readyCount = g.sumWorkers(func(w *worker) int64 { return w.responseCount })
			return readyCount == int64(userCount*flowsPerUser)
		})
	}
	if err != nil {
		return fmt.Errorf("open %d flows, of which %d are ready: %w", userCount*flowsPerUser, readyCount, err)
	}
	return nil
}

// sumWorkers evaluates getValue on each worker's loop.
func (g *loadGenerator) sumWorkers(getValue func(w *worker) int64) int64 {
	var sum atomic.Int64
	var pending sync.WaitGroup
	for _, w := range g.workers {
		pending.Go(func() { w.loop.Call(func(machine.Time) { sum.Add(getValue(w)) }) })
	}
	pending.Wait()
	return sum.Load()
}

// countPaths returns the number of relays in all users' windows.
func (g *loadGenerator) countPaths() int64 {
	return g.sumWorkers(func(w *worker) (count int64) {
		for _, user := range w.senders {
			for _, destination := range user.GetStatus(netio.Now()).Destinations {
				count += int64(len(destination.Relays))
			}
		}
		return count
	})
}

// offerRate requests responses at Poisson times on random flows, regardless of their completion.
func (g *loadGenerator) offerRate(rate wire.Rate) {
	meanInterval := float64(rate.GetDuration(responseSize * len(g.workers)))
	for _, w := range g.workers {
		arrivalTime := netio.Now()
		var startArrivals func(now machine.Time)
		startArrivals = func(now machine.Time) {
			for ; arrivalTime <= now; arrivalTime += machine.Time(rand.ExpFloat64() * meanInterval) {
				w.startRandomRequest(now)
			}
			w.loop.Schedule(arrivalTime.Sub(now), startArrivals)
		}
		w.loop.Post(startArrivals)
	}
}

// keepOutstanding keeps requestCount requests outstanding, on random flows.
func (g *loadGenerator) keepOutstanding(requestCount int) {
	for index := range requestCount {
		w := g.workers[index%len(g.workers)]
		w.loop.Post(func(now machine.Time) {
			w.saturating = true
			w.startRandomRequest(now)
		})
	}
}

func (w *worker) startRandomRequest(now machine.Time) {
	if len(w.applications) > 0 {
		w.applications[rand.IntN(len(w.applications))].startRequest(now, responseSize)
	}
}

func (w *worker) handleResponse(a *application) {
	w.responseCount++
	if w.saturating {
		w.loop.Post(w.startRandomRequest)
	}
	if a.backlog > 0 {
		a.backlog--
		w.loop.Post(func(now machine.Time) { a.startRequest(now, responseSize) })
	}
}
