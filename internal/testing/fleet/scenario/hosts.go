package scenario

import (
	"math/rand/v2"
	"slices"
	"time"
)

// NAT is the type of a host's address translation.
type NAT uint8

// The NAT types.
const (
	NATPublic NAT = iota
	NATCone
	NATSymmetric
)

func (n NAT) String() string { return [...]string{"public", "cone", "symmetric"}[n] }

// Link holds the drawn parameters of one host's access link. A rate or timeout of 0 is unlimited.
type Link struct {
	UplinkBytesPerS   float64
	DownlinkBytesPerS float64
	RTT               time.Duration
	Jitter            time.Duration
	LossFraction      float64
	LossBurstPackets  float64
	Queue             time.Duration
	NAT               NAT
	NATIdleTimeout    time.Duration
	RegionIndex       int

	IsDualStack, HasCrossTraffic, GrantsPortMapping bool
}

func (c *LinkClass) drawLink(random *rand.Rand) Link {
	shares := []float64{c.NATShares.Public, c.NATShares.Cone, c.NATShares.Symmetric}
	return Link{
		RTT:              ConvertMilliseconds(c.RTTMs.Sample(random)),
		Jitter:           ConvertMilliseconds(c.JitterMs),
		LossFraction:     c.LossFraction,
		LossBurstPackets: max(c.LossBurstPackets, 1),
		Queue:            ConvertMilliseconds(c.QueueMs.Sample(random)),
		NAT:              NAT(pickWeighted(shares, func(share *float64) float64 { return *share }, random.Float64())),
		NATIdleTimeout:   ConvertSeconds(c.NATIdleTimeoutS.Sample(random)),
	}
}

// drawFieldConditions has its own random stream, so that these keys change no other draw.
func (c *LinkClass) drawFieldConditions(link *Link, portMappingShare float64, random *rand.Rand) {
	link.IsDualStack, link.HasCrossTraffic = random.Float64() < c.IPv6Share, random.Float64() < c.CrossTrafficShare
	link.GrantsPortMapping = link.NAT == NATCone && random.Float64() < portMappingShare
}

// HasIPv6 reports whether any class has an ipv6_share.
func (s *Scenario) HasIPv6() bool {
	return slices.ContainsFunc(s.RelayClasses, func(class RelayClass) bool { return class.IPv6Share > 0 }) ||
		slices.ContainsFunc(s.UserClasses, func(class UserClass) bool { return class.IPv6Share > 0 })
}

// User holds the drawn parameters of one user.
type User struct {
	Index          int
	ClassIndex     int
	Class          *UserClass
	Link           Link
	ActivityWeight float64
	// UsesSOCKS selects the users whose applications connect through real SOCKS5 sockets.
	UsesSOCKS bool
}

// socksBlockSize is the number of consecutive users of which one uses SOCKS5.
const socksBlockSize = 20

// GetUser derives the user at index, from 0 to user_count - 1.
func (s *Scenario) GetUser(index int) User {
	random := s.NewRandom("user", index)
	classIndex := pickWeighted(s.UserClasses, func(class *UserClass) float64 { return class.Share }, random.Float64())
	class := &s.UserClasses[classIndex]
	link := class.drawLink(random)
	link.UplinkBytesPerS = class.UplinkKbitS.Sample(random) * BytesPerKbit
	link.DownlinkBytesPerS = class.DownlinkKbitS.Sample(random) * BytesPerKbit
	link.RegionIndex = s.pickRegion("user region", index, getUserShare)
	class.drawFieldConditions(&link, class.PortMappingShare, s.NewRandom("user conditions", index))
	// A random position in each block spreads these users over any partition of the indexes.
	blockStart := index - index%socksBlockSize
	blockSize := max(min(socksBlockSize, s.Population.UserCount-blockStart), 1)
	return User{
		Index: index, ClassIndex: classIndex, Class: class, Link: link,
		ActivityWeight: s.Population.ActivityWeight.Sample(random),
		UsesSOCKS:      index == blockStart+s.NewRandom("socks", blockStart).IntN(blockSize),
	}
}

// IsVictim reports whether the hostile group at groupIndex attacks the user at userIndex.
// It spares its colluders, whose confirmations then show perfect delivery.
func (s *Scenario) IsVictim(groupIndex, userIndex int) bool {
	return s.GetColludingGroup(userIndex) != groupIndex && s.NewRandom("victim", groupIndex, userIndex).Float64() < s.HostileGroups[groupIndex].VictimUserShare
}

// IsSelected reports whether user_share selects a user for a traffic class, and no other
// class has that user exclusively. burstIndex is 0 unless the class is synchronized.
func (s *Scenario) IsSelected(classIndex, burstIndex, userIndex int) bool {
	for index := range s.TrafficClasses {
		if index != classIndex && s.TrafficClasses[index].Exclusive && s.isInUserShare(index, 0, userIndex) {
			return false
		}
	}
	return s.isInUserShare(classIndex, burstIndex, userIndex)
}

func (s *Scenario) isInUserShare(classIndex, burstIndex, userIndex int) bool {
	return s.NewRandom("selected", classIndex, burstIndex, userIndex).Float64() < s.TrafficClasses[classIndex].UserShare
}

// GetColludingGroup returns the index of the hostile group with which the user
// at userIndex colludes, or -1. Colluders have the lowest indexes.
func (s *Scenario) GetColludingGroup(userIndex int) int {
	for groupIndex := range s.HostileGroups {
		if userIndex -= s.HostileGroups[groupIndex].ColludingUserCount; userIndex < 0 {
			return groupIndex
		}
	}
	return -1
}

// Relay holds the drawn parameters of one relay slot. Successive identities in a slot share them.
type Relay struct {
	Index      int
	ClassIndex int
	Class      *RelayClass
	// GroupIndex is -1 and Group is nil for an honest relay.
	GroupIndex int
	Group      *HostileGroup
	// MemberIndex is the index among the class's honest relays, or within the group.
	MemberIndex int
	Link        Link
}

// GetRelay derives the relay slot at index, from 0 to relay_count - 1. Honest
// relays come first, by class and ascending uplink, so partition indexes by stride.
func (s *Scenario) GetRelay(index int) Relay {
	relay, memberCount := s.locateRelay(index)
	relay.Index, relay.Class = index, &s.RelayClasses[relay.ClassIndex]
	relay.Link = relay.Class.drawLink(s.NewRandom("relay", index))
	probability := (float64(relay.MemberIndex) + 0.5) / float64(memberCount)
	relay.Link.UplinkBytesPerS = relay.Class.UplinkKbitS.GetQuantile(probability) * BytesPerKbit
	relay.Link.DownlinkBytesPerS = relay.Link.UplinkBytesPerS * relay.Class.DownlinkRatio
	relay.Link.RegionIndex = s.GetRelayRegion(index)
	relay.Class.drawFieldConditions(&relay.Link, relay.Class.PortMappingShare, s.NewRandom("relay conditions", index))
	return relay
}

func (s *Scenario) locateRelay(index int) (relay Relay, memberCount int) {
	for classIndex := range s.RelayClasses {
		count := s.RelayClasses[classIndex].HonestCount
		if index < count {
			return Relay{ClassIndex: classIndex, GroupIndex: -1, MemberIndex: index}, count
		}
		index -= count
	}
	for groupIndex := range s.HostileGroups {
		group := &s.HostileGroups[groupIndex]
		if index < group.RelayCount {
			classIndex := s.FindRelayClass(group.RelayClass)
			return Relay{ClassIndex: classIndex, GroupIndex: groupIndex, Group: group, MemberIndex: index}, group.RelayCount
		}
		index -= group.RelayCount
	}
	panic("scenario: relay index is not below relay_count")
}

// GetMedianRelayRTT returns the median over all relay slots. It takes time linear in relay_count.
func (s *Scenario) GetMedianRelayRTT() time.Duration {
	values := make([]time.Duration, s.Population.RelayCount)
	for index := range values {
		values[index] = s.GetRelay(index).Link.RTT
	}
	slices.Sort(values)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

// ComputeHonestCapacity returns the honest relays' mean total uplink rate in bytes per second, net of pauses.
func (s *Scenario) ComputeHonestCapacity() float64 {
	nominalRates := make([]float64, len(s.RelayClasses))
	for index := range s.Population.RelayCount {
		if relay := s.GetRelay(index); relay.Group == nil {
			nominalRates[relay.ClassIndex] += relay.Link.UplinkBytesPerS
		}
	}
	var total float64
	for index, rate := range nominalRates {
		class := &s.RelayClasses[index]
		if class.PauseIntervalS > 0 {
			rate *= class.PauseIntervalS / (class.PauseIntervalS + class.PauseDurationS.GetMean())
		}
		total += rate * class.RateFactor.GetMean()
	}
	return total
}

// Destination holds the drawn parameters of one destination.
type Destination struct {
	RTT time.Duration
	// InitialWindowBytes is 0 without slow start.
	InitialWindowBytes int64
	// ResponseDelayMs is drawn for each request.
	ResponseDelayMs *Distribution
}

// GetDestination derives the destination whose Zipf rank is index + 1.
func (s *Scenario) GetDestination(index int) Destination {
	if len(s.DestinationClasses) == 0 {
		return Destination{ResponseDelayMs: &Distribution{}}
	}
	random := s.NewRandom("destination", index)
	getShare := func(class *DestinationClass) float64 { return class.Share }
	class := &s.DestinationClasses[pickWeighted(s.DestinationClasses, getShare, random.Float64())]
	return Destination{
		RTT: ConvertMilliseconds(class.RTTMs.Sample(random)), InitialWindowBytes: int64(class.InitialWindowBytes), ResponseDelayMs: &class.ResponseDelayMs,
	}
}

// FindRelayClass returns the index of the relay class called name, or -1.
func (s *Scenario) FindRelayClass(name string) int {
	return slices.IndexFunc(s.RelayClasses, func(class RelayClass) bool { return class.Name == name })
}

// FindUserClass returns the index of the user class called name, or -1.
func (s *Scenario) FindUserClass(name string) int {
	return slices.IndexFunc(s.UserClasses, func(class UserClass) bool { return class.Name == name })
}

// FindTrafficClass returns the index of the traffic class called name, or -1.
func (s *Scenario) FindTrafficClass(name string) int {
	return slices.IndexFunc(s.TrafficClasses, func(class TrafficClass) bool { return class.Name == name })
}

// FindHostileGroup returns the index of the hostile group called name, or -1.
func (s *Scenario) FindHostileGroup(name string) int {
	return slices.IndexFunc(s.HostileGroups, func(group HostileGroup) bool { return group.Name == name })
}
