package population

import (
	"encoding/binary"
	"net/netip"

	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// Addresses assigns external addresses. generation counts a host's address changes.
type Addresses interface {
	GetRelayAddress(relay *scenario.Relay, generation int) netip.Addr
	GetUserAddress(userIndex, generation int) netip.Addr
}

// SharedAddress gives every host the same address, for a machine that has only one.
type SharedAddress netip.Addr

// GetRelayAddress implements Addresses.
func (a SharedAddress) GetRelayAddress(*scenario.Relay, int) netip.Addr { return netip.Addr(a) }

// GetUserAddress implements Addresses.
func (a SharedAddress) GetUserAddress(int, int) netip.Addr { return netip.Addr(a) }

// Relays occupy 127.1.0.0 to 127.199.255.255, and users 127.200.0.0 to 127.239.255.255.
const (
	firstRelayAddress = 127<<24 | 1<<16
	firstUserAddress  = 127<<24 | 200<<16
	relayPrefixCount  = (firstUserAddress - firstRelayAddress) >> 8
	userAddressCount  = 40 << 16
	hostsPerPrefix    = 254
)

// LoopbackAddresses gives every host its own loopback address, and every relay
// its own /24 unless its group sets address_prefix_count.
type LoopbackAddresses struct {
	Scenario *scenario.Scenario
}

// GetRelayAddress implements Addresses.
func (a LoopbackAddresses) GetRelayAddress(relay *scenario.Relay, generation int) netip.Addr {
	relayCount := a.Scenario.Population.RelayCount
	prefixesPerRelay := max(relayPrefixCount/relayCount, 1)
	prefix, host := relay.Index+generation%prefixesPerRelay*relayCount, generation/prefixesPerRelay
	if group := relay.Group; group != nil && group.AddressPrefixCount > 0 {
		prefix = getPrefixIndex(relay)
		memberCount := getMembersPerPrefix(group)
		host = relay.MemberIndex/group.AddressPrefixCount + generation%max(hostsPerPrefix/memberCount, 1)*memberCount
	}
	return makeAddress(firstRelayAddress + prefix%relayPrefixCount<<8 + 1 + host%hostsPerPrefix)
}

// GetUserAddress implements Addresses.
func (a LoopbackAddresses) GetUserAddress(userIndex, generation int) netip.Addr {
	userCount := a.Scenario.Population.UserCount
	offset := userIndex + generation%max(userAddressCount/userCount, 1)*userCount
	return makeAddress(firstUserAddress + offset%userAddressCount)
}

// GetHostIndex returns the index of the relay or user that has address, or -1.
// It is exact for up to 50,944 relays and 254 relays per shared prefix, beyond
// which hosts share addresses.
func (a LoopbackAddresses) GetHostIndex(address netip.Addr) int {
	octets := address.As4()
	value := int64(binary.BigEndian.Uint32(octets[:]))
	switch {
	case value < firstRelayAddress || value >= firstUserAddress+userAddressCount:
		return -1
	case value >= firstUserAddress:
		return int(value-firstUserAddress) % a.Scenario.Population.UserCount
	}
	index := int(value-firstRelayAddress) >> 8 % a.Scenario.Population.RelayCount
	groupStart := a.Scenario.Population.RelayCount
	for groupIndex := len(a.Scenario.HostileGroups) - 1; groupIndex >= 0 && index < groupStart; groupIndex-- {
		group := &a.Scenario.HostileGroups[groupIndex]
		if groupStart -= group.RelayCount; index >= groupStart && group.AddressPrefixCount > 0 {
			return index + int(octets[3]-1)%getMembersPerPrefix(group)*group.AddressPrefixCount
		}
	}
	return index
}

// IsUserAddress tells a user's address from a relay's.
func (LoopbackAddresses) IsUserAddress(address netip.Addr) bool {
	return !address.Less(makeAddress(firstUserAddress))
}

// getPrefixIndex returns the lowest index among the relays that share relay's address prefix.
func getPrefixIndex(relay *scenario.Relay) int {
	if group := relay.Group; group != nil && group.AddressPrefixCount > 0 {
		return relay.Index - relay.MemberIndex + relay.MemberIndex%group.AddressPrefixCount
	}
	return relay.Index
}

func getMembersPerPrefix(group *scenario.HostileGroup) int {
	return (group.RelayCount + group.AddressPrefixCount - 1) / group.AddressPrefixCount
}

func makeAddress(value int) netip.Addr {
	var octets [4]byte
	binary.BigEndian.PutUint32(octets[:], uint32(value))
	return netip.AddrFrom4(octets)
}
