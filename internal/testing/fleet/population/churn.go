package population

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/wire"
)

// minIntervalS bounds the rate of a slot's exits, pauses and rate changes.
const minIntervalS = 0.01

// relayExit replaces a slot's relay by one with a new identity and address.
type relayExit struct {
	atS      float64
	isSilent bool
}

// listExits returns a slot's ends of lifetime and identity resets, in order of time.
func listExits(s *scenario.Scenario, relay *scenario.Relay) []relayExit {
	var exits []relayExit
	class, group := relay.Class, relay.Group
	if !class.LifetimeS.IsZero() && (group == nil || group.UseClassLifetime) {
		random := s.NewRandom("relay lifetime", relay.Index)
		for atS := class.LifetimeS.SampleResidual(random); atS < s.Run.DrainEndS; atS += max(class.LifetimeS.Sample(random), minIntervalS) {
			exits = append(exits, relayExit{atS, random.Float64() < class.SilentExitShare})
		}
	}
	if group != nil && group.IdentityResetS > 0 {
		for atS := group.IdentityResetS; atS < s.Run.DrainEndS; atS += max(group.IdentityResetS, minIntervalS) {
			exits = append(exits, relayExit{atS, true})
		}
	}
	slices.SortStableFunc(exits, func(a, b relayExit) int { return cmp.Compare(a.atS, b.atS) })
	return exits
}

// DeriveSeed returns the seed of one entity's state machine or keys.
func DeriveSeed(s *scenario.Scenario, purpose string, indexes ...int) (seed [32]byte) {
	random := s.NewRandom(purpose, indexes...)
	for offset := 0; offset < len(seed); offset += 8 {
		binary.LittleEndian.PutUint64(seed[offset:], random.Uint64())
	}
	return seed
}

func deriveRelayKey(s *scenario.Scenario, relayIndex, generation int) (identity.KeyPair, error) {
	return identity.GenerateKeyPair(rand.NewChaCha8(DeriveSeed(s, "relay key", relayIndex, generation)))
}

// GroupIdentities holds, for each hostile group, a function that derives its relay identities once. All are safe for concurrent use.
type GroupIdentities []func() (map[wire.RelayID]bool, error)

// NewGroupIdentities returns the GroupIdentities of s.
func NewGroupIdentities(s *scenario.Scenario) GroupIdentities {
	groups := make(GroupIdentities, len(s.HostileGroups))
	for index := range groups {
		groups[index] = sync.OnceValues(func() (map[wire.RelayID]bool, error) { return listGroupIdentities(s, index) })
	}
	return groups
}

// listGroupIdentities returns every identity that a hostile group can have during the run, on any event loop.
func listGroupIdentities(s *scenario.Scenario, groupIndex int) (map[wire.RelayID]bool, error) {
	identities := map[wire.RelayID]bool{}
	for index := s.Population.RelayCount - 1; index >= 0; index-- {
		relay := s.GetRelay(index)
		if relay.Group == nil {
			break
		}
		if relay.GroupIndex != groupIndex {
			continue
		}
		for generation := range 1 + len(listExits(s, &relay)) + len(s.Events) {
			key, err := deriveRelayKey(s, index, generation)
			if err != nil {
				return nil, err
			}
			identities[wire.DeriveRelayID(key.Public)] = true
		}
	}
	return identities, nil
}
