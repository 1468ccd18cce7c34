package discovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

// downgradeDirectory makes node report only its version, as release eb34efd does. It no longer polls the others.
func (d *deployment) downgradeDirectory(node *testNode) {
	signed := node.readStored()
	d.setReachable(node, false)
	node.store = identitytest.RequireValue(identity.OpenManifestStore("", nil))
	requireSuccess(d.t, node.store.Update(signed))
	d.setReachable(node, true)
}

// checkMergeOfATiedRace expects a merge that the directories at legacyIndexes accept although they ignore Policy.Merged.
func checkMergeOfATiedRace(t *testing.T, legacyIndexes ...int) {
	d := startDeployment(t, 2)
	for _, index := range legacyIndexes {
		d.downgradeDirectory(d.directories[index])
	}
	for index, machine := range []*operatorMachine{d.root, d.createDailyMachine()} {
		requireSuccess(t, machine.denyPort(uint16(index)))
		d.uploadToDirectory(index, machine)
	}
	requireSuccess(t, d.root.pullManifest())
	for _, index := range legacyIndexes {
		if !d.root.GetManifest().Extends(d.directories[index].store.Get()) {
			t.Errorf("the merge's history lacks the version of directory %d", index)
		}
	}
}

func TestMergeContinuesTheSideOfALegacyDirectory(t *testing.T) {
	for index := range 2 {
		checkMergeOfATiedRace(t, index)
	}
}

func TestMergeEndsARaceBetweenLegacyDirectories(t *testing.T) {
	knownbug.ExpectFailure(t, "recheck-6", "the merge's history lacks", func(t *testing.T) { checkMergeOfATiedRace(t, 0, 1) })
}

// upgradeNode restarts node without published.json, which release eb34efd does not write.
func (d *deployment) upgradeNode(node *testNode) {
	requireSuccess(d.t, errors.Join(node.store.Flush(), os.Remove(filepath.Join(node.stateDirectory, "published.json"))))
	d.startNode(node, nil)
}

// overwriteManifest replaces the manifest.json of node with signed, and leaves its published.json unchanged.
func (d *deployment) overwriteManifest(node *testNode, signed []byte) {
	requireSuccess(d.t, errors.Join(node.store.Flush(), os.WriteFile(filepath.Join(node.stateDirectory, identity.ManifestFileName), signed, 0o600)))
}

// forceAtLegacyDirectories runs `publish --force` after a leak. The first legacyCount of three directories are downgraded.
func forceAtLegacyDirectories(t *testing.T, legacyCount int, isLastReachable bool) *deployment {
	d := startDeployment(t, 3)
	for _, node := range d.directories[:legacyCount] {
		d.downgradeDirectory(node)
	}
	d.createDailyMachine().publishRevocation(leakedKeyUser)
	d.pollDirectories(d.gateway)
	d.setReachable(d.directories[2], isLastReachable)
	d.pollDirectories(d.gateway)
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(true)))
	d.pollDirectories(d.gateway)
	return d
}

func TestForcedRotationReachesAGatewayThroughLegacyDirectories(t *testing.T) {
	for legacyCount := 1; legacyCount <= 3; legacyCount++ {
		for _, isLastReachable := range []bool{true, false} {
			t.Run(fmt.Sprintf("legacy=%d,reachable=%t", legacyCount, isLastReachable), func(t *testing.T) {
				checkGateway := func(t *testing.T) {
					d := forceAtLegacyDirectories(t, legacyCount, isLastReachable)
					d.expectNoLeakedRevocation(d.gateway)
				}
				if isLastReachable || legacyCount == 1 {
					checkGateway(t)
				} else {
					knownbug.ExpectFailure(t, "rotation-5", "leaked", checkGateway)
				}
			})
		}
	}
}

func TestRepeatedForceAtOneUpgradedDirectoryReachesAGateway(t *testing.T) {
	d := forceAtLegacyDirectories(t, 3, false)
	d.overwriteManifest(d.directories[0], d.root.readSigned())
	d.upgradeNode(d.directories[0])
	requireSuccess(t, d.root.publishManifest(true))
	d.pollDirectories(d.gateway)
	d.expectNoLeakedRevocation(d.gateway)
}

func checkUpgradeAfterForcedRotation(t *testing.T, repeatsForce bool) {
	d := startDeployment(t, 3)
	d.createDailyMachine().publishRevocation(leakedKeyUser)
	d.replicateManifests()
	d.setReachable(d.directories[2], false)
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(true)))
	for _, node := range d.listNodes() {
		d.upgradeNode(node)
	}
	if repeatsForce {
		d.replicateManifests()
		requireSuccess(t, d.root.publishManifest(true))
	}
	d.root.pullAndPublish()
	d.expectConvergence()
	d.expectNoLeakedRevocation(d.listNodes()...)
}

func TestUpgradeKeepsARotationThatWasForcedWhileADirectoryWasDown(t *testing.T) {
	knownbug.ExpectFailure(t, "epoch-2", "leaked", func(t *testing.T) { checkUpgradeAfterForcedRotation(t, false) })
}

func TestRepeatedForceAfterAnUpgradeDiscardsLeakedRevocations(t *testing.T) {
	checkUpgradeAfterForcedRotation(t, true)
}

func TestMissingPublishedFileForcesNoRotation(t *testing.T) {
	d := startDeployment(t, 1)
	d.createDailyMachine().publishRevocation(7)
	d.replicateManifests()
	requireSuccess(t, d.root.RotatePolicyKey())
	d.overwriteManifest(d.directories[0], d.root.readSigned())
	d.upgradeNode(d.directories[0])
	d.replicateManifests()
	expectRevoked(t, d.gateway.store.Get(), 7)
}

func TestRevocationPublishedDuringARollbackSurvivesAFork(t *testing.T) {
	d := startDeployment(t, 3)
	d.replicateManifests()
	daily := d.createDailyMachine()
	requireSuccess(t, errors.Join(daily.revokeUser(7), d.root.denyPort(6667)))
	for index, machine := range []*operatorMachine{d.root, d.root, daily, daily} {
		node := d.listNodes()[index]
		d.overwriteManifest(node, machine.readSigned())
		d.startNode(node, nil)
	}
	d.replicateManifests()
	expectRevoked(t, d.gateway.store.Get(), 7)
	d.root.pullAndPublish()
	d.expectConvergence(7)
}

func TestRotationAtALegacyMajorityErasesNoRevocation(t *testing.T) {
	d := startDeployment(t, 3)
	d.createDailyMachine().publishRevocation(7)
	d.replicateManifests()
	requireSuccess(t, d.root.RotatePolicyKey())
	for _, node := range d.directories[:2] {
		node.stateDirectory = t.TempDir()
		d.startNode(node, d.root.readSigned())
		d.downgradeDirectory(node)
	}
	for _, node := range d.listNodes()[2:] {
		d.pollDirectories(node)
		expectRevoked(t, node.store.Get(), 7)
	}
	d.upgradeNode(d.directories[0])
	for _, node := range d.listNodes()[2:] {
		d.pollDirectories(node)
		d.pollDirectories(node) // The first poll may use a connection from before the restart.
		expectRevoked(t, node.store.Get(), 7)
	}
}

// rollBackGatewayDuringAFork leaves the last copy of a revocation of user 7 on a gateway, whose store is then one without a node key, as in release eb34efd.
func rollBackGatewayDuringAFork(t *testing.T) *deployment {
	d := startDeployment(t, 1)
	d.createDailyMachine().publishRevocation(7)
	d.replicateManifests()
	requireSuccess(t, d.root.denyPort(6667))
	d.reinstallDirectories()
	d.replicateManifests()
	requireSuccess(t, errors.Join(d.gateway.store.Flush(), d.root.denyPort(6668), d.root.publishManifest(false)))
	d.gateway.store = identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(d.gateway.stateDirectory, identity.ManifestFileName), nil))
	requireSuccess(t, d.gateway.store.Update(d.root.readSigned()))
	return d
}

func TestGatewayKeepsARetainedRevocationDuringARollback(t *testing.T) {
	knownbug.ExpectFailure(t, "retain-3", "does not revoke user 7", func(t *testing.T) {
		expectRevoked(t, rollBackGatewayDuringAFork(t).gateway.store.Get(), 7)
	})
}

func TestGatewayRegainsARetainedRevocationAfterARollback(t *testing.T) {
	d := rollBackGatewayDuringAFork(t)
	d.startNode(d.gateway, nil)
	d.replicateManifests()
	expectRevoked(t, d.gateway.store.Get(), 7)
}
