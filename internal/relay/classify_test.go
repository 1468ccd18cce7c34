package relay_test

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

func TestUnansweredChecksOfAListedEndpointAreNotRepeated(t *testing.T) {
	const checkCount, maxRequestsPerCheck = 4, 5
	f, requestCount := newFixture(t, relay.Config{}, link.Config{}), 0
	f.RunFor(time.Second)
	f.Filter = func(_, _ netip.AddrPort, datagram []byte) bool {
		isRequest := wire.Type(datagram[0]) == relaywire.TypeObservationRequest
		if isRequest {
			requestCount++
		}
		return !isRequest
	}
	if f.RunFor(checkCount * 15 * time.Second); requestCount < checkCount || requestCount > checkCount*maxRequestsPerCheck {
		t.Errorf("%d requests in %d checks, expected 1 to %d per check", requestCount, checkCount, maxRequestsPerCheck)
	}
	if reachability := f.getStatus().Reachability; reachability != wire.ReachabilityPublic {
		t.Errorf("reachability = %v, expected public", reachability)
	}
}
