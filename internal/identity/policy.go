package identity

import (
	"crypto/ed25519"
	"net/netip"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// Policy holds the operator's daily decisions. The policy key signs it, and only gateways and directories read it.
type Policy struct {
	// Serial grows with every change of the network, including those of the manifest.
	Serial uint64 `json:"serial"`
	// History holds the hashes of the preceding versions, oldest first.
	History []byte `json:"history,omitempty"`
	// Merged holds the versions of the forks whose revocations this policy or a predecessor has added, oldest first.
	Merged []Version `json:"merged,omitempty"`
	// ManifestDigest binds the policy to one manifest. Signing sets it.
	ManifestDigest []byte `json:"manifest_digest"`
	// RemovedGateways holds the signing keys of former gateways, which get their IDs back if they are added again.
	RemovedGateways map[wire.GatewayID]ed25519.PublicKey `json:"removed_gateways,omitempty"`
	// PreviousPorts holds the last ports of each directory by name, newest first. `publish` asks there for the listed port to be bound.
	PreviousPorts map[string][]uint16 `json:"previous_ports,omitempty"`

	Revocations RevocationList `json:"revocations,omitempty"`
	// PostdatedTimes holds the last values of IssuedBefore that were ahead of the signer's clock, in ascending order.
	PostdatedTimes []Timestamp `json:"postdated_times,omitempty"`
	Restrictions
}

// Restrictions names the relays that may not register and the destinations that users may not reach.
// Its methods need the order that Normalize establishes.
type Restrictions struct {
	BannedRelays   []wire.RelayID `json:"banned_relays,omitempty"`
	BannedPrefixes []netip.Prefix `json:"banned_prefixes,omitempty"`
	// DeniedDomains are in lower-case ASCII without a final dot, and include their subdomains.
	DeniedDomains  []string       `json:"denied_domains,omitempty"`
	DeniedPrefixes []netip.Prefix `json:"denied_prefixes,omitempty"`
	DeniedPorts    []uint16       `json:"denied_ports,omitempty"`

	// bannedRanges and deniedRanges omit nested prefixes, which would defeat a binary search.
	bannedRanges, deniedRanges []netip.Prefix
}

// Normalize replaces each list with a sorted copy without duplicates.
func (r *Restrictions) Normalize() {
	r.BannedRelays = slices.Compact(slices.Sorted(slices.Values(r.BannedRelays)))
	r.DeniedDomains = slices.Compact(slices.Sorted(slices.Values(r.DeniedDomains)))
	r.DeniedPorts = slices.Compact(slices.Sorted(slices.Values(r.DeniedPorts)))
	r.BannedPrefixes, r.bannedRanges = sortPrefixes(r.BannedPrefixes)
	r.DeniedPrefixes, r.deniedRanges = sortPrefixes(r.DeniedPrefixes)
}

// AddRestrictions adds the entries of other.
func (r *Restrictions) AddRestrictions(other Restrictions) {
	r.BannedRelays, r.BannedPrefixes = slices.Concat(r.BannedRelays, other.BannedRelays), slices.Concat(r.BannedPrefixes, other.BannedPrefixes)
	r.DeniedDomains, r.DeniedPrefixes = slices.Concat(r.DeniedDomains, other.DeniedDomains), slices.Concat(r.DeniedPrefixes, other.DeniedPrefixes)
	r.DeniedPorts = slices.Concat(r.DeniedPorts, other.DeniedPorts)
	r.Normalize()
}

func sortPrefixes(prefixes []netip.Prefix) (sorted, disjoint []netip.Prefix) {
	sorted = slices.Compact(slices.SortedFunc(slices.Values(prefixes), netip.Prefix.Compare))
	for _, prefix := range sorted {
		if len(disjoint) == 0 || !disjoint[len(disjoint)-1].Overlaps(prefix) {
			disjoint = append(disjoint, prefix.Masked())
		}
	}
	return sorted, disjoint
}

func containsAddress(disjoint []netip.Prefix, address netip.Addr) bool {
	address = address.Unmap().WithZone("")
	index, found := slices.BinarySearchFunc(disjoint, address, func(prefix netip.Prefix, address netip.Addr) int { return prefix.Addr().Compare(address) })
	return found || index > 0 && disjoint[index-1].Contains(address)
}

// IsRelayBanned reports whether the operator has banned id or a prefix of address.
func (r *Restrictions) IsRelayBanned(id wire.RelayID, address netip.Addr) bool {
	_, found := slices.BinarySearch(r.BannedRelays, id)
	return found || containsAddress(r.bannedRanges, address)
}

// IsAddressDenied reports whether the deny list has a prefix of address.
func (r *Restrictions) IsAddressDenied(address netip.Addr) bool {
	return containsAddress(r.deniedRanges, address)
}

// IsPortDenied reports whether the deny list has port.
func (r *Restrictions) IsPortDenied(port uint16) bool {
	_, found := slices.BinarySearch(r.DeniedPorts, port)
	return found
}

// IsDomainDenied reports whether the deny list has name or one of its parents.
func (r *Restrictions) IsDomainDenied(name string) bool {
	for name = wire.NormalizeHost(name); name != ""; _, name, _ = strings.Cut(name, ".") {
		if _, found := slices.BinarySearch(r.DeniedDomains, name); found {
			return true
		}
	}
	return false
}
