package identity

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"testing"
)

func FuzzOpenIntroduction(f *testing.F) {
	senderKey, relayKey := NewIntroductionKey([32]byte{9: 1}), NewIntroductionKey(fixtureKey.Exchange.Private)
	random := rand.NewChaCha8([32]byte{})
	addresses := map[int]netip.AddrPort{}
	for _, sender := range fixtureManifest.Gateways[0].Addresses {
		sealed := requireValue(senderKey.Seal(fixtureKey.Exchange.Public, sender, 42, random))
		if _, _, err := relayKey.Open(sealed); err != nil || len(sealed) > 100 {
			f.Errorf("size = %d, error = %v, expected at most 100 bytes that the relay opens", len(sealed), err)
		}
		if bytes.Equal(sealed, requireValue(senderKey.Seal(fixtureKey.Exchange.Public, sender, 42, random))) {
			f.Error("two introductions use one nonce")
		}
		addresses[len(sealed)] = sender
		f.Add(sealed)
		f.Add(sealed[:len(sealed)-1])
		f.Add(make([]byte, len(sealed)))
	}
	otherRelayKey := NewIntroductionKey([32]byte{9: 2})
	f.Fuzz(func(t *testing.T, sealed []byte) {
		if address, token, err := relayKey.Open(sealed); err == nil && (address != addresses[len(sealed)] || token != 42) {
			t.Errorf("address = %v, token = %d, expected %v and 42", address, token, addresses[len(sealed)])
		}
		if _, _, err := otherRelayKey.Open(sealed); err == nil {
			t.Error("another relay opened the introduction")
		}
	})
}
