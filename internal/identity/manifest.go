package identity

import (
	"crypto/ed25519"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/wire"
)

// ReservedRegion is the region of no node, because a route to it bypasses the network.
const ReservedRegion = "direct"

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
	Region     string            `json:"region,omitempty"`
	Addresses  []netip.AddrPort  `json:"addresses"`
	SigningKey ed25519.PublicKey `json:"signing_key"`
	// Carriers lead to the replica from networks that block its addresses (docs/blocked-networks.md).
	Carriers []string `json:"carriers,omitempty"`
}

// The limits of DirectoryEntry.Carriers, which invitations hold.
const (
	MaxCarrierCount  = 8
	MaxCarrierLength = math.MaxUint8
)

// Issuer is a key that may sign users' certificates, as the root key may.
type Issuer struct {
	Name string            `json:"name"`
	Key  ed25519.PublicKey `json:"key"`
}

// Manifest lists a network's keys and operator nodes. The root key signs it. It is immutable once built.
type Manifest struct {
	Serial      uint64            `json:"serial"`
	RootKey     ed25519.PublicKey `json:"root_key"`
	Gateways    []GatewayEntry    `json:"gateways"`
	Directories []DirectoryEntry  `json:"directories"`
	PolicyKey   ed25519.PublicKey `json:"policy_key,omitempty"`
	// PolicyKeyIndex counts the replacements of PolicyKey under this root key.
	PolicyKeyIndex uint16   `json:"policy_key_index,omitempty"`
	Issuers        []Issuer `json:"issuers,omitempty"`
	SenderRelease  Release  `json:"sender_release,omitzero"`
	RelayRelease   Release  `json:"relay_release,omitzero"`
	// RemovedIssuers holds the former issuing keys, which may have leaked. Only a snapshot signs it; otherwise the records set it.
	RemovedIssuers []ed25519.PublicKey `json:"removed_issuers,omitempty"`
	// FlowLogRetention is how long gateways keep their flow logs. With zero they keep none.
	FlowLogRetention time.Duration `json:"flow_log_retention_ns,omitempty"`
	// History is nil in the manifests of earlier releases.
	History *History `json:"history,omitempty"`
	// RevokedUsers is sorted. Only format 1, which has no policy, uses it.
	RevokedUsers []wire.UserID `json:"revoked_users"`

	// RootChain ends with RootKey. It is nil in format 1.
	RootChain RootChain `json:"-"`
	// Policy is empty on senders and relays.
	Policy Policy `json:"-"`
	// hash is that of the history, or without one that of the signed content.
	hash uint64
	// signed is the public encoding.
	signed []byte
	// heads is nil unless the manifest is the union of several. The first has the root chain.
	heads []*Manifest
	// publicRevision is that of the senders' manifest if that lacks a rotation of the root key, and otherwise zero.
	publicRevision uint64
}

func (m *Manifest) getFirstRootKey() ed25519.PublicKey { return m.getRootKey(0) }

// getRootKey returns the root key at index of the chain, or nil.
func (m *Manifest) getRootKey(index int) (key ed25519.PublicKey) {
	if index < m.RootChain.Len() {
		key, _, _ = m.RootChain.getLink(index)
	} else if index == 0 {
		key = m.RootKey
	}
	return key
}

// areValidAddresses reports whether there are 1 to 255 addresses, the most that a network string holds, and none is empty.
func areValidAddresses(addresses []netip.AddrPort) bool {
	return len(addresses) > 0 && len(addresses) <= math.MaxUint8 && !slices.Contains(addresses, netip.AddrPort{})
}

func (m *Manifest) validate() error {
	if m.GetLatestSerial() > math.MaxUint32 {
		return fmt.Errorf("serial %d exceeds 32 bits", m.GetLatestSerial())
	}
	if m.History != nil {
		if err := m.History.validate(m.getRootIndex()); err != nil {
			return err
		}
	}
	isUsed := map[wire.GatewayID]bool{0: true}
	for _, gateway := range m.Gateways {
		if isUsed[gateway.ID] || !areValidAddresses(gateway.Addresses) || len(gateway.SigningKey) != ed25519.PublicKeySize {
			return fmt.Errorf("gateway %q needs a unique non-zero ID, an address and a signing key", gateway.Name)
		}
		isUsed[gateway.ID] = true
	}
	for _, directory := range m.Directories {
		if !areValidAddresses(directory.Addresses) || len(directory.SigningKey) != ed25519.PublicKeySize {
			return fmt.Errorf("directory %q needs an address and a signing key", directory.Name)
		}
		if len(directory.Carriers) > MaxCarrierCount || slices.ContainsFunc(directory.Carriers, func(carrier string) bool { return len(carrier) > MaxCarrierLength }) {
			return fmt.Errorf("directory %q has too many or too long carriers", directory.Name)
		}
	}
	return nil
}

// IsOperatorKey reports whether key is the root key, the policy key, or that of a gateway or directory.
func (m *Manifest) IsOperatorKey(key ed25519.PublicKey) bool {
	return key.Equal(m.RootKey) || key.Equal(m.PolicyKey) || m.FindGatewayIndex(key) >= 0 || m.FindDirectoryIndex(key) >= 0
}

// IsIssuingKey reports whether key is that of an issuer. It excludes the replaced root keys, which may have leaked.
func (m *Manifest) IsIssuingKey(key ed25519.PublicKey) bool {
	return m.FindRootIndex(GetIssuerID(key)) < 0 && slices.ContainsFunc(m.Issuers, func(issuer Issuer) bool { return key.Equal(issuer.Key) })
}

// FindGatewayIndex returns the index of the gateway with signingKey, or -1.
func (m *Manifest) FindGatewayIndex(signingKey ed25519.PublicKey) int {
	return slices.IndexFunc(m.Gateways, func(entry GatewayEntry) bool { return signingKey.Equal(entry.SigningKey) })
}

// FindDirectoryIndex returns the index of the directory with signingKey, or -1.
func (m *Manifest) FindDirectoryIndex(signingKey ed25519.PublicKey) int {
	return slices.IndexFunc(m.Directories, func(entry DirectoryEntry) bool { return signingKey.Equal(entry.SigningKey) })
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
