package netio

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

const (
	defaultBufferBytes = 4 << 20
	// maxUDPPayloadSize is the largest payload of an IPv4 UDP datagram.
	maxUDPPayloadSize = 65507
	// sendBufferSize is the capacity of the buffer that GetSendBuffer returns.
	sendBufferSize = 2048
)

// ListenConfig holds the parameters of a UDP socket.
type ListenConfig struct {
	// BufferBytes is the size of the kernel's receive and send buffers, by default
	// 4 MiB. Without CAP_NET_ADMIN, Linux limits them to net.core.rmem_max and wmem_max.
	BufferBytes int
	// IsServer makes a socket on all interfaces answer each peer from the address that the peer
	// contacted, on Linux. Other sockets leave the source to the routes, which follow a change of network.
	IsServer bool
}

func (c ListenConfig) getBufferBytes() int { return cmp.Or(c.BufferBytes, defaultBufferBytes) }

// Endpoint is the machine.Host of one state machine on a Loop.
type Endpoint struct {
	loop    *Loop
	machine machine.Machine
	// socket is nil after Close, and for an endpoint from NewEndpoint.
	socket *udpSocket
	timer  timer
	woken  bool
	// drainTime is the Loop.resumeTime after which the socket was last drained.
	drainTime machine.Time
	// shards lists the endpoints that share the local address, if there are several.
	shards       []*Endpoint
	config       ListenConfig
	localAddress netip.AddrPort
	inbox        inbox
}

var _ machine.Host = (*Endpoint)(nil)

// NewEndpoint returns an Endpoint without a socket. Its Send discards datagrams.
func (l *Loop) NewEndpoint() *Endpoint {
	endpoint := &Endpoint{loop: l, drainTime: l.resumeTime}
	endpoint.timer.Owner = func(machine.Time) { endpoint.Wake() }
	return endpoint
}

// ListenUDP returns an Endpoint bound to address. The address [::] accepts both IP
// versions, or only IPv4 on a host without IPv6. Port 0 selects a free port.
func (l *Loop) ListenUDP(address netip.AddrPort, config ListenConfig) (*Endpoint, error) {
	endpoints, err := ListenShardedUDP([]*Loop{l}, address, config)
	if err != nil {
		return nil, err
	}
	return endpoints[0], nil
}

// ListenShardedUDP returns one Endpoint per loop, all bound to address. Each
// receives the datagrams that wire.ShardByteIndex assigns to its index. With more
// than one loop, call it before any of them runs.
func ListenShardedUDP(loops []*Loop, address netip.AddrPort, config ListenConfig) ([]*Endpoint, error) {
	if len(loops) == 0 || len(loops) > maxShardCount {
		return nil, fmt.Errorf("listen on UDP %s: loop count is %d, expected 1 to %d", address, len(loops), maxShardCount)
	}
	if !address.IsValid() {
		return nil, errors.New("listen on UDP: the address has no IP")
	}
	endpoints := make([]*Endpoint, len(loops))
	for index, loop := range loops {
		endpoints[index] = loop.NewEndpoint()
		endpoints[index].config = config
		if len(loops) > 1 {
			endpoints[index].shards = endpoints
		}
	}
	if err := bindUDPSockets(endpoints, unmapAddress(address), config); err != nil {
		for _, endpoint := range endpoints {
			endpoint.Close()
		}
		return nil, fmt.Errorf("listen on UDP %s: %w", address, err)
	}
	return endpoints, nil
}

// Start binds stateMachine to e and requests its first Advance. A running loop
// discards the datagrams that it receives before Start.
func (e *Endpoint) Start(stateMachine machine.Machine) {
	e.machine = stateMachine
	e.Wake()
}

// GetLocalAddress returns the bound address, or the zero value without a socket.
func (e *Endpoint) GetLocalAddress() netip.AddrPort { return e.localAddress }

// Close transmits the queued datagrams, releases the socket and stops calling the machine.
func (e *Endpoint) Close() {
	e.machine = nil
	e.loop.timers.Cancel(&e.timer)
	if e.socket != nil {
		e.socket.close()
		e.socket = nil
	}
}

// GetSendBuffer implements machine.Host. All endpoints of a loop share the buffer.
func (e *Endpoint) GetSendBuffer() []byte { return e.loop.poller.getSendBuffer() }

// Send implements machine.Host. Counters.DroppedDatagrams counts its failures.
func (e *Endpoint) Send(destination netip.AddrPort, datagram []byte) {
	if e.socket == nil || !destination.IsValid() || len(datagram) > maxUDPPayloadSize {
		e.loop.counters.DroppedDatagrams++
		return
	}
	e.socket.send(e.loop.config.NAT64.translateDestination(destination), datagram)
}

// Wake implements machine.Host.
func (e *Endpoint) Wake() {
	if !e.woken && e.machine != nil {
		e.woken = true
		e.loop.wokenEndpoints = append(e.loop.wokenEndpoints, e)
	}
}

// Post implements machine.Host.
func (e *Endpoint) Post(callback func(now machine.Time)) { e.loop.post(postedCallback{e, callback}) }

// Offload implements machine.Host with one goroutine per call.
func (e *Endpoint) Offload(work func(), done func(now machine.Time)) {
	go func() {
		work()
		e.Post(done)
	}()
}

// deliverDatagram passes a datagram that belongs to e to its machine.
func (e *Endpoint) deliverDatagram(source netip.AddrPort, datagram []byte) {
	if e.machine != nil {
		e.loop.counters.ReceivedDatagrams++
		e.machine.HandleDatagram(e.loop.now, e.loop.config.NAT64.translateSource(source), datagram)
		e.Wake()
	}
}

// advance calls the machine's Advance. After a process pause it first delivers
// every queued datagram, so that no timer expires for an answer that has arrived.
func (e *Endpoint) advance() {
	loop := e.loop
	loop.readClock()
	if e.drainTime != loop.resumeTime && e.socket != nil {
		e.drainTime = loop.resumeTime
		e.socket.drain()
		e.drainInbox()
	}
	e.woken = false
	if e.machine == nil {
		return
	}
	if deadline := e.machine.Advance(loop.now); e.machine != nil {
		loop.timers.Schedule(&e.timer, deadline)
	}
}

func unmapAddress(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}
