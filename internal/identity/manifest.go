package identity

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/wire"
)

// GatewayEntry is a gateway's public identity.
type GatewayEntry struct {
	ID          wire.GatewayID    `json:"id"`
	Name        string            `json:"name"`
	Region      string            `json:"region,omitempty"`
	Addresses   []netip.AddrPort  `json:"addresses"`
	ExchangeKey wire.PublicKey    `json:"exchange_key"`
	SigningKey  ed25519.PublicKey `json:"signing_key"`
}

// DirectoryEntry is a directory replica's public identity.
type DirectoryEntry struct {
	Name       string            `json:"name"`
	Addresses  []netip.AddrPort  `json:"addresses"`
	SigningKey ed25519.PublicKey `json:"signing_key"`
}

// Manifest lists a network's operator nodes and revoked users. It is immutable once built.
type Manifest struct {
	Serial      uint64            `json:"serial"`
	RootKey     ed25519.PublicKey `json:"root_key"`
	Gateways    []GatewayEntry    `json:"gateways"`
	Directories []DirectoryEntry  `json:"directories"`
	// RevokedUsers is sorted.
	RevokedUsers []wire.UserID `json:"revoked_users"`
}

// FindGateway returns the gateway with the given ID, or nil.
func (m *Manifest) FindGateway(id wire.GatewayID) *GatewayEntry {
	for index := range m.Gateways {
		if m.Gateways[index].ID == id {
			return &m.Gateways[index]
		}
	}
	return nil
}

// IsRevoked reports whether user's credential is revoked.
func (m *Manifest) IsRevoked(user wire.UserID) bool {
	_, found := slices.BinarySearch(m.RevokedUsers, user)
	return found
}

// RankGateways returns all gateways in the rendezvous order of key.
func (m *Manifest) RankGateways(key uint64) []wire.GatewayID {
	ranking, scores := make([]wire.GatewayID, len(m.Gateways)), make(map[wire.GatewayID]uint64, len(m.Gateways))
	for index, gateway := range m.Gateways {
		var input [12]byte
		digest := sha256.Sum256(wire.AppendUint(wire.AppendUint(input[:0], key, 8), uint64(gateway.ID), 4))
		ranking[index], scores[gateway.ID] = gateway.ID, binary.BigEndian.Uint64(digest[:])
	}
	slices.SortFunc(ranking, func(a, b wire.GatewayID) int { return cmp.Compare(scores[b], scores[a]) })
	return ranking
}
