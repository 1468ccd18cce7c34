package simulation

import (
	"fmt"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/prefetch"
)

const (
	// maxImmediateAdvances is the number of calls of Advance at one instant that
	// indicates a busy loop. The endpoint then waits for busyLoopDelay.
	maxImmediateAdvances = 10_000
	busyLoopDelay        = 100 * time.Millisecond
	// offloadDuration is the virtual duration of the work passed to Offload.
	offloadDuration = 300 * time.Microsecond

	firstEphemeralPort = 10_000
	ephemeralPortCount = 50_000
)

// Endpoint is a machine.Host in virtual time.
type Endpoint struct {
	event
	address           netip.AddrPort
	handler           machine.Machine
	isReady, isClosed bool
	advanceCount      int32
	advanceTime       machine.Time
	// ipv6Address is zero unless ListenIPv6 has been called.
	ipv6Address netip.AddrPort
}

// NewEndpoint returns an endpoint without an address: it has only timers and callbacks.
func (p *Process) NewEndpoint() *Endpoint {
	e := &Endpoint{}
	e.initialize(p, e)
	return e
}

// ListenUDP binds an endpoint to address. Port 0 selects an ephemeral port.
func (p *Process) ListenUDP(address netip.AddrPort) (*Endpoint, error) {
	n, bound := &p.world.network, address
	for attempt := 0; address.Port() == 0 && attempt < ephemeralPortCount; attempt++ {
		n.portCounter++
		bound = netip.AddrPortFrom(address.Addr(), uint16(firstEphemeralPort+n.portCounter%ephemeralPortCount))
		if n.endpoints[makeAddressKey(bound)] == nil {
			break
		}
	}
	if n.endpoints[makeAddressKey(bound)] != nil {
		return nil, fmt.Errorf("listen on %s: address in use", address)
	}
	e := p.NewEndpoint()
	e.address, n.endpoints[makeAddressKey(bound)] = bound, e
	return e, nil
}

// ListenIPv6 makes the endpoint dual-stack: it also receives at its port of address, and sends to IPv6 destinations from there.
func (e *Endpoint) ListenIPv6(address netip.Addr) {
	e.ipv6Address = netip.AddrPortFrom(address, e.address.Port())
	e.process.world.network.endpoints[makeAddressKey(e.ipv6Address)] = e
}

// Start binds the machine that receives the endpoint's datagrams and timers.
func (e *Endpoint) Start(handler machine.Machine) {
	e.handler = handler
	e.Wake()
}

// Prefetch loads the memory that Send reads.
func (e *Endpoint) Prefetch() { prefetch.LoadValue(e) }

// GetLocalAddress returns the bound address.
func (e *Endpoint) GetLocalAddress() netip.AddrPort { return e.address }

// Close frees the address. The machine gets no further call.
func (e *Endpoint) Close() {
	w := e.process.world
	for _, address := range [...]netip.AddrPort{e.address, e.ipv6Address} {
		if key := makeAddressKey(address); w.network.endpoints[key] == e {
			delete(w.network.endpoints, key)
		}
	}
	e.isClosed, e.handler = true, nil
	w.timers.Cancel(&e.timer)
}

// GetSendBuffer implements machine.Host.
func (e *Endpoint) GetSendBuffer() []byte { return e.process.world.network.sendBuffer[:0] }

// Send implements machine.Host.
func (e *Endpoint) Send(destination netip.AddrPort, datagram []byte) {
	w, source := e.process.world, e.address
	if destination.Addr().Is6() && e.ipv6Address.IsValid() {
		source = e.ipv6Address
	}
	if !e.isClosed && !e.process.isKilled && source.Addr().Is6() == destination.Addr().Is6() && (w.Filter == nil || w.Filter(source, destination, w.decode(source, destination, datagram))) {
		w.transmit(source, destination, datagram)
	}
}

// Wake implements machine.Host.
func (e *Endpoint) Wake() {
	if !e.isReady {
		e.isReady = true
		e.process.world.ready = append(e.process.world.ready, &e.event)
	}
}

// Post implements machine.Host, but only for callers on the world's goroutine.
func (e *Endpoint) Post(callback func(now machine.Time)) { e.Schedule(0, callback) }

// Offload implements machine.Host.
func (e *Endpoint) Offload(work func(), done func(now machine.Time)) {
	e.Schedule(offloadDuration, func(now machine.Time) {
		work()
		done(now)
	})
}

// GetLastPause implements machine.Host.
func (e *Endpoint) GetLastPause() machine.Pause { return e.process.pause }

// Schedule is Post after delay.
func (e *Endpoint) Schedule(delay time.Duration, callback func(now machine.Time)) {
	e.process.Schedule(delay, func(now machine.Time) {
		if !e.isClosed {
			callback(now)
			e.Wake()
		}
	})
}

func (e *Endpoint) run() {
	w := e.process.world
	if e.isReady = false; e.handler == nil {
		return
	}
	if e.advanceTime != w.now {
		e.advanceTime, e.advanceCount = w.now, 0
	}
	if e.advanceCount++; e.advanceCount > maxImmediateAdvances {
		if w.err == nil {
			w.err = fmt.Errorf("busy loop: %T advanced %d times at %v", e.handler, maxImmediateAdvances, w.now.Sub(StartTime))
		}
		w.timers.Schedule(&e.timer, w.now.Add(busyLoopDelay))
		return
	}
	switch deadline := e.handler.Advance(e.process.Now()); {
	case deadline >= machine.Never:
		w.timers.Cancel(&e.timer)
	case deadline <= e.process.Now():
		w.timers.Cancel(&e.timer)
		e.Wake()
	default:
		w.timers.Schedule(&e.timer, deadline.Add(-e.process.clockOffset))
	}
}

func (e *Endpoint) receive(source netip.AddrPort, datagram []byte) {
	if p := e.process; p.OnArrival != nil {
		p.OnArrival(p.Now(), p.world.decode(source, e.address, datagram))
	}
	e.dispatchDatagram(source, datagram)
}

func (e *Endpoint) dispatchDatagram(source netip.AddrPort, datagram []byte) {
	switch p := e.process; {
	case e.handler == nil:
	case !p.isPaused:
		e.handler.HandleDatagram(p.Now(), source, datagram)
		e.Wake()
	case len(p.backlog) < maxBacklogLength:
		retained := append([]byte(nil), datagram...)
		p.backlog = append(p.backlog, p.newCallbackEvent(func(machine.Time) { e.dispatchDatagram(source, retained) }))
	}
}
