package discovery_test

import (
	"errors"
	"slices"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

// The leaked key has the later stamp, as it also has if the clock of its machine is ahead.
func TestPullDoesNotRestoreAReplacedPolicyKey(t *testing.T) {
	for _, isForced := range []bool{true, false} {
		for pullingIndex := range 2 {
			d := startDeployment(t, 3)
			offline := d.root.copyMachine()
			requireSuccess(t, errors.Join(offline.RotatePolicyKey(), offline.RotatePolicyKey(), d.root.RotatePolicyKey(), d.root.publishManifest()))
			leaked := d.createDailyMachine()
			if isForced {
				requireSuccess(t, offline.DiscardReplacedKeys())
			}
			requireSuccess(t, offline.publishManifest())
			[]*operatorMachine{offline, d.root}[pullingIndex].pullAndPublish()
			if d.expectConvergence(); !d.gateway.readDisk().PolicyKey.Equal(offline.GetManifest().PolicyKey) || leaked.pullRecords() == nil {
				t.Errorf("after the pull of machine %d (forced: %t), the leaked key is current again", pullingIndex, isForced)
			}
		}
	}
}

// Both rotations have one epoch, so the pull gives the current key a second one.
func TestCheckpointKeepsTheChangesOfTheCurrentPolicyKey(t *testing.T) {
	d := startDeployment(t, 3)
	other := d.root.copyMachine()
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), other.RotatePolicyKey(), other.denyPort(25), d.root.publishManifest()))
	leaked := d.createDailyMachine()
	d.startNode(d.directories[0], other.readSigned())
	d.replicateManifests()
	requireSuccess(t, leaked.revokeUser(666))
	d.root.pullAndPublish()
	d.startNode(d.directories[1], leaked.readSigned())
	requireSuccess(t, other.denyPort(6667))
	other.publishRevocation(7)
	d.setReachable(d.directories[2], false)
	requireSuccess(t, errors.Join(d.root.DiscardReplacedKeys(), d.root.publishManifest()))
	d.reinstallNode(d.directories[2], d.root.readSigned())
	d.expectConvergenceAcrossRestarts(7)
	if m := d.gateway.readDisk(); !slices.Equal(m.Policy.DeniedPorts, []uint16{25, 6667}) || identitytest.IsRevoked(m, 666) {
		t.Errorf("the nodes deny %v and revoke %v, expected the changes of only the current key", m.Policy.DeniedPorts, m.Policy.Revocations)
	}
}

func TestCheckpointKeepsTheCancellationOfARuleOfTheCurrentPolicyKey(t *testing.T) {
	d := startDeployment(t, 1)
	other := d.root.copyMachine()
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), other.RotatePolicyKey(), other.denyPort(25)))
	denied := identitytest.RequireValue(other.GetRecords().Merge(d.root.readSigned(), 0)).GetManifest()
	// The key that loses the race signs the cancellation, which the checkpoint discards.
	var change identity.Change
	change.CancelRule(&denied.Policy, denied.Policy.ListRules()[0])
	canceled := identitytest.RequireValue(d.root.GetRecords().SignChange(change, operator.ListSigningKeys(d.root.stateDirectory)[0]))
	identitytest.RequireValue(other.Import(canceled.Encode()))
	requireSuccess(t, errors.Join(other.DiscardReplacedKeys(), other.publishManifest()))
	if d.expectConvergence(); d.gateway.readDisk().Policy.IsPortDenied(25) {
		t.Error("the checkpoint has restored a canceled denial")
	}
}
