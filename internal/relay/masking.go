package relay

import (
	"net/netip"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// nonceCacheCapacity remembers at least half as many requests, which is nine hours of one per second.
	nonceCacheCapacity = 1 << 16
	// maxObservationSize exceeds the size of a gateway's probe.
	maxObservationSize = 48
)

// MaskLayer masks the datagrams between a relay and its senders, and discards replayed requests.
// Those to and from the operator's nodes pass unchanged.
type MaskLayer struct {
	mask.Layer
	relay  *Relay
	key    *mask.Key
	nonces *lru.Cache[uint64, struct{}]
	// operatorAddresses holds the addresses that manifest lists.
	manifest          *identity.Manifest
	operatorAddresses map[netip.AddrPort]bool
}

// NewMaskLayer wraps host. Create the relay on the layer or on a wrapper of it, call SetMachine, and start the layer on host.
// seed is zero except in simulations: see machine.NewEntropy.
func NewMaskLayer(host mask.Host, seed [32]byte) *MaskLayer {
	l := &MaskLayer{nonces: lru.New[uint64, struct{}](nonceCacheCapacity)}
	l.Layer = mask.NewLayer(host, l, seed)
	return l
}

// SetMachine binds the wrapped machine, which is relay or a wrapper of it.
func (l *MaskLayer) SetMachine(inner machine.Machine, relay *Relay) {
	l.Layer.SetMachine(inner)
	l.relay = relay
}

// FindKey returns the key of the datagrams to and from peer, or nil if that is one of the operator's nodes.
func (l *MaskLayer) FindKey(peer netip.AddrPort) *mask.Key {
	config := &l.relay.config
	if l.relay.findLink(peer) != nil {
		return nil
	}
	if l.manifest != config.Manifest {
		l.setManifest(config.Manifest)
	}
	if l.operatorAddresses[peer] {
		return nil
	}
	if !l.key.IsFor(config.Key.Public) {
		l.key = mask.NewKey(config.Key.Public)
	}
	return l.key
}

func (l *MaskLayer) setManifest(manifest *identity.Manifest) {
	l.manifest, l.operatorAddresses = manifest, map[netip.AddrPort]bool{}
	for index := range manifest.Gateways {
		for _, address := range manifest.Gateways[index].Addresses {
			l.operatorAddresses[address] = true
		}
	}
	for index := range manifest.Directories {
		for _, address := range manifest.Directories[index].Addresses {
			l.operatorAddresses[address] = true
		}
	}
}

// SelectKey implements mask.Peers. The relay's last message to a gateway can follow that gateway's removal from the manifest.
func (l *MaskLayer) SelectKey(destination netip.AddrPort, datagram []byte) *mask.Key {
	if wire.Type(datagram[0]) >= wire.FirstRelayControlType {
		return nil
	}
	return l.FindKey(destination)
}

// isObservation recognizes a gateway's probe, which comes from an unlisted port.
func isObservation(datagram []byte) bool {
	if len(datagram) == 0 || len(datagram) > maxObservationSize || wire.Type(datagram[0]) != relaywire.TypeObservation {
		return false
	}
	_, err := relaywire.ParsePacket(datagram)
	return err == nil
}

// Decode implements mask.Peers. A censor that repeats a captured request from its own address gets no answer.
func (l *MaskLayer) Decode(source netip.AddrPort, datagram []byte) []byte {
	key := l.FindKey(source)
	if key == nil || isObservation(datagram) {
		return datagram
	}
	decoded, nonce := key.Decode(datagram)
	if nonce != 0 && wire.Type(decoded[0]).IsRequest() {
		if _, isReplay := l.nonces.Get(nonce); isReplay {
			return nil
		}
		l.nonces.Put(nonce, struct{}{})
	}
	return decoded
}

// Advance implements machine.Machine. It charges the bytes of the masks to the relay's rate and data cap.
func (l *MaskLayer) Advance(now machine.Time) machine.Time {
	if l.Overhead.SentBytes > 0 {
		l.relay.shaper.borrowTokens(now, int(l.Overhead.SentBytes))
	}
	l.relay.counters.SentBytes += l.Overhead.SentBytes // The gateway measures the relay's rate by this count.
	l.relay.counters.TrafficBytes += l.Overhead.SentBytes + l.Overhead.ReceivedBytes
	l.Overhead = machine.TrafficCounts{}
	return l.Layer.Advance(now)
}
