package gateway

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

func TestFullCellAdmitsOnlyItsOwnUsers(t *testing.T) {
	table, now := userTable{users: map[wire.UserID]*user{}}, machine.Time(time.Hour)
	if delay := table.admitUser(now, 1, 0); delay != 0 {
		t.Fatalf("an empty cell returned a retry time of %v", delay)
	}
	table.arrivals.Update(now, 100*wire.Mbit, 4000, 1)
	for range 100_000 {
		if delay := table.admitUser(now, 2, 0); delay < time.Second || delay > placement.MaxArrivalDelay {
			t.Fatalf("a new user's retry time is %v, expected %v to %v", delay, time.Second, placement.MaxArrivalDelay)
		}
	}
	if table.admitUser(now.Add(flowTimeout-1), 1, 0) != 0 || table.admitUser(now.Add(flowTimeout), 1, 0) == 0 {
		t.Error("an admission did not last for exactly flowTimeout")
	}
}
