package offer

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	stepDuration  = 50 * time.Millisecond
	stepsPerTable = 10
	// attachDelay is the time from an offer to its outcome.
	attachDelay = 600 * time.Millisecond
)

// modelCell runs a Pool against sessions that attach every offered relay.
type modelCell struct {
	t        *testing.T
	random   *rand.Rand
	now      machine.Time
	pool     Pool
	listings []Listing
	// outcomes holds what a path through each relay achieves, and offerCounts how often the relay was offered.
	outcomes    []Outcome
	offerCounts []int
	sessions    []*modelSession
	state       CellState
}

type modelSession struct {
	Recipient
	cell    *modelCell
	account *Account
	// attachedAt holds the window. The oldest member leaves a full one.
	attachedAt                map[wire.RelayID]machine.Time
	order                     []wire.RelayID
	isWaiting, ignoresOffers  bool
	offerCount, offeredRelays int
	budget                    int
}

func (s *modelSession) GetOfferAccount() *Account { return s.account }
func (s *modelSession) CountPaths() int           { return len(s.order) }

func (s *modelSession) GetOutcome(relay wire.RelayID) (Outcome, bool) {
	if attachedAt, found := s.attachedAt[relay]; found && s.cell.now >= attachedAt {
		return s.cell.outcomes[relay], true
	}
	return OutcomeNone, false
}

func runSeeds(t *testing.T, test func(cell *modelCell)) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			test(&modelCell{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: machine.Time(time.Hour)})
		})
	}
}

func (c *modelCell) drawClass() wire.Reachability {
	return wire.ReachabilityPublic + wire.Reachability(c.random.IntN(3))
}

func (c *modelCell) addRelay(class wire.Reachability, spareRate wire.Rate, result Outcome) {
	candidate := discovery.Candidate{ID: wire.RelayID(len(c.listings)), Address: netip.MustParseAddrPort("192.0.2.1:1"), Reachability: class}
	c.listings = append(c.listings, Listing{Candidate: candidate, SpareRate: spareRate})
	c.outcomes, c.offerCounts = append(c.outcomes, result), append(c.offerCounts, 0)
}

func (c *modelCell) addHonestRelays(count int, class wire.Reachability) {
	for range count {
		c.addRelay(class, wire.Mbit.Scale(c.random.ExpFloat64()/3), OutcomeDelivered)
	}
}

func (c *modelCell) addSessions(count int, class wire.Reachability, isWaiting bool) *modelSession {
	for range count {
		session := &modelSession{cell: c, account: &Account{}, attachedAt: map[wire.RelayID]machine.Time{}, isWaiting: isWaiting}
		session.SetClasses(1, wire.ClassPair{class, wire.ReachabilityNone})
		c.sessions = append(c.sessions, session)
	}
	return c.sessions[len(c.sessions)-1]
}

func (c *modelCell) runFor(duration time.Duration) {
	for step := range int(duration / stepDuration) {
		if c.now = c.now.Add(stepDuration); step%stepsPerTable == 0 {
			c.pool.Update(c.now, c.listings, len(c.sessions))
		}
		for _, index := range c.random.Perm(len(c.sessions)) {
			session := c.sessions[index]
			if step%(stepsPerTable/2) == 0 {
				session.Update(c.now, &c.pool, session)
			}
			if session.RecordState(c.now, true, session.isWaiting) {
				session.accept(session.TakeOffer(c.now, &c.pool, session, NeedCapacity, c.state, c.random))
			}
		}
	}
}

// accept also checks what holds for every offer.
func (s *modelSession) accept(offer Offer) {
	if len(offer.Candidates) > 0 {
		s.offerCount, s.budget = s.offerCount+1, offer.Budget
	}
	for _, candidate := range offer.Candidates {
		if _, isKnown := s.GetOutcome(candidate.ID); isKnown || s.attachedAt[candidate.ID] > s.cell.now || !s.classes[wire.IPv4].CanReach(candidate.Reachability) {
			s.cell.t.Fatalf("a sender of class %v got the known or unreachable %+v", s.classes[wire.IPv4], candidate)
		}
		s.cell.offerCounts[candidate.ID]++
		if s.offeredRelays++; s.ignoresOffers {
			continue
		}
		s.attachedAt[candidate.ID], s.order = s.cell.now.Add(attachDelay), append(s.order, candidate.ID)
		for ; offer.Budget > 0 && len(s.order) > offer.Budget; s.order = s.order[1:] {
			delete(s.attachedAt, s.order[0])
		}
	}
}

func sumCounts(counts []int) (total int) {
	for _, count := range counts {
		total += count
	}
	return total
}

// A liar has no load, so it looks idler than any honest relay. It may also claim a high rate.
func TestLiarsGetAtMostTheirShareOfOffers(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		honestCount, liarCount := 100+cell.random.IntN(100), 3+cell.random.IntN(60)
		cell.addHonestRelays(honestCount, wire.ReachabilityCone)
		for range liarCount {
			cell.addRelay(wire.ReachabilityCone, wire.Mbit.Scale(1+100*cell.random.Float64()), OutcomeNone)
		}
		cell.addSessions(300, wire.ReachabilityCone, false)
		cell.addSessions(40, wire.ReachabilityCone, true)
		cell.runFor(time.Minute)
		share, limit := float64(sumCounts(cell.offerCounts[honestCount:]))/float64(sumCounts(cell.offerCounts)), float64(liarCount)/float64(honestCount+liarCount)
		if share == 0 || share > limit {
			cell.t.Errorf("liars are %.3f of the relays and got %.3f of the offers", limit, share)
		}
	})
}

func TestSynchronizedBurstDoesNotHerd(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		for range 3 {
			cell.addRelay(wire.ReachabilityPublic, wire.Mbit.Scale(1000*cell.random.Float64()), OutcomeDelivered)
			cell.addHonestRelays(20+cell.random.IntN(100), cell.drawClass())
			cell.addSessions(200+cell.random.IntN(400), cell.drawClass(), false)
		}
		cell.runFor(3 * time.Second)
		for _, entry := range cell.pool.relays {
			entry.debt = minDebt
		}
		for _, session := range cell.sessions {
			session.isWaiting = true
		}
		const duration = 2 * time.Second
		cell.runFor(duration)
		for index, count := range cell.offerCounts {
			spareMbit := float64(cell.listings[index].SpareRate) / float64(wire.Mbit)
			if limit := min(1+24*spareMbit, 128); float64(count) > limit {
				cell.t.Errorf("a relay with %.2f spare Mbit/s was offered %d times in %v, expected at most %.0f", spareMbit, count, duration, limit)
			}
		}
		servedCount := 0
		for _, session := range cell.sessions {
			servedCount += session.offerCount
		}
		if limit := 5 + len(cell.sessions)*16/100; servedCount == 0 || servedCount > limit {
			cell.t.Errorf("%d of %d sessions got offers in %v, expected 1 to %d", servedCount, len(cell.sessions), duration, limit)
		}
	})
}

func TestOffersAreProportionalToSpareRates(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		const groupSize = 100
		for _, spareRate := range []wire.Rate{0, 200 * wire.Kbit, 600 * wire.Kbit} {
			for range groupSize {
				cell.addRelay(wire.ReachabilityCone, spareRate, OutcomeDelivered)
			}
		}
		cell.addSessions(300, wire.ReachabilityCone, false)
		cell.addSessions(10, wire.ReachabilityCone, true)
		cell.runFor(30 * time.Second)
		full, slow, fast := sumCounts(cell.offerCounts[:groupSize]), sumCounts(cell.offerCounts[groupSize:2*groupSize]), sumCounts(cell.offerCounts[2*groupSize:])
		if full != 0 || fast < 2*slow || fast > 4*slow || slow == 0 {
			cell.t.Errorf("spare rates of 0, 1 and 3 units got %d, %d and %d offers", full, slow, fast)
		}
	})
}

func TestSessionsOfOneUserShareTheDebtOfIgnoredOffers(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		cell.addHonestRelays(200, wire.ReachabilityCone)
		cell.addSessions(300, wire.ReachabilityCone, false)
		honest, account := cell.addSessions(1, wire.ReachabilityCone, true), &Account{}
		hostileCount := 0
		for range 16 {
			hostile := cell.addSessions(1, wire.ReachabilityCone, true)
			hostile.account, hostile.ignoresOffers = account, true
		}
		cell.runFor(time.Minute)
		for _, hostile := range cell.sessions[len(cell.sessions)-16:] {
			hostileCount += hostile.offeredRelays
		}
		if hostileCount > 70 || honest.offerCount < 55 {
			cell.t.Errorf("the hostile user got %d relays and the honest one %d offers, expected at most 70 and at least 55", hostileCount, honest.offerCount)
		}
	})
}

func TestBudgetFollowsTheWaitForRelays(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		cell.addHonestRelays(300, wire.ReachabilityCone)
		linkLimited := cell.addSessions(100, wire.ReachabilityCone, false)
		session := cell.addSessions(1, wire.ReachabilityCone, true)
		expectBudget := func(lowest, highest int) {
			if session.budget < lowest || session.budget > highest {
				cell.t.Fatalf("budget = %d at %v, expected %d to %d", session.budget, cell.now, lowest, highest)
			}
		}
		cell.runFor(500 * time.Millisecond)
		expectBudget(minBusyBudget, minBusyBudget+5)
		cell.runFor(10 * time.Second)
		if expectBudget(maxBusyBudget-6, maxBusyBudget); session.CountPaths() < 45 || linkLimited.offerCount > 0 {
			cell.t.Fatalf("the waiting session has %d paths, and the other one got %d offers", session.CountPaths(), linkLimited.offerCount)
		}
		session.isWaiting = false
		cell.runFor(20 * time.Second)
		session.isWaiting = true
		cell.runFor(500 * time.Millisecond)
		expectBudget(minBusyBudget, minBusyBudget+5)
		for idleBudget, expected := range map[int]int{MaxIdleBudget: 16, MinIdleBudget: 4} {
			cell.state = CellState{IdleBudget: idleBudget, IsScarce: true}
			cell.runFor(3 * time.Second)
			expectBudget(expected, expected)
		}
	})
}

func TestRestrictiveClassesAreOfferedFirst(t *testing.T) {
	const public, cone, symmetric = wire.ReachabilityPublic, wire.ReachabilityCone, wire.ReachabilitySymmetric
	runSeeds(t, func(cell *modelCell) {
		for _, class := range []wire.Reachability{public, cone, symmetric} {
			cell.addHonestRelays(200, class)
		}
		// A sender of unknown class gets one symmetric relay, whose attach classifies it.
		for sender, expected := range map[wire.Reachability][symmetric + 1]int{
			public: {symmetric: 3}, cone: {cone: 3}, symmetric: {public: 3}, wire.ReachabilityUnknown: {cone: 2, symmetric: 1},
		} {
			session := cell.addSessions(1, sender, false)
			cell.runFor(time.Second)
			var actual [symmetric + 1]int
			for _, candidate := range session.TakeOffer(cell.now, &cell.pool, session, NeedCapacity, CellState{IdleBudget: MaxIdleBudget, IsScarce: true}, cell.random).Candidates[:3] {
				actual[candidate.Reachability]++
			}
			if actual != expected {
				cell.t.Errorf("a sender of class %v got the classes %v, expected %v", sender, actual, expected)
			}
		}
	})
}

func TestOnlyFastRelaysServeTheNeedForOne(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		cell.addHonestRelays(50, wire.ReachabilityPublic)
		cell.addRelay(wire.ReachabilityPublic, 0, OutcomeAttached)
		cell.listings[50].IsFast = true
		cell.addSessions(1000, wire.ReachabilityCone, false)
		cell.runFor(3 * time.Second)
		for _, session := range cell.sessions {
			session.accept(session.TakeOffer(cell.now, &cell.pool, session, NeedFastRelay, cell.state, cell.random))
		}
		if count := cell.offerCounts[50]; count != 11 || sumCounts(cell.offerCounts) != count {
			cell.t.Errorf("%d of %d offers named the fast relay, expected all of 11", count, sumCounts(cell.offerCounts))
		}
	})
}

func TestIdleBudgetFitsTheCapacityAndIgnoresNoise(t *testing.T) {
	runSeeds(t, func(cell *modelCell) {
		var budget IdleBudget
		for range 100 {
			capacity, userCount := wire.Mbit.Scale(10+1000*cell.random.Float64()), 1+cell.random.IntN(20_000)
			changeCount := 0
			for range 50 {
				previous := budget.Get()
				if budget.Update(capacity.Scale(0.99+0.02*cell.random.Float64()), userCount); budget.Get() != previous {
					changeCount++
				}
			}
			share := min(max(attachmentsPerMbit*float64(capacity/wire.Mbit)/float64(userCount), MinIdleBudget), MaxIdleBudget)
			if actual := float64(budget.Get()); changeCount > 2 || actual > 1.1*share+0.3 || actual < share-1.4 {
				cell.t.Fatalf("budget = %v after %d changes, for a share of %.2f", actual, changeCount, share)
			}
		}
	})
}
