// Package volunteer runs a Lirra relay inside an application. The relay forwards
// encrypted datagrams between users and the operator's gateways, and contacts
// nothing else on their behalf.
//
//	relay, err := volunteer.Start(volunteer.Config{
//		Network:            networkString,
//		StateDirectory:     directory,
//		RateBytesPerSecond: 250_000,
//	})
//	if err != nil {
//		return err
//	}
//	defer relay.Close()
package volunteer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/logqueue"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/nat/portmap"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/fallback"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/wire"
)

// Relay is a running relay. Its methods are safe for concurrent use.
type Relay struct {
	config              Config
	state               *stateDirectory
	loop                *netio.Loop
	nat64               *netio.NAT64
	hasReachedDirectory atomic.Bool
	// stop ends the event loop and all tasks.
	stop  context.CancelFunc
	tasks sync.WaitGroup
	// err is valid once done is closed.
	done chan struct{}
	err  error

	// The other fields belong to the event loop until it has stopped.
	core        *relay.Relay
	wrapper     *fallback.RelayWrapper
	dataCap     dataCap
	isPaused    bool
	joinTime    machine.Time
	portMapping string
	mapping     *portmap.Mapping
}

// Start loads or creates the relay's identity, binds its UDP port and joins the
// network in the background. It does not wait for the network: see GetStatus.
func Start(config Config) (*Relay, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.applyDefaults()
	state, err := openStateDirectory(&config)
	if err != nil {
		return nil, err
	}
	nat64 := &netio.NAT64{}
	loop, err := netio.NewLoop(netio.LoopConfig{NAT64: nat64, HasSmallSegments: true})
	if err != nil {
		return nil, errors.Join(err, state.close())
	}
	endpoint, err := listenUDP(loop, config.ListenAddress, state.settings.stored.MappedPort)
	if err != nil {
		loop.Close()
		return nil, errors.Join(fmt.Errorf("start relay: %w", err), state.close())
	}
	if state.hasNewSettings {
		state.settings.write()
	}
	config.ListenAddress = endpoint.GetLocalAddress()
	ctx, stop := context.WithCancel(context.Background())
	r := &Relay{config: config, state: state, loop: loop, nat64: nat64, stop: stop, done: make(chan struct{}), isPaused: config.StartPaused, joinTime: netio.Now()}
	masks := relay.NewMaskLayer(endpoint, [32]byte{})
	ports := nat.NewPortSet(masks, masks)
	ports.ReturnsToFirstPort = true
	wrapper := fallback.NewRelayWrapper(ports)
	if err := r.listenTCP(ctx); err != nil {
		config.Logger.Warn("users whose network blocks UDP cannot use this relay", "error", err)
	}
	r.core, r.wrapper = relay.New(wrapper, r.buildCoreConfig(ctx)), wrapper
	wrapper.SetOverheadHandler(r.core.AddOverhead)
	wrapper.SetMachine(r.startDataCap(ctx))
	ports.SetMachine(wrapper)
	masks.SetMachine(ports, r.core)
	endpoint.Start(masks)
	r.applyPause(r.joinTime)
	// A mapping that an earlier process has left lets the gateway's probes pass.
	if state.settings.stored.MappedPort != 0 {
		r.startPortMapping(ctx)
	}
	r.tasks.Go(func() { r.pollManifest(ctx) })
	go r.runLoop(ctx)
	return r, nil
}

// listenUDP replaces port 0 by preferredPort if that is free.
func listenUDP(loop *netio.Loop, address netip.AddrPort, preferredPort uint16) (*netio.Endpoint, error) {
	if address.Port() == 0 {
		if endpoint, err := loop.ListenUDP(netip.AddrPortFrom(address.Addr(), preferredPort), netio.ListenConfig{}); err == nil {
			return endpoint, nil
		}
	}
	return loop.ListenUDP(address, netio.ListenConfig{})
}

func (r *Relay) buildCoreConfig(ctx context.Context) relay.Config {
	config := relay.Config{
		Key:            r.state.key,
		Manifest:       r.state.manifests.Get(),
		Rate:           wire.Rate(r.config.RateBytesPerSecond),
		Version:        r.config.Version,
		MaxSenderCount: r.config.MaxSenderCount,
		Logger:         r.config.Logger,
	}
	rand.Read(config.Seed[:])
	fetches := rate.Sometimes{Interval: 5 * time.Second}
	config.OnUnknownGateway = func() { fetches.Do(func() { r.tasks.Go(func() { r.fetchManifest(ctx) }) }) }
	if r.config.allowsPortMapping() {
		config.OnFiltered = func() { r.requestPortMappings(ctx) }
	}
	return config
}

func (r *Relay) runLoop(ctx context.Context) {
	defer close(r.done)
	err := r.loop.Run(ctx)
	r.stop()
	r.tasks.Wait()
	r.err = errors.Join(err, r.closeLedger(), r.state.close())
	logqueue.FlushLogger(r.config.Logger)
}

// Pause leaves the network gracefully, for example on battery power or a metered
// connection. Forwarding ends one second later.
func (r *Relay) Pause() { r.setPaused(true) }

// Resume joins the network again, unless the data cap has been reached.
func (r *Relay) Resume() { r.setPaused(false) }

func (r *Relay) setPaused(isPaused bool) {
	r.loop.Call(func(now machine.Time) {
		r.isPaused = isPaused
		r.applyPause(now)
	})
}

func (r *Relay) applyPause(now machine.Time) {
	if r.core.GetStatus(now).Paused {
		r.joinTime = now
	}
	r.core.SetPaused(now, r.isPaused || r.dataCap.isBlocking())
}

// Close leaves the network gracefully, which takes about one second, removes the
// port mapping and stores the usage count. It can be called more than once.
func (r *Relay) Close() error {
	var delay time.Duration
	r.loop.Call(func(now machine.Time) {
		if r.core.Leave(now); r.core.GetStatus(now).AttachmentCount > 0 {
			delay = relay.LeaveDuration
		}
	})
	time.Sleep(delay)
	r.stop()
	<-r.done
	return r.err
}

// Done is closed once the relay has stopped, after Close or after a fatal error that Close returns.
func (r *Relay) Done() <-chan struct{} { return r.done }
