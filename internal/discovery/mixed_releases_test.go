package discovery_test

import (
	"errors"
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

func TestForcedRotationReachesAGatewayThroughLegacyDirectories(t *testing.T) {
	for legacyCount := 1; legacyCount <= 3; legacyCount++ {
		d := startDeployment(t, 3)
		for _, node := range d.directories[:legacyCount] {
			d.downgradeDirectory(node)
		}
		d.createDailyMachine().publishRevocation(leakedKeyUser)
		d.pollDirectories(d.gateway)
		requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(true)))
		d.pollDirectories(d.gateway)
		d.expectNoLeakedRevocation(d.gateway)
	}
}

func TestUpgradeKeepsARotationThatWasForcedWhileADirectoryWasDown(t *testing.T) {
	d := startDeployment(t, 3)
	d.createDailyMachine().publishRevocation(leakedKeyUser)
	d.replicateManifests()
	d.setReachable(d.directories[2], false)
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(true)))
	for _, node := range d.listNodes() {
		requireSuccess(t, errors.Join(node.store.Flush(), os.Remove(filepath.Join(node.stateDirectory, "published.json"))))
		d.startNode(node, nil)
	}
	d.root.pullAndPublish()
	d.expectConvergence()
	d.expectNoLeakedRevocation(d.listNodes()...)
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
}
