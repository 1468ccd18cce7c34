package relaystate_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/wire"
)

func TestOnlyAWitnessWithMoreDataPreventsAnExclusion(t *testing.T) {
	for _, test := range []struct {
		name                          string
		reporterCount, witnessCount   int32
		witnessAge                    time.Duration
		isWitnessDetached, isExcluded bool
	}{
		{name: "a filter by size", witnessCount: 4},
		{name: "a filter by volume", reporterCount: 14, witnessCount: 40},
		{name: "heavy users", reporterCount: 5000, witnessCount: 5000},
		{name: "a relay that drops after a volume", reporterCount: 80, witnessCount: 70, isExcluded: true},
		{name: "an old witness", witnessCount: 40, witnessAge: 20 * time.Second, isExcluded: true},
		{name: "a witness that has left", witnessCount: 40, isWitnessDetached: true, isExcluded: true},
	} {
		c := newTestCell(4*wire.Mbit, 9)
		c.runFor(10*time.Second, func() {})
		c.reportOutcomes(0, relaystate.Outcomes{ConfirmedCount: test.witnessCount})
		if c.runFor(test.witnessAge, func() {}); test.isWitnessDetached {
			c.attachments[0].Detach()
		}
		for index := 1; index < len(c.users); index++ {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: test.reporterCount})
			c.attachments[index].Detach()
			c.relays[0].ReportFailure(c.now, c.users[index])
		}
		if isExcluded := c.relays[0].GetSnapshot(c.now).Excluded; isExcluded != test.isExcluded {
			t.Errorf("%s: Excluded = %t, expected %t", test.name, isExcluded, test.isExcluded)
		}
	}
}

func TestTotalLossOfSomeUsersDoesNotSlowARelayThatDelivers(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 9)
	initialRate := c.relays[0].Pacer.GetRate()
	c.runFor(30*time.Second, func() {
		c.reportOutcomes(0, relaystate.Outcomes{ConfirmedCount: 20})
		for index := 1; index < len(c.users); index++ {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 1, LostCount: 8})
		}
	})
	if rate, loss := c.relays[0].Pacer.GetRate(), c.relays[0].GetLossFraction(); rate < initialRate || loss > 0 {
		t.Errorf("rate = %d and loss = %v, expected at least %d and 0", rate, loss, initialRate)
	}
}

func TestUnreachedPathsLowerTheWeightOnlyIfTheyOutnumberTheAttachedUsers(t *testing.T) {
	for _, test := range []struct {
		attachedCount, failedCount int
		minRatio, maxRatio         float32
	}{{0, 2, 1, 1}, {0, 5, 0, 0.01}, {20, 20, 1, 1}, {5, 30, 0, 0.01}} {
		c := newTestCell(4*wire.Mbit, test.attachedCount)
		c.runFor(10*time.Second, func() {})
		initial := c.relays[0].GetSnapshot(c.now)
		for index := range 10 * test.failedCount {
			c.relays[0].ReportUnreachedPath(c.now, &relaystate.User{ID: wire.UserID(100 + index%test.failedCount)})
		}
		if snapshot := c.relays[0].GetSnapshot(c.now); snapshot.Excluded || snapshot.Weight <= test.minRatio*initial.Weight*0.99 || snapshot.Weight > test.maxRatio*initial.Weight {
			t.Errorf("%+v: the relay is %+v, and was %+v", test, snapshot, initial)
		}
		if c.runFor(4*time.Minute, func() {}); c.relays[0].GetSnapshot(c.now).Weight < initial.Weight*0.99 {
			t.Errorf("%+v: the weight has not recovered after 4 minutes", test)
		}
	}
}

func TestThreeUsersLowerTheWeightsOfFewRelays(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 3)
	for range 200 {
		c.relays = append(c.relays, c.AddRelay(c.now, 4*wire.Mbit))
	}
	c.runFor(10*time.Second, func() {})
	loweredCount := 0
	for _, relay := range c.relays {
		initial := relay.GetSnapshot(c.now)
		for _, user := range c.users {
			relay.ReportUnreachedPath(c.now, user)
		}
		if relay.GetSnapshot(c.now).Weight < initial.Weight {
			loweredCount++
		}
	}
	if loweredCount == 0 || loweredCount > 24 {
		t.Errorf("the weights of %d relays have fallen, expected 1 to 24", loweredCount)
	}
}

func TestLightUsersDoNotOffsetTheFailuresOfHeavyOnes(t *testing.T) {
	for confirmedCount, isLowered := range map[int32]bool{20: true, 100: false} {
		c := newTestCell(4*wire.Mbit, 30)
		c.runFor(10*time.Second, func() {})
		c.reportOutcomes(0, relaystate.Outcomes{ConfirmedCount: 1000}) // This witness prevents an exclusion.
		for index := 10; index < len(c.users); index++ {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: confirmedCount})
		}
		initial := c.relays[0].GetSnapshot(c.now)
		for index := 1; index < 10; index++ {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 80})
			c.attachments[index].Detach()
			c.relays[0].ReportFailure(c.now, c.users[index])
		}
		if snapshot := c.relays[0].GetSnapshot(c.now); snapshot.Excluded || snapshot.Capacity < initial.Capacity != isLowered {
			t.Errorf("with users of %d packets, the relay is %+v, and was %+v", confirmedCount, snapshot, initial)
		}
	}
}

func TestContradictedReportsSuspendTheProofOfDelivery(t *testing.T) {
	c := newTestCell(4*wire.Mbit, 7)
	confirmPackets := func() {
		for index := range 3 {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 100})
		}
	}
	expectProof := func(event string, isProven bool) {
		if count := c.attachments[6].GetProvenPacketCount(); count > 0 != isProven {
			t.Errorf("%s, a new path has %d proven packets", event, count)
		}
	}
	c.runFor(10*time.Second, confirmPackets)
	expectProof("before the reports", true)
	for _, user := range c.users[3:6] {
		c.relays[0].ReportFailure(c.now, user)
	}
	c.runFor(30*time.Second, confirmPackets)
	expectProof("30 s after the reports", false)
	c.runFor(time.Minute, confirmPackets)
	expectProof("90 s after the reports", true)
}

func TestIdleWitnessesDoNotProtectABusyRelayThatHasStoppedDelivering(t *testing.T) {
	for _, test := range []struct {
		userCount                int
		hasLaterData, isExcluded bool
	}{{100, false, true}, {100, true, false}, {20, false, false}} {
		c := newTestCell(4*wire.Mbit, test.userCount)
		c.runFor(10*time.Second, func() {})
		for index := 10; index < 20; index++ {
			c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 1000})
		}
		c.runFor(3*time.Second, func() {})
		for index := 1; index < 10; index++ {
			c.attachments[index].ReportTimeout(c.now, c.now)
		}
		if test.hasLaterData {
			c.relays[0].ReportConfirmation(c.now)
		}
		for index := 1; index < 10; index++ {
			c.relays[0].ReportFailure(c.now, c.users[index])
		}
		if isExcluded := c.relays[0].GetSnapshot(c.now).Excluded; isExcluded != test.isExcluded {
			t.Errorf("%+v: Excluded = %t", test, isExcluded)
		}
	}
}

func TestOnlyWitnessesKeepABusyRelayThatFailsMostUsers(t *testing.T) {
	const reporterCount = 12
	for _, test := range []struct {
		userCount, witnessCount int
		packetCount             int32
		isExcluded, isKept      bool
	}{{100, 2, 200, true, true}, {100, 20, 200, false, true}, {100, 20, 8, true, false}, {40, 2, 200, false, true}} {
		c := newTestCell(4*wire.Mbit, test.userCount)
		c.runFor(10*time.Second, func() {})
		for index := range test.witnessCount {
			c.reportOutcomes(reporterCount+index, relaystate.Outcomes{ConfirmedCount: test.packetCount})
		}
		for _, user := range c.users[:reporterCount] {
			c.relays[0].ReportFailure(c.now, user)
		}
		isKept, isOtherClosed := c.attachments[reporterCount].GetCloseReason(c.now) == wire.PathOpen, c.attachments[test.userCount-1].GetCloseReason(c.now) == wire.PathExcluded
		if isKept != test.isKept || isOtherClosed != test.isExcluded {
			t.Errorf("%+v: the witness's path is open: %t; an idle user's is closed: %t", test, isKept, isOtherClosed)
		}
	}
}

func TestLightUserDoesNotHideTheLossOfBursts(t *testing.T) {
	for userCount, lightPacketCount := range map[int]int32{9: 4, 100: 20} {
		c := newTestCell(4*wire.Mbit, userCount)
		c.runFor(10*time.Second, func() {
			c.reportOutcomes(0, relaystate.Outcomes{ConfirmedCount: lightPacketCount})
			for index := 1; index < 9; index++ {
				c.reportOutcomes(index, relaystate.Outcomes{ConfirmedCount: 1, LostCount: 8})
			}
		})
		if loss := c.relays[0].GetLossFraction(); loss < 0.5 {
			t.Errorf("with %d users, the pooled loss is %v, expected at least 0.5", userCount, loss)
		}
	}
}
