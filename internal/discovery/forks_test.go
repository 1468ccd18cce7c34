package discovery_test

import (
	"errors"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// uploadToDirectory is the part of a publication of machine that reaches the directory at index.
func (d *deployment) uploadToDirectory(index int, machine *operatorMachine) {
	d.t.Helper()
	requireSuccess(d.t, d.uploadManifest(machine.GetManifest().Directories[index], machine.readSigned()))
}

func TestDirectoryKeyFromAnOutdatedMachineErasesNoRevocation(t *testing.T) {
	for directoryCount := 1; directoryCount <= 3; directoryCount++ {
		d := startDeployment(t, directoryCount)
		d.createDailyMachine().publishRevocation(7)
		d.replicateManifests()
		d.replaceDirectoryKey(d.directories[0])
		for range 2 {
			d.replicateManifests()
			for _, node := range d.listNodes()[1:] {
				expectRevoked(t, node.store.Get(), 7)
				d.startNode(node, nil)
			}
		}
		if d.replicateManifests(); directoryCount == 1 {
			if d.gateway.store.GetForkError() == nil {
				t.Error("the gateway has the last copy of a revocation, and no warning")
			}
			requireSuccess(t, d.root.pullNamedFiles(d.gateway))
		}
		requireSuccess(t, errors.Join(d.root.pullManifest(), d.root.UpdateDirectory(d.directories[0].Node), d.root.publishManifest(false)))
		d.expectConvergence(7)
	}
}

func TestLoserOfARaceLeavesNoConflict(t *testing.T) {
	for _, restartsNodes := range []bool{false, true} {
		d := startDeployment(t, 3)
		d.replicateManifests()
		loser := d.createDailyMachine()
		requireSuccess(t, loser.revokeUser(8))
		d.uploadToDirectory(0, loser)
		if d.pollEntry(d.gateway, loser.GetManifest().Directories[0]); restartsNodes {
			d.startNode(d.directories[0], nil)
			d.startNode(d.gateway, nil)
		}
		d.root.publishRevocation(7)
		d.expectConvergence(7)
	}
}

func TestMajorityOfAnOutdatedAndAReplacedDirectoryErasesNoRevocation(t *testing.T) {
	d := startDeployment(t, 3)
	d.replicateManifests()
	d.setReachable(d.directories[2], false)
	d.createDailyMachine().publishRevocation(7)
	d.startNode(d.directories[1], nil) // It restarts before its next poll.
	d.setReachable(d.directories[2], true)
	d.replaceDirectoryKey(d.directories[0])
	requireSuccess(t, d.root.publishManifest(false))
	d.replicateManifests()
	expectRevoked(t, d.gateway.store.Get(), 7)
	d.root.pullAndPublish()
	d.expectConvergence(7)
}

func TestPullAndPublishEndAForkWithoutAMajority(t *testing.T) {
	for machineCount := 2; machineCount <= 3; machineCount++ {
		d := startDeployment(t, 3)
		for index := range machineCount {
			machine := d.createDailyMachine()
			requireSuccess(t, errors.Join(machine.revokeUser(wire.UserID(index)), machine.denyPort(uint16(index))))
			d.uploadToDirectory(index, machine)
		}
		d.setReachable(d.directories[2], machineCount == 3)
		d.root.pullAndPublish()
		d.setReachable(d.directories[2], true)
		d.expectConvergence(0, 1, wire.UserID(machineCount-1))
		if ports := d.root.GetManifest().Policy.DeniedPorts; len(ports) != machineCount {
			t.Errorf("the denied ports are %v, expected those of all %d machines", ports, machineCount)
		}
	}
}

func TestRotationAtAMinorityBlocksNoLaterRevocationOrDenial(t *testing.T) {
	for _, rotateKey := range []func(*operatorMachine) error{(*operatorMachine).RotatePolicyKey, (*operatorMachine).rotateRoot} {
		d := startDeployment(t, 3)
		daily := d.createDailyMachine()
		requireSuccess(t, rotateKey(d.root))
		d.uploadToDirectory(0, d.root)
		d.pollEntry(d.gateway, d.root.GetManifest().Directories[0])
		requireSuccess(t, daily.denyPort(6667))
		daily.publishRevocation(7)
		d.replicateManifests()
		for _, node := range d.listNodes() {
			if expectRevoked(t, node.store.Get(), 7); !node.store.Get().Policy.IsPortDenied(6667) {
				t.Errorf("%s lacks the published denial", node.Name)
			}
		}
		d.root.pullAndPublish()
		d.expectConvergence(7)
	}
}

func TestForcedRotationDiscardsTheChangesOfALeakedKeyForGood(t *testing.T) {
	d := startDeployment(t, 3)
	daily, leaked := d.createDailyMachine(), d.root.copyMachine()
	for _, name := range []string{"a", "b", "c"} {
		requireSuccess(t, leaked.AddDirectory(d.createNode(name).Node))
	}
	requireSuccess(t, leaked.revokeUser(666))
	d.uploadToDirectory(0, leaked)
	d.replicateManifests()
	requireSuccess(t, errors.Join(daily.pullManifest(), daily.revokeUser(7)))

	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.publishManifest(true)))
	d.expectConvergence()
	d.root.copyPolicyKey(daily)
	daily.pullAndPublish()
	requireSuccess(t, d.root.pullManifest())
	if d.expectConvergence(7); identitytest.IsRevoked(d.gateway.store.Get(), 666) {
		t.Error("the gateway enforces the revocation that only the leaked key has signed")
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

func TestPullFollowsReplacedDirectoryKeys(t *testing.T) {
	d := startDeployment(t, 3)
	outdated := d.createDailyMachine()
	for _, node := range d.directories {
		d.replaceDirectoryKey(node)
		requireSuccess(t, d.root.publishManifest(false))
		daily := outdated.copyMachine()
		if requireSuccess(t, daily.pullManifest()); daily.GetManifest().GetVersion() != d.root.GetManifest().GetVersion() {
			t.Errorf("pull gave %s, expected %s", describeManifest(daily.GetManifest()), describeManifest(d.root.GetManifest()))
		}
	}
}

func TestIssuingKeyCanPullButAReplacedRootKeyCannot(t *testing.T) {
	d := startDeployment(t, 1)
	replaced, issuer := d.root.copyMachine(), d.root.copyMachine(operator.RootKeyFileName, operator.PolicyKeyFileName)
	requireSuccess(t, errors.Join(d.root.AddIssuer("sign-up", identitytest.RequireValue(operator.LoadOrCreateIssuerKey(issuer.stateDirectory))), d.root.rotateRoot()))
	d.root.publishRevocation(7)
	requireSuccess(t, issuer.pullManifest())
	if expectRevoked(t, issuer.GetManifest(), 7); replaced.pullManifest() == nil {
		t.Error("the replaced root key has read the policy")
	}
}

func TestRemovedGatewayReceivesThePolicyOrKnowsThatItLacksIt(t *testing.T) {
	d := startDeployment(t, 1)
	requireSuccess(t, d.root.RemoveGateway(d.gateway.Name))
	for user := range wire.UserID(2) {
		d.root.publishRevocation(user)
		d.replicateManifests()
		if expectRevoked(t, d.gateway.store.Get(), user); d.gateway.replicator.IsPolicyWithheld() {
			t.Error("IsPolicyWithheld is true although the gateway has the policy")
		}
	}
	d.startNode(d.directories[0], nil) // The directory forgets the removed key.
	d.root.publishRevocation(2)
	if d.replicateManifests(); identitytest.IsRevoked(d.gateway.store.Get(), 2) || !d.gateway.replicator.IsPolicyWithheld() {
		t.Error("an unknown key has read the policy, or IsPolicyWithheld is false")
	}
}

// exceedHistory has the effect of more changes than a history holds.
func (m *operatorMachine) exceedHistory() error {
	return m.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.Policy.Serial += 1 << 15
		return nil
	})
}

func TestRevocationsDecideBeyondTheHistory(t *testing.T) {
	d := startDeployment(t, 1)
	outdated, node := d.root.copyMachine(), d.directories[0]
	backup := node.readStored()
	d.root.publishRevocation(7)
	if err := errors.Join(outdated.exceedHistory(), outdated.publishManifest(false)); !errors.Is(err, identity.ErrConflict) {
		t.Fatalf("a manifest without the published revocation returned %v, expected a conflict", err)
	}
	requireSuccess(t, errors.Join(d.root.denyPort(6667), d.root.exceedHistory()))
	d.root.pullAndPublish()
	if d.expectConvergence(7); !d.root.GetManifest().Policy.IsPortDenied(6667) {
		t.Error("pull discarded the unpublished denial")
	}
	node.stateDirectory = t.TempDir()
	d.startNode(node, backup)
	d.expectConvergence(7)
}

func TestReinstalledDirectoryWithAnUnpublishedManifestFollowsTheMajority(t *testing.T) {
	for _, restartsNode := range []bool{false, true} {
		d := startDeployment(t, 3)
		outdated := d.createDailyMachine()
		d.root.publishRevocation(7)
		requireSuccess(t, outdated.revokeUser(8))
		d.directories[0].stateDirectory = t.TempDir()
		if d.startNode(d.directories[0], outdated.readSigned()); restartsNode {
			d.startNode(d.directories[0], nil)
		}
		d.expectConvergence(7)
	}
}

func TestGatewayForgetsALostRaceWhileItsDirectoryIsDown(t *testing.T) {
	d := startDeployment(t, 3)
	loser := d.createDailyMachine()
	requireSuccess(t, loser.revokeUser(8))
	d.uploadToDirectory(0, loser)
	d.root.publishRevocation(7)
	d.pollDirectories(d.gateway)
	d.setReachable(d.directories[0], false)
	d.pollDirectories(d.gateway)
	if requireSuccess(t, d.gateway.store.GetForkError()); identitytest.IsRevoked(d.gateway.store.Get(), 8) {
		t.Error("the gateway enforces the revocation that lost the race")
	}
}

func TestGatewayKeepsAPublishedForkWhileItsLastDirectoryIsDown(t *testing.T) {
	for polledIndex := range 2 {
		d := startDeployment(t, 3)
		d.replicateManifests()
		d.setReachable(d.directories[2], false)
		d.createDailyMachine().publishRevocation(7)
		d.pollEntry(d.gateway, d.root.GetManifest().Directories[polledIndex])
		d.setReachable(d.directories[0], false)
		d.directories[1].stateDirectory = t.TempDir()
		d.startNode(d.directories[1], d.root.readSigned())
		d.setReachable(d.directories[2], true)
		d.root.publishRevocation(8)
		for range 2 {
			d.pollDirectories(d.gateway)
		}
		expectRevoked(t, d.gateway.store.Get(), 7, 8)
	}
}

func TestDirectoryThatStopsRightAfterAPublicationKeepsItsRevocation(t *testing.T) {
	d := startDeployment(t, 3)
	d.replicateManifests()
	d.setReachable(d.directories[2], false)
	d.createDailyMachine().publishRevocation(7)
	d.startNode(d.directories[0], nil)
	d.directories[1].stateDirectory = t.TempDir()
	d.startNode(d.directories[1], d.root.readSigned())
	d.setReachable(d.directories[2], true)
	d.root.publishRevocation(8)
	d.replicateManifests()
	d.root.pullAndPublish()
	d.expectConvergence(7, 8)
}
