package discovery_test

import (
	"errors"
	"path/filepath"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/testing/knownbug"
)

// checkRestoredMajority restores the gateway and two of three directories from before a revocation.
func checkRestoredMajority(t *testing.T, reachesIntactDirectory bool) {
	d := startDeployment(t, 3)
	backup := d.root.readSigned()
	d.root.publishRevocation(7)
	d.replicateManifests()
	d.setReachable(d.directories[0], reachesIntactDirectory)
	for _, node := range d.listNodes()[1:] {
		node.stateDirectory = t.TempDir()
		d.startNode(node, backup)
	}
	if d.pollDirectories(d.gateway); reachesIntactDirectory || d.gateway.isConfirmed() {
		expectRevoked(t, d.gateway.store.Get(), 7)
	}
}

func TestRestoredMajorityRegainsARevocationFromTheIntactDirectory(t *testing.T) {
	checkRestoredMajority(t, true)
}

func TestRestoredMajorityConfirmsNoGatewayThatLacksARevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "known-5", "does not revoke user 7", func(t *testing.T) { checkRestoredMajority(t, false) })
}

func TestDirectoryRestoredDuringARaceLosesNoPublishedDenial(t *testing.T) {
	knownbug.AllowFailure(t, "known-5", "the published denial of port 3 is lost", func(t *testing.T) { runRandomOperations(t, 10036) })
}

// restoreOnlyDirectory publishes a rotation, a revocation of user 7 and a denial of port 25. It then restores the root machine from a backup
// that has an unpublished revocation of user 8, and installs the only directory from that. It returns the root machine that was lost.
func restoreOnlyDirectory(t *testing.T, rotateKey func(*operatorMachine) error) (d *deployment, lost *operatorMachine) {
	d = startDeployment(t, 1)
	restored := d.root.copyMachine()
	requireSuccess(t, errors.Join(restored.revokeUser(8), rotateKey(d.root), d.root.denyPort(25)))
	d.root.publishRevocation(7)
	d.replicateManifests()
	lost, d.root = d.root, restored
	d.reinstallDirectories()
	d.replicateManifests()
	return d, lost
}

func TestWarningNamesTheLastCopyOfAPublishedRotation(t *testing.T) {
	for index, rotateKey := range keyRotations {
		for _, isRestarted := range []bool{false, true} {
			d, lost := restoreOnlyDirectory(t, rotateKey)
			if isRestarted {
				d.startNode(d.gateway, nil)
				d.replicateManifests()
			}
			// The backup lacks the rotated key, so the first attempt fails and asks for another rotation.
			_ = d.root.pullNamedFiles(d.gateway)
			if index == 0 {
				requireSuccess(t, d.root.RotatePolicyKey())
			} else {
				_, err := d.root.RotateRoot(filepath.Join(lost.stateDirectory, operator.SuccessorKeyFileName))
				requireSuccess(t, err)
			}
			requireSuccess(t, d.root.pullNamedFiles(d.gateway))
			d.root.pullAndPublish()
			d.startNode(d.gateway, nil)
			d.expectConvergence(7, 8)
		}
	}
}

func TestRestoreOfTheOnlyDirectoryAndTheOperatorLosesNoPublishedDenial(t *testing.T) {
	knownbug.ExpectFailure(t, "runbook-9", "the published denial of port 25 is lost", func(t *testing.T) {
		d, _ := restoreOnlyDirectory(t, func(*operatorMachine) error { return nil })
		requireSuccess(t, d.root.pullNamedFiles(d.gateway))
		d.root.pullAndPublish()
		if d.expectConvergence(7, 8); !d.gateway.store.Get().Policy.IsPortDenied(25) {
			t.Error("the published denial of port 25 is lost")
		}
	})
}
