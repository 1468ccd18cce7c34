package transport

import (
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestCreditStaysWithinItsLimits(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	var c credit
	now, expected := machine.Time(0), float64(maxCredit)
	for range 10_000 {
		elapsed, amount := time.Duration(random.IntN(1000))*time.Millisecond, float64(random.IntN(16)-9)/2
		now = now.Add(elapsed)
		c.add(now, amount)
		expected = min(max(min(expected+float64(elapsed)/float64(creditInterval), maxCredit)+amount, 0), maxCredit)
		if level := c.get(now); level < expected-1e-6 || level > expected+1e-6 || c.isLow(now) != (level < lowCredit) {
			t.Fatalf("the credit is %v and isLow = %t, expected %v", level, c.isLow(now), expected)
		}
	}
}

// Opens, messages, data and failing paths all have packets to send, and the peer hears none of them. The sender's own link works.
func TestUnansweredEndSendsOnePacketPerCreditInterval(t *testing.T) {
	const settleDuration, duration = 3 * time.Second, 20 * time.Second
	for seed := range uint64(20) {
		random, pair := rand.New(rand.NewPCG(seed, 0)), newTestPair(t)
		for relay := range wire.RelayID(random.IntN(MaxPathCount)) {
			pair.sender.session.AddPath(pair.now, 2+relay, relayAddress, 0, &RelayBudget{})
		}
		pair.runSteps(20+random.IntN(20), nil)
		sessions, start := [2]*Session{pair.sender.session, pair.gateway.session}, pair.now
		var settledCounts [2]uint64
		for ; pair.now.Sub(start) < settleDuration+duration; pair.now = pair.now.Add(10 * time.Millisecond) {
			if random.IntN(20) == 0 {
				sessions[0].flows.AddFlow(pair.now, flows.NewFlow(pair.now, wire.Target{Host: "origin.test", Port: 1}, &pair.sender, &flows.Counters{}))
				sessions[random.IntN(2)].SendMessage(pair.now, wire.Message{Kind: wire.MessageSaturated})
			}
			sessions[0].role.(*SenderSession).RecordLocalLink(pair.now)
			for index, session := range sessions {
				if session.Advance(pair.now); pair.now.Sub(start) <= settleDuration {
					settledCounts[index] = session.Counters.SentPackets
				}
			}
		}
		for index, session := range sessions {
			if count, limit := session.Counters.SentPackets-settledCounts[index], uint64(maxCredit+duration/creditInterval); count > limit || count == 0 {
				t.Errorf("seed %d, end %d: %d packets in %v, expected 1 to %d", seed, index, count, duration, limit)
			}
		}
	}
}

func TestOneExchangeWithoutCreditRestartsTheStallTimers(t *testing.T) {
	pair := newIdlePair(t)
	sender, gateway := pair.sender.session, pair.gateway.session
	pair.pushMessage()
	gateway.flows.ProcessEvents(pair.now)
	gateway.scheduler = newScheduler() // The flow gets no turn.
	for end := pair.now.Add(2 * flows.StallTimeout); pair.now < end; {
		pair.now = pair.now.Add(creditInterval)
		for _, session := range []*Session{sender, gateway} {
			session.loop.credit.add(pair.now, -maxCredit)
		}
		sender.loop.credit.add(pair.now, 1)
		sender.sendPoll(pair.now)
		pair.deliver(&pair.sender, &pair.gateway, nil)
		if gateway.flows.Advance(pair.now); len(pair.gateway.sentSizes) != 1 {
			t.Fatalf("the gateway sent %d replies, expected 1", len(pair.gateway.sentSizes))
		}
		pair.deliver(&pair.gateway, &pair.sender, nil)
		sender.flows.Advance(pair.now)
	}
	if gateway.flows.Find(0).HasEnded() || pair.sender.socket.writtenBytes == 0 {
		t.Errorf("HasEnded = %t after %d bytes, expected a live flow with progress", gateway.flows.Find(0).HasEnded(), pair.sender.socket.writtenBytes)
	}
}
