package operator

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

// postdateInvitation returns a network in which alice has a postdated invitation, and a backup that has only her first one.
func postdateInvitation(t *testing.T) (network, backup *Network, invitation string) {
	network = createNetwork(t)
	network.inviteUser("alice", InviteOptions{})
	backup = openCopy(t, network.directory)
	requireSuccess(t, errors.Join(network.revokeNames("alice"), network.revokeNames("alice")))
	return network, backup, network.inviteUser("alice", InviteOptions{})
}

func TestRevocationCoversAPostdatedInvitationWheneverItIsPulled(t *testing.T) {
	for _, pullDelay := range []time.Duration{0, maxClockSkew, 100 * maxClockSkew} {
		synctest.Test(t, func(t *testing.T) {
			network, restored, invitation := postdateInvitation(t)
			time.Sleep(time.Hour)
			requireSuccess(t, restored.revokeNames("alice"))
			time.Sleep(pullDelay)
			requireSuccess(t, network.AddGateway(generateNode(t, "gateway", 2)))
			restored.importRecords(t, network)
			restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
		})
	}
}

func TestEarlierRevocationKeepsAPostdatedInvitationWheneverItIsPulled(t *testing.T) {
	for _, pullDelay := range []time.Duration{0, maxClockSkew - 30*time.Minute, 100 * maxClockSkew} {
		synctest.Test(t, func(t *testing.T) {
			unpublished, network, _ := postdateInvitation(t)
			time.Sleep(time.Hour)
			requireSuccess(t, errors.Join(network.revokeNames("alice"), network.revokeNames("alice")))
			current := network.inviteUser("alice", InviteOptions{})
			time.Sleep(pullDelay)
			unpublished.importRecords(t, network)
			unpublished.expectResults(t, time.Now(), nil, current)
		})
	}
}

func TestReissueBetweenARestoreAndAPullIsValid(t *testing.T) {
	knownbug.ExpectFailure(t, "restore-3", "returned the invitation is revoked", func(t *testing.T) {
		network, restored, _ := postdateInvitation(t)
		reissued := restored.inviteUser("alice", InviteOptions{Reissues: true})
		identitytest.RequireValue(restored.Import(network.set.Encode()))
		restored.expectResults(t, time.Now(), nil, reissued)
	})
}
