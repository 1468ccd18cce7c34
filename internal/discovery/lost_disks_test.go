package discovery_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

func keepKeys(*operatorMachine) error { return nil }

var keyChanges = append([]func(*operatorMachine) error{keepKeys}, keyRotations...)

// expectConvergenceAcrossRestarts is expectConvergence before and after a restart of all nodes.
func (d *deployment) expectConvergenceAcrossRestarts(users ...wire.UserID) {
	d.t.Helper()
	d.expectConvergence(users...)
	for _, node := range d.listNodes() {
		d.startNode(node, nil)
	}
	d.expectConvergence(users...)
}

func TestDirectoryKeyFromAnOutdatedMachineErasesNoRevocation(t *testing.T) {
	for _, changeKeys := range keyChanges {
		for directoryCount := 1; directoryCount <= 3; directoryCount++ {
			d := startDeployment(t, directoryCount)
			d.createDailyMachine().publishRevocation(7)
			d.replicateManifests()
			requireSuccess(t, changeKeys(d.root))
			d.replaceDirectoryKey(d.directories[0])
			requireSuccess(t, d.root.publishManifest())
			d.expectConvergenceAcrossRestarts(7)
		}
	}
}

func TestLastCopyOfARevocationOutlastsAnOutdatedMajority(t *testing.T) {
	for _, changeKeys := range keyChanges {
		for _, holderIsGateway := range []bool{false, true} {
			d := startDeployment(t, 3)
			// An earlier `publish --force` must not extend to later rotations.
			requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.DiscardReplacedKeys(), d.root.publishManifest()))
			d.setReachable(d.directories[2], false)
			if d.createDailyMachine().publishRevocation(7); holderIsGateway {
				d.pollDirectories(d.gateway)
				d.reinstallNode(d.directories[0], d.root.readSigned())
			}
			d.startNode(d.directories[0], nil) // It restarts before its next poll.
			d.reinstallNode(d.directories[1], d.root.readSigned())
			d.setReachable(d.directories[2], true)
			requireSuccess(t, changeKeys(d.root))
			d.root.publishRevocation(8)
			d.expectConvergenceAcrossRestarts(7, 8)
		}
	}
}

func TestChangesThatReachOneDirectoryEachAddUp(t *testing.T) {
	d := startDeployment(t, 3)
	for index, node := range d.directories {
		machine := d.createDailyMachine()
		requireSuccess(t, errors.Join(machine.revokeUser(wire.UserID(index)), machine.denyPort(uint16(index))))
		d.startNode(node, machine.readSigned())
	}
	d.root.publishRevocation(7)
	if d.expectConvergenceAcrossRestarts(0, 1, 2, 7); len(d.gateway.readDisk().Policy.DeniedPorts) != 3 {
		t.Errorf("the denied ports are %v, expected those of all machines", d.gateway.readDisk().Policy.DeniedPorts)
	}
}

func TestRotationAtAMinorityBlocksNoLaterRevocationOrDenial(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		daily := d.createDailyMachine()
		requireSuccess(t, errors.Join(rotateKey(d.root), daily.denyPort(6667)))
		d.startNode(d.directories[0], d.root.readSigned())
		d.pollEntry(d.gateway, d.root.GetManifest().Directories[0])
		daily.publishRevocation(7)
		if d.expectConvergence(7); !d.gateway.readDisk().Policy.IsPortDenied(6667) {
			t.Error("the nodes lack the published denial")
		}
	}
}

func TestGatewayKeepsTheChangesOfSeveralRestores(t *testing.T) {
	for _, changeKeys := range keyChanges {
		d := startDeployment(t, 1)
		backup := d.root.copyMachine()
		requireSuccess(t, errors.Join(changeKeys(d.root), d.root.denyPort(25)))
		for user := range wire.UserID(3) {
			d.root.publishRevocation(user)
			d.replicateManifests()
			d.root = backup.copyMachine()
			d.reinstallDirectories()
		}
		if d.expectConvergenceAcrossRestarts(0, 1, 2); !d.gateway.readDisk().Policy.IsPortDenied(25) {
			t.Error("the published denial of port 25 is lost")
		}
	}
}

func TestHalfOfAnEarlierDirectoryListConfirmsNoGateway(t *testing.T) {
	d := startDeployment(t, 4)
	for index, node := range d.directories {
		d.setReachable(node, index < 2)
	}
	requireSuccess(t, d.root.RemoveDirectory(d.directories[3].Name))
	d.root.publishRevocation(7)
	for index, node := range d.directories {
		d.setReachable(node, index >= 2)
	}
	if d.pollDirectories(d.gateway); d.gateway.isConfirmed() {
		t.Error("the gateway is confirmed without the published revocation")
	}
}

// checkRestoredMajority restores the gateway and two of three directories from before a revocation.
func checkRestoredMajority(t *testing.T, reachesIntactDirectory bool) {
	d := startDeployment(t, 3)
	backup := d.root.readSigned()
	d.root.publishRevocation(7)
	d.replicateManifests()
	d.setReachable(d.directories[0], reachesIntactDirectory)
	for _, node := range d.listNodes()[1:] {
		d.reinstallNode(node, backup)
	}
	if d.pollDirectories(d.gateway); reachesIntactDirectory || d.gateway.isConfirmed() {
		expectRevoked(t, d.gateway.store.Get(), 7)
	}
}

func TestRestoredMajorityRegainsARevocationFromTheIntactDirectory(t *testing.T) {
	checkRestoredMajority(t, true)
}

func TestRestoredMajorityConfirmsNoGatewayThatLacksARevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-21", "lack user 7", func(t *testing.T) { checkRestoredMajority(t, false) })
}

func TestForcedRotationReachesNodesThatWereDown(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		d.createDailyMachine().publishRevocation(666)
		d.replicateManifests()
		d.setReachable(d.directories[2], false)
		requireSuccess(t, errors.Join(rotateKey(d.root), d.root.DiscardReplacedKeys(), d.root.publishManifest(), rotateKey(d.root)))
		d.root.publishRevocation(7)
		d.startNode(d.directories[2], nil)
		d.root.pullAndPublish()
		if d.expectConvergenceAcrossRestarts(7); identitytest.IsRevoked(d.gateway.readDisk(), 666) {
			t.Error("the nodes enforce the revocation that only the leaked key has signed")
		}
	}
}

func TestStartingGatewayThatALeakedKeyRemovedFetchesTheForcedRotation(t *testing.T) {
	d := startDeployment(t, 3)
	leaked := d.root.copyMachine()
	requireSuccess(t, errors.Join(leaked.AddGateway(d.createNode("other").Node), leaked.RemoveGateway("gateway"), leaked.publishManifest()))
	d.replicateManifests()
	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.DiscardReplacedKeys(), d.root.publishManifest()))
	d.startNode(d.gateway, nil)
	if d.fetchManifest(d.gateway.store).FindGatewayIndex(identity.GetPublicKey(d.gateway.key.Signing)) < 0 {
		t.Error("the fetched manifest does not list the gateway")
	}
	d.expectConvergence()
}

func TestSenderReceivesARotationFromDirectoriesThatHaveSeenNoPublication(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		requireSuccess(t, rotateKey(d.root))
		if d.reinstallDirectories(); d.startSender().Get().GetEpoch() == 0 {
			t.Error("the sender lacks the rotation")
		}
	}
}

func TestReplicatorFollowsTheReplacedKeyOfTheOnlyDirectory(t *testing.T) {
	d := startDeployment(t, 1)
	d.replaceDirectoryKey(d.directories[0])
	d.root.publishRevocation(7)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	d.gateway.store.Subscribe(func(manifest *identity.Manifest) {
		if identitytest.IsRevoked(manifest, 7) {
			cancel()
		}
	})
	d.gateway.replicator.Run(ctx) // No ManifestFetcher runs, because its next poll can be 45 s away.
	expectRevoked(t, d.gateway.store.Get(), 7)
}

func TestGatewayInAMinorityPartitionFollowsAShorterRetention(t *testing.T) {
	d := startDeployment(t, 3)
	for _, retention := range []time.Duration{2 * time.Hour, time.Hour, 0} {
		requireSuccess(t, errors.Join(d.root.setFlowLog(retention), d.root.publishManifest()))
		if d.pollEntry(d.gateway, d.root.GetManifest().Directories[0]); d.gateway.store.Get().FlowLogRetention != retention {
			t.Errorf("the gateway's retention is %v, expected %v", d.gateway.store.Get().FlowLogRetention, retention)
		}
	}
}

func TestReplacedRootKeyCannotPull(t *testing.T) {
	d := startDeployment(t, 1)
	replaced := d.root.copyMachine()
	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.publishManifest()))
	if replaced.pullRecords() == nil {
		t.Error("the replaced root key has read the policy")
	}
}
