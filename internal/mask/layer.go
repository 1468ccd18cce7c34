package mask

import (
	"math/rand/v2"
	"net/netip"

	"lirra.example/lirra/internal/machine"
)

// Peers is the part of a Layer in which senders and relays differ.
type Peers interface {
	// SelectKey returns the key of datagram on its way to destination, or nil if it leaves unchanged.
	SelectKey(destination netip.AddrPort, datagram []byte) *Key
	// Decode returns the plain form of datagram, which is empty if the datagram is rejected.
	Decode(source netip.AddrPort, datagram []byte) []byte
}

// Host is what a Layer wraps.
type Host interface {
	machine.Host
	machine.PortOpener
}

// Layer sits between a node's UDP ports and everything else, which sees only plain datagrams.
// Create the machine on the Layer, call SetMachine, and start the Layer on its host.
type Layer struct {
	Host
	// Overhead counts the bytes that masking has added and removed. The Layer's owner may reset it.
	Overhead machine.TrafficCounts

	peers  Peers
	random *rand.Rand
	inner  machine.Machine
	// sendBuffer is the last result of GetSendBuffer. A datagram that starts there is encoded in place.
	sendBuffer []byte
}

// NewLayer wraps host. seed is zero except in simulations: see machine.NewEntropy.
func NewLayer(host Host, peers Peers, seed [32]byte) Layer {
	return Layer{Host: host, peers: peers, random: machine.NewEntropy(seed).NewRandom()}
}

// SetMachine binds the wrapped machine.
func (l *Layer) SetMachine(inner machine.Machine) { l.inner = inner }

// GetSendBuffer implements machine.Host.
func (l *Layer) GetSendBuffer() []byte {
	l.sendBuffer = l.Host.GetSendBuffer()
	return l.sendBuffer
}

// Send implements machine.Host.
func (l *Layer) Send(destination netip.AddrPort, datagram []byte) {
	if encoded := l.encode(destination, datagram); encoded != nil {
		l.Host.Send(destination, encoded)
	}
}

func (l *Layer) encode(destination netip.AddrPort, datagram []byte) []byte {
	buffer, key := l.sendBuffer, l.peers.SelectKey(destination, datagram)
	if l.sendBuffer = nil; key == nil {
		return datagram
	}
	if buffer == nil || &buffer[:1][0] != &datagram[0] {
		buffer = l.Host.GetSendBuffer()
	}
	encoded := key.Encode(buffer, datagram, l.random)
	l.Overhead.SentBytes += uint64(max(len(encoded)-len(datagram), 0))
	return encoded
}

// HandleDatagram implements machine.Machine.
func (l *Layer) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	l.inner.HandleDatagram(now, source, l.decode(source, datagram))
}

func (l *Layer) decode(source netip.AddrPort, datagram []byte) []byte {
	decoded := l.peers.Decode(source, datagram)
	l.Overhead.ReceivedBytes += uint64(len(datagram) - len(decoded))
	return decoded
}

// Advance implements machine.Machine.
func (l *Layer) Advance(now machine.Time) machine.Time { return l.inner.Advance(now) }

// OpenPort implements machine.PortOpener.
func (l *Layer) OpenPort(receive func(now machine.Time, source netip.AddrPort, datagram []byte)) (machine.Port, error) {
	opened, err := l.Host.OpenPort(func(now machine.Time, source netip.AddrPort, datagram []byte) {
		if decoded := l.decode(source, datagram); len(decoded) > 0 {
			receive(now, source, decoded)
		}
	})
	if err != nil {
		return nil, err
	}
	return &port{opened, l}, nil
}

type port struct {
	machine.Port
	layer *Layer
}

func (p *port) Send(destination netip.AddrPort, datagram []byte) {
	if encoded := p.layer.encode(destination, datagram); encoded != nil {
		p.Port.Send(destination, encoded)
	}
}
