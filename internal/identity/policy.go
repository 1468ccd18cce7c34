package identity

import (
	"net/netip"
	"slices"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// Policy is what the records of a RecordSet add to its manifest. Only gateways, directories and the operator have it.
type Policy struct {
	// Serial is the highest of the records. Concurrent changes can have the same one.
	Serial      uint64
	Revocations RevocationList
	Restrictions
	// RemovedGateways holds the IDs of former gateways by signing key. They get them back if they are added again.
	RemovedGateways map[string]wire.GatewayID
	// PreviousPorts holds the earlier ports of each directory by name. `publish` asks there for the listed port to be bound.
	PreviousPorts map[string][]uint16

	// ruleRecords holds the IDs of the records that keep each rule in force.
	ruleRecords map[Rule][][]byte
	// retirements holds the records with RetiresRootKeys.
	retirements       []*record
	hasManifestRecord bool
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
