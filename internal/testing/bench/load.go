//go:build linux

package bench

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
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
	cluster            *cluster
	workers            []*worker
	stop, restoreCores func()
	running            sync.WaitGroup
}

// startIsolatedLoad gives the measured node coreCount cores to itself, and
// starts the load generator on the others.
func (c *cluster) startIsolatedLoad(measured *localnet.Node, coreCount int) (*loadGenerator, error) {
	otherCount, restoreCores, err := isolateNode(measured, coreCount)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	g := &loadGenerator{cluster: c, stop: stop, restoreCores: restoreCores}
	workerCount := min(otherCount, workersPerMeasuredCore*coreCount)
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
		loop: loop, fail: g.cluster.fail, resources: transport.NewResources(workerMemoryLimit),
		origin: wire.Target{Host: loopbackAddress.Addr().String(), Port: listener.GetLocalAddress().Port()},
	})
	g.running.Go(func() {
		if err := loop.Run(ctx); err != nil {
			g.cluster.fail(err)
		}
	})
	return nil
}

func (g *loadGenerator) close() {
	g.stop()
	g.running.Wait()
	g.restoreCores()
}

// addNode binds a socket on the worker that index selects, and runs the machine from build on it.
func (g *loadGenerator) addNode(index int, delay time.Duration, build func(w *worker, host mask.Host, seed [32]byte) (machine.Machine, error)) {
	w := g.workers[index%len(g.workers)]
	start := func(machine.Time) {
		endpoint, err := w.loop.ListenUDP(loopbackAddress, netio.ListenConfig{})
		var node machine.Machine
		if err == nil {
			node, err = build(w, endpoint, generateSeed())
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
		g.addNode(index, 0, func(_ *worker, host mask.Host, seed [32]byte) (machine.Machine, error) {
			key, err := identity.GenerateKeyPair(cryptorand.Reader)
			masks := relay.NewMaskLayer(host, generateSeed())
			core := relay.New(masks, relay.Config{Key: key, Manifest: g.cluster.Network.Manifest, MaxSenderCount: relay.MaxSenderLimit, Seed: seed})
			masks.SetMachine(core, core)
			return masks, err
		})
	}
}

// addUsers starts users and waits until each of their flows has downloaded one byte.
func (g *loadGenerator) addUsers(ctx context.Context, userCount, flowsPerUser int) error {
	store := identity.NewStaticManifestStore(g.cluster.Network.Manifest)
	for index := range userCount {
		g.addNode(index, time.Duration(index)*userStartInterval, func(w *worker, host mask.Host, seed [32]byte) (machine.Machine, error) {
			credential, err := identity.IssueCredential(g.cluster.Network.RootKey, wire.UserID(firstUserID+index), cryptorand.Reader)
			masks := mask.NewSenderLayer(host, generateSeed())
			user := sender.New(masks, sender.Config{
				Credential: credential, Manifest: g.cluster.Network.Manifest, Seed: seed, Resources: w.resources, Masks: masks,
				Directory: discovery.NewClient(ctx, host, store, credential, nil),
			})
			for range flowsPerUser {
				(&application{worker: w, sender: user}).openFlow(netio.Now())
			}
			w.senders = append(w.senders, user)
			masks.SetMachine(user)
			return masks, err
		})
	}
	pollContext, cancel := context.WithTimeout(ctx, time.Duration(userCount)*userStartInterval+ioTimeout)
	defer cancel()
	return errors.Join(waitUntil(pollContext, func() error {
		if readyCount := g.sumWorkers(func(w *worker) int64 { return w.responseCount }); readyCount < int64(userCount*flowsPerUser) {
			return fmt.Errorf("%d of %d flows are ready", readyCount, userCount*flowsPerUser)
		}
		return nil
	}), context.Cause(ctx))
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
