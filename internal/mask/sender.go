package mask

import (
	"bytes"
	"maps"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// sweepInterval is the least time for which an unused key is kept. It exceeds the lifetime of a silent attachment.
const sweepInterval = 100 * time.Second

// relayKeys holds the keys of one address. They differ if a listing is stale, or another relay has taken the address.
type relayKeys struct {
	// requested is the key of the next signal, and answered that of the last answer and of forwarded datagrams.
	requested, answered *Key
	isUsed              bool
}

// SenderLayer masks the datagrams to and from the relays whose keys it has. Those of directories pass unchanged.
type SenderLayer struct {
	Layer
	relays  map[netip.AddrPort]*relayKeys
	sweepAt machine.Time
}

// NewSenderLayer wraps host. seed is zero except in simulations: see machine.NewEntropy.
func NewSenderLayer(host Host, seed [32]byte) *SenderLayer {
	l := &SenderLayer{relays: map[netip.AddrPort]*relayKeys{}}
	l.Layer = NewLayer(host, l, seed)
	return l
}

// SetRelayKey must precede each signal to the relay at address. l may be nil.
func (l *SenderLayer) SetRelayKey(address netip.AddrPort, relay wire.PublicKey) {
	if l == nil {
		return
	}
	switch keys := l.findKeys(address); {
	case keys == nil:
		key := NewKey(relay)
		l.relays[address] = &relayKeys{key, key, true}
	case keys.answered.IsFor(relay):
		keys.requested = keys.answered
	case !keys.requested.IsFor(relay):
		keys.requested = NewKey(relay)
	}
}

// KeepKey counts as a use of the key of address. l may be nil.
func (l *SenderLayer) KeepKey(address netip.AddrPort) {
	if l != nil {
		l.findKeys(address)
	}
}

func (l *SenderLayer) findKeys(address netip.AddrPort) *relayKeys {
	keys := l.relays[address]
	if keys != nil {
		keys.isUsed = true
	}
	return keys
}

// FindKey returns the key of the next signal to peer, or nil if that is not a relay.
func (l *SenderLayer) FindKey(peer netip.AddrPort) *Key {
	if keys := l.relays[peer]; keys != nil {
		return keys.requested
	}
	return nil
}

// SelectKey implements Peers.
func (l *SenderLayer) SelectKey(destination netip.AddrPort, datagram []byte) *Key {
	switch keys := l.findKeys(destination); {
	case keys == nil:
		return nil
	case wire.Type(datagram[0]).IsForwarded():
		return keys.answered
	default:
		return keys.requested
	}
}

// openCopy returns the content of a signal that is encoded with key, or nil. It leaves datagram unchanged.
func openCopy(key *Key, datagram []byte) (decoded []byte) {
	if header, isSealed := key.ReadHeader(datagram); isSealed || isProbe(header) {
		decoded, _ = key.Decode(bytes.Clone(datagram))
	}
	return decoded
}

// Decode implements Peers.
func (l *SenderLayer) Decode(source netip.AddrPort, datagram []byte) []byte {
	keys := l.findKeys(source)
	if keys == nil {
		return l.decodeFromNewAddress(source, datagram)
	}
	if keys.requested != keys.answered {
		if decoded := openCopy(keys.requested, datagram); decoded != nil {
			keys.answered = keys.requested
			return decoded
		}
	}
	decoded, _ := keys.answered.Decode(datagram)
	return decoded
}

// decodeFromNewAddress finds the key of a relay behind a symmetric NAT, whose hole punch comes from an unlisted port.
func (l *SenderLayer) decodeFromNewAddress(source netip.AddrPort, datagram []byte) []byte {
	for address, keys := range l.relays {
		if address.Addr() != source.Addr() {
			continue
		}
		if decoded := openCopy(keys.requested, datagram); decoded != nil {
			return decoded
		}
	}
	return datagram
}

// Advance implements machine.Machine. A sender without traffic needs no sweep, so there is no timer for it.
func (l *SenderLayer) Advance(now machine.Time) machine.Time {
	if now >= l.sweepAt {
		l.sweepAt = now.Add(sweepInterval)
		maps.DeleteFunc(l.relays, func(_ netip.AddrPort, keys *relayKeys) bool {
			wasUsed := keys.isUsed
			keys.isUsed = false
			return !wasUsed
		})
	}
	return l.Layer.Advance(now)
}
