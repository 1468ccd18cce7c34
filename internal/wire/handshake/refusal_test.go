package handshake_test

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

func refuseWith(reason wire.Reason) func(wire.UserID) handshake.Refusal {
	return func(wire.UserID) handshake.Refusal { return handshake.Refusal{Reason: reason} }
}

func TestRefusalCarriesBoundedRetryTime(t *testing.T) {
	network := identitytest.NewNetwork(1)
	for retryAfter, expected := range map[time.Duration]time.Duration{0: 0, 1500 * time.Millisecond: 1500 * time.Millisecond, time.Hour: 2 * time.Minute} {
		initiator := startHandshake(network, network.IssueCredential(7))
		checkUser := func(wire.UserID) handshake.Refusal {
			return handshake.Refusal{Reason: wire.ReasonOverloaded, RetryAfter: retryAfter}
		}
		acceptance := identitytest.RequireValue(handshake.Respond(time.Time{}, network.Gateways[0].Exchange, &network.Manifest, initiator.GetRequest(), 1, checkUser, [32]byte{}))
		if outcome := identitytest.RequireValue(initiator.Finish(acceptance.Response)); outcome.Reason != wire.ReasonOverloaded || outcome.RetryAfter != expected {
			t.Errorf("outcome = %v after %v, expected overloaded after %v", outcome.Reason, outcome.RetryAfter, expected)
		}
	}
}

func TestUnauthorizedUserIsNotCounted(t *testing.T) {
	network := identitytest.NewNetwork(1)
	network.Manifest.RevokedUsers = []wire.UserID{9}
	checkUser := func(user wire.UserID) handshake.Refusal {
		t.Errorf("checkUser was called for the revoked user %d", user)
		return handshake.Refusal{}
	}
	request := startHandshake(network, network.IssueCredential(9)).GetRequest()
	identitytest.RequireValue(handshake.Respond(time.Time{}, network.Gateways[0].Exchange, &network.Manifest, request, 1, checkUser, [32]byte{}))
}
