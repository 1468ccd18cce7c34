package discovery_test

import (
	"errors"
	"fmt"
	"testing"

	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

func TestMergeThatLosesARaceErasesNoRetainedRevocation(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart=%t", restartsGateway), func(t *testing.T) {
			d := startDeployment(t, 3)
			daily := d.createDailyMachine()
			daily.publishRevocation(7)
			d.replicateManifests()
			requireSuccess(t, d.root.denyPort(6667))
			for _, node := range d.directories {
				node.stateDirectory = t.TempDir()
				d.startNode(node, d.root.readSigned())
			}
			d.replicateManifests()
			requireSuccess(t, daily.pullManifest())
			d.uploadToDirectory(0, daily)
			if d.pollEntry(d.gateway, daily.GetManifest().Directories[0]); d.gateway.store.Get().GetVersion() != daily.GetManifest().GetVersion() {
				t.Fatalf("the gateway has not accepted the merge: %s", d.describeNodes())
			}
			if restartsGateway {
				d.startNode(d.gateway, nil)
			}
			requireSuccess(t, errors.Join(d.root.denyPort(6668), d.root.publishManifest(false)))
			d.replicateManifests()
			if expectRevoked(t, d.gateway.store.Get(), 7); d.gateway.store.GetForkError() == nil {
				t.Error("the gateway has the last copy of a revocation, and no warning")
			}
			identitytest.RequireValue(d.root.Import(d.gateway.readStored()))
			d.root.pullAndPublish()
			d.expectConvergence(7)
		})
	}
}

func TestUnforcedRotationAtOnlyLegacyDirectoriesErasesNoRevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-11", "does not revoke user 7", func(t *testing.T) {
		d := startDeployment(t, 1)
		d.createDailyMachine().publishRevocation(7)
		if d.replicateManifests(); !identitytest.IsRevoked(d.gateway.store.Get(), 7) {
			t.Fatal("the gateway has not received the revocation")
		}
		requireSuccess(t, d.root.RotatePolicyKey())
		d.directories[0].stateDirectory = t.TempDir()
		d.startNode(d.directories[0], d.root.readSigned())
		d.downgradeDirectory(d.directories[0])
		for range 3 {
			d.pollDirectories(d.gateway)
		}
		expectRevoked(t, d.gateway.store.Get(), 7)
	})
}

func TestRevocationStoredBeforeARollbackAndPublishedDuringItSurvivesAFork(t *testing.T) {
	knownbug.ExpectFailure(t, "rotation-3", "does not revoke user 7", func(t *testing.T) {
		d := startDeployment(t, 3)
		d.replicateManifests()
		daily := d.createDailyMachine()
		requireSuccess(t, errors.Join(daily.revokeUser(7), d.root.denyPort(6667)))
		d.uploadToDirectory(2, daily)
		if d.pollEntry(d.gateway, daily.GetManifest().Directories[2]); !identitytest.IsRevoked(d.gateway.store.Get(), 7) {
			t.Fatal("the gateway has not received the revocation")
		}
		// Under release eb34efd, a publication at directories 1 and 2 changes only the manifest.json of directory 1, which is then restored.
		for _, node := range d.directories[:2] {
			d.overwriteManifest(node, d.root.readSigned())
		}
		for _, node := range d.listNodes() {
			d.startNode(node, nil)
		}
		d.replicateManifests()
		expectRevoked(t, d.gateway.store.Get(), 7)
	})
}
