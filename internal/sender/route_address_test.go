package sender

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

func TestRouteOfAnAddressEndsWhenAnotherNameGetsItAfterTheTTL(t *testing.T) {
	s, address := &Sender{routes: NewRouteTable([]Route{{"routed.test", "us"}})}, netip.MustParseAddr("192.0.2.1")
	for _, step := range []struct {
		time           time.Duration
		name, expected string
	}{{0, "routed.test.", "us"}, {4 * time.Minute, "other.test.", "us"}, {6 * time.Minute, "other.test.", ""}, {7 * time.Minute, "routed.test.", "us"}} {
		s.RecordAddress(machine.Time(step.time), step.name, address, 5*time.Minute)
		if region := s.FindRegion(address.String()); region != step.expected {
			t.Errorf("%+v: the region is %q", step, region)
		}
	}
}

func TestRoutesWithoutACommaAreRejected(t *testing.T) {
	for _, text := range []string{"a.test=us b.test=us", "a.test=us\nb.test=us", "a.test=us;b.test=us"} {
		if route, err := ParseRoute(text); err == nil {
			t.Errorf("%q gave the route %+v, expected an error", text, route)
		}
	}
}
