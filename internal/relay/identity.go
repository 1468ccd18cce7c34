package relay

import (
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

func (r *Relay) setKey(key identity.KeyPair) {
	r.config.Key, r.id, r.introductionKey = key, wire.DeriveRelayID(key.Public), identity.NewIntroductionKey(key.Private)
}

// useTemporaryKey registers under a new key, because another running relay has the
// configured one. A key has no reputation, so both relays then work at their full rates.
func (r *Relay) useTemporaryKey(now machine.Time) {
	key, err := identity.GenerateKeyPair(r.entropy)
	if err != nil {
		r.failAttempt(now, "serves another relay with this key, and no other key could be generated: "+err.Error())
		return
	}
	r.config.Logger.Warn("another running relay has the same key; using a temporary key until the next start")
	r.leaveGateways(now)
	r.setKey(key)
	r.hasTemporaryKey, r.search, r.placement = true, nil, cellTicket{}
}
