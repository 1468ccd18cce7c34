// Package machine defines the boundary between Lirra's protocol state machines
// and whatever runs them: a production event loop, a fleet worker or a
// virtual-time simulation. State machines perform no I/O and read no clock.
package machine

import "net/netip"

// Machine is a single-threaded protocol state machine bound to one UDP address.
type Machine interface {
	// HandleDatagram processes one datagram. The machine may modify datagram
	// but must not retain it. IPv4 addresses are never IPv4-mapped.
	HandleDatagram(now Time, source netip.AddrPort, datagram []byte)
	// Advance runs expired timers, transmits, and returns the next deadline or
	// Never. The host calls it once at start, after each batch of datagrams,
	// after Wake, after each Post or Offload callback, and at the deadline.
	Advance(now Time) Time
}

// Prefetcher is an optional interface of a Machine whose state exceeds the CPU cache.
type Prefetcher interface {
	// PrefetchState loads the state that HandleDatagram is about to need for datagrams, and changes
	// nothing. sources parallels datagrams, whose elements may consist of several concatenated datagrams.
	PrefetchState(now Time, sources []netip.AddrPort, datagrams [][]byte)
}

// Host is the environment of one Machine. Only Post is safe for concurrent use.
type Host interface {
	// GetSendBuffer returns an empty buffer with a capacity of at least
	// wire.MaxDatagramSize, valid until the next call of GetSendBuffer or Send.
	// Send does not need to copy a datagram that was built in it.
	GetSendBuffer() []byte
	// Send queues datagram without blocking and does not retain it. Datagrams
	// to one destination keep their order.
	Send(destination netip.AddrPort, datagram []byte)
	// Wake requests a call of Advance before the event loop blocks again.
	Wake()
	// GetLastPause returns the event loop's most recent pause. It is updated before any input that follows the pause.
	GetLastPause() Pause
	// Post runs callback on the machine's event loop, in order of posting.
	Post(callback func(now Time))
	// Offload runs work outside the event loop, then done on it. The caller
	// bounds the number of outstanding calls.
	Offload(work func(), done func(now Time))
}
