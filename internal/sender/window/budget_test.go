package window

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// encodeCandidates returns count public relays whose IDs start at firstID. groupSize of them share a prefix.
func encodeCandidates(firstID, count, groupSize int) (encoded []byte) {
	for id := firstID; id < firstID+count; id++ {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), 1)
		encoded = (&discovery.Candidate{ID: wire.RelayID(id), Address: address, Reachability: wire.ReachabilityPublic, Group: uint32(id / groupSize)}).Append(encoded)
	}
	return encoded
}

func TestOffersRespectTheQuarantineAndThePrefixLimit(t *testing.T) {
	w, _ := newPollingWindow()
	w.Relays.addEviction(firstPollTime, w.gateway, 0, wire.PathBlackhole, false)
	w.HandleMessage(firstPollTime, wire.Message{Kind: wire.MessageOffer, Value: 30, Payload: encodeCandidates(0, 10, 5)})
	if len(w.members) != 2*maxMembersPerGroup || w.findMember(0) != nil {
		t.Errorf("the window has %d members, expected %d without the quarantined one", len(w.members), 2*maxMembersPerGroup)
	}
}

func TestNewestIdleBudgetHolds(t *testing.T) {
	w, _ := newPollingWindow()
	for _, step := range []struct{ serial, budget, expectedSize uint64 }{{2, 4, 4}, {1, 8, 4}, {3, 0, minBudget}, {4, 1 << 63, 10}} {
		w.HandleMessage(firstPollTime, wire.Message{Kind: wire.MessageIdleBudget, Subject: step.serial, Value: step.budget})
		if w.targetSize != int(step.expectedSize) {
			t.Errorf("targetSize = %d after %+v", w.targetSize, step)
		}
	}
}

func FuzzOffersAndBudgets(fuzz *testing.F) {
	fuzz.Add(uint64(28), uint64(3), encodeCandidates(0, 3, 1))
	fuzz.Add(uint64(1<<63), uint64(0), encodeCandidates(0, 100, 1))
	fuzz.Add(uint64(1), uint64(1<<63), encodeCandidates(0, 2, 1)[:70])
	fuzz.Fuzz(func(t *testing.T, busyBudget, idleBudget uint64, payload []byte) {
		w, _ := newPollingWindow()
		offer := wire.Message{Kind: wire.MessageOffer, Value: busyBudget, Payload: payload}
		for _, message := range []wire.Message{offer, {Kind: wire.MessageIdleBudget, Subject: 1, Value: idleBudget}, offer} {
			w.HandleMessage(firstPollTime, message)
			size := w.getSize()
			if size.Min < minBudget || size.Min > size.Base || size.Base >= size.Max || w.targetSize < size.Base || w.targetSize > maxBudget || len(w.members) > maxMemberCount {
				t.Fatalf("size = %+v, targetSize = %d and %d members after %+v", size, w.targetSize, len(w.members), message)
			}
		}
		for _, member := range w.members {
			if w.findMember(member.candidate.ID) != member {
				t.Fatalf("relay %v is a member twice", member.candidate.ID)
			}
		}
	})
}

func TestCrowdedCellYieldsOnlyScarceOrdinaryPublicRelays(t *testing.T) {
	for _, test := range []struct {
		budget, coneCount int
		isYielded         bool
	}{{3, 20, true}, {10, 20, false}, {3, 1, false}} {
		w, _ := newPollingWindow()
		slow := discovery.Candidate{ID: 1, Reachability: wire.ReachabilityPublic, Capacity: wire.Mbit}
		w.members = []*member{{candidate: slow}}
		w.cache.candidates = []discovery.Candidate{slow, slow, slow, {ID: 2, Reachability: wire.ReachabilityPublic, Capacity: 20 * wire.Mbit}}
		for range test.coneCount {
			w.cache.candidates = append(w.cache.candidates, discovery.Candidate{Reachability: wire.ReachabilityCone, Capacity: wire.Mbit})
		}
		w.HandleMessage(firstPollTime, wire.Message{Kind: wire.MessageIdleBudget, Subject: 1, Value: uint64(test.budget)})
		if firstID := w.cache.candidates[0].ID; w.isProvisional(w.members[0]) != test.isYielded || (firstID == 2) != test.isYielded {
			t.Errorf("the first candidate is %v and isProvisional = %t for %+v", firstID, w.isProvisional(w.members[0]), test)
		}
	}
}

func TestSilentMembersDoNotCountAgainstTheIdleBudget(t *testing.T) {
	w, _ := newPollingWindow()
	w.HandleMessage(firstPollTime, wire.Message{Kind: wire.MessageIdleBudget, Subject: 1, Value: 3})
	for range 3 {
		w.members = append(w.members, &member{path: &transport.Path{}, joinedAt: firstPollTime})
	}
	for elapsed, expectedSize := range map[time.Duration]int{memberSilenceTimeout: 3, memberSilenceTimeout + 1: 3 + maxSilentCount} {
		if w.reviewBudget(firstPollTime.Add(elapsed)); w.getSize().Base != expectedSize {
			t.Errorf("the base size is %d after %v of silence, expected %d", w.getSize().Base, elapsed, expectedSize)
		}
	}
}
