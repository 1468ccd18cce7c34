package systemtest

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
)

// refusingDirectory answers every lookup with refusal, unless that is nil.
type refusingDirectory struct {
	discovery.Directory
	refusal *discovery.StatusError
}

func (d *refusingDirectory) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	d.Directory.Lookup(request, func(now machine.Time, response discovery.LookupResponse, err error) {
		if d.refusal != nil {
			response, err = discovery.LookupResponse{RetryAfter: d.refusal.RetryAfter}, d.refusal
		}
		done(now, response, err)
	})
}

func (u *userNode) restartBehindRefusals(refusal *discovery.StatusError, entryRelays discovery.EntryRelays) *refusingDirectory {
	directory := &refusingDirectory{refusal: refusal}
	u.configureSender = func(config *sender.Config) {
		directory.Directory, config.Directory, config.EntryRelays = config.Directory, directory, entryRelays
	}
	u.restartSender()
	return directory
}

func TestOverloadedDirectoriesRefuseNewUsersAtOnce(t *testing.T) {
	t.Parallel()
	authenticRefusal := &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the directory is overloaded", RetryAfter: 5 * time.Second}
	for gatewayCount := 1; gatewayCount <= 2; gatewayCount++ {
		t.Run(fmt.Sprint("gateways=", gatewayCount), func(t *testing.T) {
			cluster{gatewayCount: gatewayCount}.runTest(t, func(n *network, user *userNode) {
				for _, refusal := range []*discovery.StatusError{discovery.ErrHandshakeRefused, authenticRefusal} {
					directory := user.restartBehindRefusals(refusal, nil)
					for range 15 {
						user.openFlow(planDownload(100)).expectEnd(time.Second, wire.ReasonOverloaded)
						n.world.RunFor(time.Second)
					}
					directory.refusal = nil
					n.waitUntil(30*time.Second, "a session", user.isConnected)
					user.openFlow(planDownload(100)).expectSuccess(maxStall)
				}

				// A forged refusal must not fail the opens of a user who has entry relays.
				user.restartBehindRefusals(discovery.ErrHandshakeRefused, user.sender.GetEntryRelays())
				user.openFlow(planDownload(100)).expectSuccess(maxStall)
			})
		})
	}
}
