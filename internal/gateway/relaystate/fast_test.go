package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

// newUnevenCell returns a cell whose first relay has 8 Mbit/s and confirmations of witnessCount users. The others have otherRate and 100 ms.
func newUnevenCell(otherRate wire.Rate, rtt time.Duration, witnessCount int) *testCell {
	c := newTestCell(8*wire.Mbit, 100)
	c.relays[0].SetRTT(rtt)
	for _, relay := range c.relays[1:] {
		relay.Pacer.SetRate(otherRate)
		for _, user := range c.users {
			relay.Attach(user)
		}
	}
	for index := range witnessCount {
		c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 100})
	}
	c.runFor(time.Second, func() {})
	return c
}

func TestFastRelayNeedsProvenCapacityAndAShortRoundTrip(t *testing.T) {
	for name, test := range map[string]struct {
		otherRate      wire.Rate
		rtt            time.Duration
		witnessCount   int
		isFastExpected bool
	}{
		"fast":            {200 * wire.Kbit, 20 * time.Millisecond, 5, true},
		"similar relays":  {4 * wire.Mbit, 20 * time.Millisecond, 5, false},
		"long round trip": {200 * wire.Kbit, 200 * time.Millisecond, 5, false},
		"two witnesses":   {200 * wire.Kbit, 20 * time.Millisecond, 2, false},
	} {
		relay := newUnevenCell(test.otherRate, test.rtt, test.witnessCount).relays[0]
		if relay.IsFast() != test.isFastExpected || relay.CanOfferAsFast() != test.isFastExpected || relay.HasReserve() != test.isFastExpected {
			t.Errorf("%s: IsFast = %t, CanOfferAsFast = %t, HasReserve = %t, expected %t", name, relay.IsFast(), relay.CanOfferAsFast(), relay.HasReserve(), test.isFastExpected)
		}
	}
}

func TestFastRelayStatesFollowItsActiveUsers(t *testing.T) {
	type state struct{ needsShortQueue, isAdmitted, hasReserve, canOffer bool }
	for activeCount, expected := range map[int]state{
		1:  {isAdmitted: true, hasReserve: true, canOffer: true},
		20: {needsShortQueue: true, isAdmitted: true, hasReserve: true, canOffer: true},
		40: {needsShortQueue: true, hasReserve: true, canOffer: true},
		46: {needsShortQueue: true, hasReserve: true},
		50: {needsShortQueue: true},
	} {
		c := newUnevenCell(200*wire.Kbit, 20*time.Millisecond, 5)
		c.runFor(time.Second/2, func() {
			for index := range activeCount {
				c.attachments[index].MarkActive(c.now)
			}
		})
		inactive := c.attachments[activeCount]
		if actual := (state{inactive.NeedsShortQueue(), inactive.IsAdmitted(c.now), inactive.HasReserve(), inactive.CanOfferAsFast()}); actual != expected {
			t.Errorf("%d active users: %+v, expected %+v", activeCount, actual, expected)
		}
	}
}

func TestFastRelayIsNotOfferedBeyondItsShareOfAttachments(t *testing.T) {
	c := newUnevenCell(200*wire.Kbit, 20*time.Millisecond, 5)
	for id := range wire.UserID(5000) {
		c.relays[0].Attach(&relaystate.User{ID: id})
	}
	if c.runFor(time.Second, func() {}); !c.relays[0].IsFast() || c.relays[0].CanOfferAsFast() {
		t.Errorf("IsFast = %t and CanOfferAsFast = %t, expected true and false", c.relays[0].IsFast(), c.relays[0].CanOfferAsFast())
	}
}

func TestFastRelayLosesItsReserveWhenCrowdingLowersItsRate(t *testing.T) {
	c := newUnevenCell(50*wire.Kbit, 20*time.Millisecond, 5)
	for index := range 40 {
		c.attachments[index].MarkActive(c.now)
	}
	relay := c.relays[0]
	relay.Pacer.SetRate(4 * wire.Mbit)
	if c.runFor(3*time.Second, func() {}); !relay.IsFast() || relay.HasReserve() || relay.CanOfferAsFast() {
		t.Errorf("IsFast = %t, HasReserve = %t, CanOfferAsFast = %t, expected true, false, false", relay.IsFast(), relay.HasReserve(), relay.CanOfferAsFast())
	}
}
