package discovery_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// leakedKeyUser is revoked only by a leaked key.
const leakedKeyUser wire.UserID = 1 << 20

var keyRotations = []func(*operatorMachine) error{(*operatorMachine).RotatePolicyKey, (*operatorMachine).rotateRoot}

func (d *deployment) expectNoLeakedRevocation(nodes ...*testNode) {
	d.t.Helper()
	for _, node := range nodes {
		if identitytest.IsRevoked(node.store.Get(), leakedKeyUser) {
			d.t.Fatalf("%s enforces the revocation that only the leaked key has signed: %s", node.Name, d.describeNodes())
		}
	}
}

func TestRotationFromAnOutdatedMachineAtAReplacedDirectoryErasesNoRevocation(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 1)
		d.createDailyMachine().publishRevocation(7)
		d.replicateManifests()
		requireSuccess(t, rotateKey(d.root))
		d.replaceDirectoryKey(d.directories[0])
		requireSuccess(t, d.root.publishManifest(false))
		for range 2 {
			d.startNode(d.gateway, nil)
			d.replicateManifests()
			expectRevoked(t, d.gateway.store.Get(), 7)
		}
		if warning := fmt.Sprint(d.gateway.store.GetForkError()); !strings.Contains(warning, "repeat any later change of the directories") {
			t.Fatalf("the gateway's warning is %q, expected the remedy for a file with older keys", warning)
		}
		requireSuccess(t, d.root.pullNamedFiles(d.gateway))
		requireSuccess(t, d.root.UpdateDirectory(d.directories[0].Node))
		d.root.pullAndPublish()
		d.expectConvergence(7)
	}
}

func TestDirectoryWithOlderKeysKeepsTheLastCopyOfARevocation(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		// An earlier `publish --force` must not extend to later rotations.
		requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(true)))
		d.replicateManifests()
		d.setReachable(d.directories[2], false)
		d.createDailyMachine().publishRevocation(7)
		d.setReachable(d.directories[2], true)
		d.directories[0].stateDirectory = t.TempDir()
		d.startNode(d.directories[0], d.root.readSigned())
		requireSuccess(t, errors.Join(rotateKey(d.root), d.root.publishManifest(false)))
		for range 2 {
			d.replicateManifests()
			for _, node := range []*testNode{d.directories[1], d.gateway} {
				expectRevoked(t, node.store.Get(), 7)
				d.startNode(node, nil)
			}
		}
		d.root.pullAndPublish()
		d.expectConvergence(7)
	}
}

func TestForcedRotationReachesNodesThatWereDown(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		d.createDailyMachine().publishRevocation(leakedKeyUser)
		d.replicateManifests()
		d.setReachable(d.directories[2], false)
		requireSuccess(t, errors.Join(rotateKey(d.root), d.root.publishManifest(true), rotateKey(d.root)))
		d.root.publishRevocation(7)
		for _, node := range d.listNodes() {
			d.startNode(node, nil)
		}
		d.root.pullAndPublish()
		d.expectConvergence(7)
		d.expectNoLeakedRevocation(d.listNodes()...)
	}
}

func TestPublishedRotationCanBeForcedLater(t *testing.T) {
	d := startDeployment(t, 1)
	d.createDailyMachine().publishRevocation(leakedKeyUser)
	d.replicateManifests()
	requireSuccess(t, d.root.RotatePolicyKey())
	d.replaceDirectoryKey(d.directories[0])
	requireSuccess(t, d.root.publishManifest(false))
	d.replicateManifests()
	expectRevoked(t, d.gateway.store.Get(), leakedKeyUser)
	requireSuccess(t, d.root.publishManifest(true))
	d.expectConvergence()
	d.expectNoLeakedRevocation(d.gateway)
}

func TestReplacedKeyRevokesNobodyThroughAnUploadOrAnUnauthenticatedServer(t *testing.T) {
	d := startDeployment(t, 1)
	leaked := d.createDailyMachine()
	requireSuccess(t, errors.Join(leaked.revokeUser(leakedKeyUser), d.root.RotatePolicyKey(), d.root.publishManifest(false)))
	d.replicateManifests()
	if d.uploadManifest(d.root.GetManifest().Directories[0], leaked.readSigned()) == nil || !errors.Is(d.gateway.store.Update(leaked.readSigned()), identity.ErrOutdatedManifest) {
		t.Error("a node accepted a policy of the replaced key")
	}
	d.expectNoLeakedRevocation(d.listNodes()...)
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

func TestDirectoryWithANewKeyRefusesARootRotationThatLacksARevocation(t *testing.T) {
	d := startDeployment(t, 1)
	node, stateDirectory := d.directories[0], d.directories[0].stateDirectory
	d.createDailyMachine().publishRevocation(7)
	requireSuccess(t, d.root.rotateRoot())
	d.replaceDirectoryKey(node)
	node.stateDirectory = stateDirectory
	if d.startNode(node, nil); !errors.Is(node.store.Update(d.root.readSigned()), identity.ErrConflict) {
		t.Error("the directory accepted the fork as its --manifest")
	}
}

func TestUnpublishedRootRotationKeepsTheFlowLogAndTheDenyList(t *testing.T) {
	d := startDeployment(t, 3)
	outdated := d.root.copyMachine()
	publishRetention := func(retention time.Duration) {
		requireSuccess(t, errors.Join(d.root.UpdateManifest(func(manifest *identity.Manifest) error {
			manifest.FlowLogRetention = retention
			return nil
		}), d.root.publishManifest(false)))
		if d.replicateManifests(); d.gateway.store.Get().FlowLogRetention != retention {
			t.Fatalf("the gateway's retention is %v, expected %v", d.gateway.store.Get().FlowLogRetention, retention)
		}
	}
	requireSuccess(t, d.root.denyPort(6667))
	publishRetention(3 * time.Hour)
	publishRetention(2 * time.Hour)
	requireSuccess(t, outdated.rotateRoot())
	d.directories[0].stateDirectory = t.TempDir()
	d.startNode(d.directories[0], outdated.readSigned())
	d.gateway.store.Subscribe(func(manifest *identity.Manifest) {
		if manifest.FlowLogRetention == 0 || !manifest.Policy.IsPortDenied(6667) {
			t.Errorf("the gateway has the retention %v and the denied ports %v", manifest.FlowLogRetention, manifest.Policy.DeniedPorts)
		}
	})
	d.replicateManifests()
	publishRetention(time.Hour)
}

func TestOutdatedAnswerEndsNoFork(t *testing.T) {
	d := startDeployment(t, 2)
	d.replicateManifests()
	entry := d.root.GetManifest().Directories[0]
	d.createDailyMachine().publishRevocation(7)
	d.pollEntry(d.gateway, entry)
	requireSuccess(t, d.root.rotateRoot())
	d.directories[0].stateDirectory = t.TempDir()
	d.startNode(d.directories[0], d.root.readSigned())
	d.pollEntry(d.gateway, entry)
	expectRevoked(t, d.gateway.store.Get(), 7)
}

func TestGatewayInAMinorityPartitionFollowsAShorterRetention(t *testing.T) {
	d := startDeployment(t, 3)
	for _, retention := range []time.Duration{2 * time.Hour, time.Hour, 0} {
		requireSuccess(t, errors.Join(d.root.UpdateManifest(func(manifest *identity.Manifest) error {
			manifest.FlowLogRetention = retention
			return nil
		}), d.root.publishManifest(false)))
		if retention == 2*time.Hour {
			d.replicateManifests()
		}
		if d.pollEntry(d.gateway, d.root.GetManifest().Directories[0]); d.gateway.store.Get().FlowLogRetention != retention {
			t.Errorf("the gateway's retention is %v, expected %v", d.gateway.store.Get().FlowLogRetention, retention)
		}
	}
}
