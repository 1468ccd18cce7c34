// Package fallback carries a sender's datagrams to relays over TCP where UDP is
// blocked. Its wrappers sit between a state machine and its host, so neither the
// sender nor the relay knows which protocol carried a datagram.
//
// A relay accepts TCP connections at the ip:port of its UDP socket. Inside their TLS (package
// tlssocket), each direction is a sequence of frames: a big-endian 16-bit length, then one datagram.
package fallback

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// attachTimeout is the lifetime of a connection on which the relay admits no sender.
	attachTimeout = 10 * time.Second
	// idleTimeout equals the lifetime of a silent attachment.
	idleTimeout   = 90 * time.Second
	sweepInterval = 500 * time.Millisecond
)

// carrier is the part of a wrapper that senders and relays share.
type carrier struct {
	machine.Host
	inner machine.Machine
	// recordInput is set only if inner is a sender, which learns of its admission from input.
	recordInput func(relay netip.AddrPort, datagram []byte)
	// handleOverhead is set only if inner is a relay.
	handleOverhead func(machine.Time, machine.TrafficCounts)

	byPeer map[netip.AddrPort]*connection
	// connections lists the values of byPeer in a deterministic order, and ready those with pending I/O.
	connections, ready            []*connection
	now, sweepTime, lastInputTime machine.Time
}

// SetMachine binds the wrapped machine, whose host must be this wrapper.
func (c *carrier) SetMachine(inner machine.Machine) { c.inner = inner }

func (c *carrier) addConnection(now machine.Time, peer netip.AddrPort) *connection {
	if c.byPeer == nil {
		c.byPeer = map[netip.AddrPort]*connection{}
	}
	added := &connection{carrier: c, peer: peer, expiryTime: now.Add(attachTimeout)}
	c.byPeer[peer], c.connections = added, append(c.connections, added)
	return added
}

func (c *carrier) removeConnections(isSelected func(*connection) bool) {
	c.connections = slices.DeleteFunc(c.connections, func(current *connection) bool {
		if !isSelected(current) {
			return false
		}
		current.releaseSocket()
		delete(c.byPeer, current.peer)
		return true
	})
}

func (c *carrier) markReady(current *connection) {
	if !current.isReady {
		current.isReady, c.ready = true, append(c.ready, current)
		c.Wake()
	}
}

func (c *carrier) deliverDatagram(now machine.Time, source *connection, datagram []byte) {
	if c.recordInput != nil {
		c.recordInput(source.peer, datagram)
		if signal, err := wire.ParseSignal(datagram); err == nil && signal.Type == wire.TypeAttached {
			source.isAttached, source.token = true, signal.Token
		}
	}
	source.request, source.inputTime, c.lastInputTime = nil, now, now
	source.stopDial()
	// The sender's last datagram counts at both ends, so a relay cannot hold a slot of a sender that has left it.
	if source.isAttached && c.recordInput != nil {
		source.expiryTime = source.outputTime.Add(idleTimeout)
	} else if source.isAttached {
		source.expiryTime = now.Add(idleTimeout)
	}
	source.overhead.counted.ReceivedBytes += getCountedSize(datagram)
	c.inner.HandleDatagram(now, source.peer, datagram)
}

// Advance implements machine.Machine.
func (c *carrier) Advance(now machine.Time) machine.Time {
	c.now = now
	for _, current := range c.ready {
		current.readDatagrams(now)
	}
	deadline := c.inner.Advance(now)
	c.ready = slices.DeleteFunc(c.ready, func(current *connection) bool {
		current.flushOutput()
		current.reportOverhead(minMeterInterval)
		current.isReady = current.isReadable && current.socket != nil
		return !current.isReady
	})
	if now >= c.sweepTime {
		c.sweepTime = now.Add(sweepInterval)
		for _, current := range c.connections {
			current.reportOverhead(minMeterInterval) // A retransmission causes no event.
		}
		c.removeConnections(func(current *connection) bool { return now >= current.expiryTime })
	}
	switch {
	case len(c.ready) > 0:
		return now
	case len(c.connections) > 0:
		return min(deadline, c.sweepTime)
	default:
		return deadline
	}
}
