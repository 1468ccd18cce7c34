// Package link emulates the access link and the NAT of a host around a protocol
// state machine. It depends only on package machine and on a Network, so the
// same code runs on real sockets and in virtual time.
package link

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Endpoint is a machine.Host with a life cycle.
type Endpoint interface {
	machine.Host
	// Start binds the machine that receives the endpoint's datagrams and timers.
	Start(handler machine.Machine)
	// GetLocalAddress returns the bound address.
	GetLocalAddress() netip.AddrPort
	// Close releases the endpoint.
	Close()
}

// Network opens endpoints on one event loop.
type Network interface {
	// Now reads the clock.
	Now() machine.Time
	// NewEndpoint returns an endpoint without a socket.
	NewEndpoint() Endpoint
	// ListenUDP binds address. Port 0 selects an ephemeral port.
	ListenUDP(address netip.AddrPort) (Endpoint, error)
}

// lagSamplingInterval is the number of delivered packets per lag sample.
const lagSamplingInterval = 16

// Emulator runs the links of all hosts of one event loop from one timer queue
// and one packet pool.
type Emulator struct {
	// OnControlDatagram, unless nil, observes every datagram other than a session's packet that leaves or reaches a NAT mapping. peer is an IPv4 address.
	OnControlDatagram func(now machine.Time, peer netip.AddrPort, datagramType wire.Type, wireSize int, isInbound bool)
	// SocketLimit, unless zero, is the socket count beyond which a host with many
	// mappings replaces its least recently used one, as a NAT with a full table
	// does. Otherwise senders that try many relays exhaust descriptors or ports.
	// Host.OpenPort fails while three quarters as many additional ports are open.
	SocketLimit int

	network                     Network
	endpoint                    Endpoint
	onLag                       func(now machine.Time, lag time.Duration)
	timers                      calendar
	ready, running              []*Host
	pool                        packetPool
	deliveredCount              uint64
	socketCount, extraPortCount int
	socketError                 error
}

// NewEmulator starts an emulator. onLag, unless nil, receives samples of the
// time by which a packet's delivery missed its schedule.
func NewEmulator(network Network, onLag func(now machine.Time, lag time.Duration)) *Emulator {
	e := &Emulator{network: network, endpoint: network.NewEndpoint(), onLag: onLag}
	e.timers.horizon = machine.Never
	e.endpoint.Start(e)
	return e
}

// EnablePrefetching makes the emulator load the hosts that are due in the next millisecond in one batch.
// It is off by default because it adds wake-ups. Call it before NewHost if the hosts
// exceed the cache: journal/fleet-harness.md has the gain.
func (e *Emulator) EnablePrefetching() { e.timers.horizon = e.network.Now() &^ (bucketWidth - 1) }

// Err returns the first failure to open a socket. Such a failure drops packets
// that the scenario does not drop, so it invalidates the run.
func (e *Emulator) Err() error { return e.socketError }

// HandleDatagram implements machine.Machine. The emulator has no socket of its own.
func (e *Emulator) HandleDatagram(machine.Time, netip.AddrPort, []byte) {}

// Advance implements machine.Machine. It runs each due host once, so that a
// host that keeps waking itself cannot starve the event loop.
func (e *Emulator) Advance(now machine.Time) machine.Time {
	for host := e.timers.popExpired(now); host != nil; host = e.timers.popExpired(now) {
		e.markReady(host)
	}
	e.running, e.ready = e.ready, e.running[:0]
	for _, host := range e.running {
		host.run(now)
	}
	clear(e.running)
	return e.timers.getNextDeadline()
}

func (e *Emulator) markReady(host *Host) {
	if !host.isReady {
		host.isReady = true
		e.ready = append(e.ready, host)
	}
}

func (e *Emulator) scheduleHost(host *Host, deadline machine.Time) {
	if deadline < e.timers.getNextDeadline() {
		e.endpoint.Wake()
	}
	e.timers.setDeadline(host, min(host.deadline, deadline))
}

func (e *Emulator) sampleLag(scheduledTime machine.Time) {
	e.deliveredCount++
	if e.onLag != nil && e.deliveredCount%lagSamplingInterval == 0 {
		now := e.network.Now()
		e.onLag(now, now.Sub(scheduledTime))
	}
}
