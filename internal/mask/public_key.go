package mask

import (
	"net/netip"

	"lirra.example/lirra/internal/wire"
)

// GetRelayKey returns the public key of the relay that gets the next signal to peer, or zero.
func (l *SenderLayer) GetRelayKey(peer netip.AddrPort) wire.PublicKey {
	if key := l.FindKey(peer); key != nil {
		return key.relay
	}
	return wire.PublicKey{}
}
