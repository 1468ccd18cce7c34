package directory

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestCrowdedCellDelaysOnlyArrivingUsersAndTellsItsGateway(t *testing.T) {
	f := newFleetFixture(1, 1)
	summary := &f.tables[0].Summary
	summary.Capacity, summary.UserCount, summary.ProtocolVersion = 100*wire.Mbit, 1000, wire.ProtocolVersion
	f.pushTables()
	getDelay := func(isArriving bool) time.Duration {
		return identitytest.RequireValue(f.lookUp(0, discovery.AssignmentRequest{ProtocolVersion: wire.ProtocolVersion, IsArriving: isArriving})).StartDelay
	}
	var delay time.Duration
	for range 1400 {
		if delay = getDelay(true); getDelay(false) != 0 {
			t.Fatal("a connected user got a start delay")
		}
	}
	if delay < 9*time.Second || delay > 10*time.Second {
		t.Errorf("the last of 1,400 users got a start delay of %v, expected 9 to 10 s at 140 users per second", delay)
	}
	if f.pushTables(); f.pushes[0].Cells[0].ArrivalDelay != delay-discovery.PushInterval {
		t.Errorf("the gateway received an arrival delay of %v, expected %v", f.pushes[0].Cells[0].ArrivalDelay, delay-discovery.PushInterval)
	}
	f.now = f.now.Add(delay)
	if f.pushTables(); f.pushes[0].Cells[0].ArrivalDelay != 0 || getDelay(true) != 0 {
		t.Error("the delay outlasted the queue")
	}
}

func TestOneCredentialCountsAsFewArrivals(t *testing.T) {
	network, users := identitytest.NewNetwork(1), new(userTable)
	user, _, _ := users.admit(discovery.BuildUserAuthorization(network.IssueCredential(7)), &network.Manifest)
	arrivalCount := 0
	for range 100 {
		if users.takeArrival(user) {
			arrivalCount++
		}
	}
	if arrivalCount < 2 || arrivalCount > 4 {
		t.Errorf("100 starts counted as %d arrivals, expected about %v", arrivalCount, userArrivalLimit.Burst)
	}
}
