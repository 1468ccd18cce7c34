package discovery_test

import (
	"errors"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

// fetchFromDirectory lets a sender with the root machine's network string fetch the manifest from one directory.
func (d *deployment) fetchFromDirectory(index int) (*identity.ManifestStore, error) {
	store := identitytest.RequireValue(identity.OpenManifestStore("", d.root.GetManifest().GetNetwork().RootKey))
	return store, discovery.ManifestFetcher{Store: store, Bootstrap: d.root.GetManifest().Directories[index:][:1]}.Fetch(d.t.Context())
}

func TestGatewayIgnoresAnUnpublishedRootRotationOfAnOutdatedMachine(t *testing.T) {
	d := startDeployment(t, 3)
	outdated := d.root.copyMachine()
	_, certificate := d.root.addIssuer()
	requireSuccess(t, errors.Join(d.root.publishManifest(false), outdated.rotateRoot()))
	d.replicateManifests()
	d.directories[0].stateDirectory = t.TempDir()
	d.startNode(d.directories[0], outdated.readSigned())
	d.replicateManifests()
	d.expectCertificateResult(certificate, nil)

	for _, node := range d.directories[1:] {
		d.setReachable(node, false)
	}
	fetcher := discovery.ManifestFetcher{Store: d.gateway.store, OperatorKey: d.gateway.key.Signing, HasReplicator: true, Bootstrap: d.root.GetManifest().Directories}
	if fetcher.Fetch(t.Context()) == nil {
		t.Error("the gateway's fetcher accepted the rotation")
	}
	d.expectCertificateResult(certificate, nil)
}

func TestGatewayFollowsAPublishedRootRotationPastTheDirectoriesOfALeakedKey(t *testing.T) {
	d := startDeployment(t, 1)
	d.replicateManifests()
	// Only the gateway receives the leaked key's list, whose majority never holds the rotation.
	leaked := d.root.copyMachine()
	requireSuccess(t, errors.Join(leaked.AddDirectory(d.createNode("first").Node), leaked.AddDirectory(d.createNode("second").Node)))
	requireSuccess(t, errors.Join(d.gateway.store.Update(leaked.readSigned()), d.root.rotateRoot(), d.root.publishManifest(false)))
	d.expectConvergence()
}

// loseRootRotation lets a root rotation of a lost machine reach the first of three directories and the gateway, and then lose a race.
func loseRootRotation(t *testing.T) *deployment {
	d := startDeployment(t, 3)
	d.replicateManifests()
	lost := d.root.copyMachine()
	requireSuccess(t, lost.rotateRoot())
	d.uploadToDirectory(0, lost)
	d.pollEntry(d.gateway, lost.GetManifest().Directories[0])
	d.root.publishRevocation(7)
	d.replicateManifests()
	return d
}

func TestRepeatedRootRotationEndsTheForkOfALostOne(t *testing.T) {
	d := loseRootRotation(t)
	requireSuccess(t, d.root.rotateRoot())
	d.root.pullAndPublish()
	d.startNode(d.gateway, nil)
	d.expectConvergence(7)
}

func TestMajorityReplacesNoPublishedRootChain(t *testing.T) {
	d := startDeployment(t, 1)
	leaked := d.root.copyMachine()
	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.publishManifest(false), leaked.rotateRoot(), leaked.rotateRoot()))
	d.replicateManifests()
	version := leaked.GetManifest().GetVersion()
	for _, node := range d.listNodes() {
		if node.store.Overrule(leaked.readSigned(), version, version.Epoch) == nil {
			t.Errorf("%s accepted another successor of the published root key", node.Name)
		}
	}
}

func TestSenderReceivesNoUnpublishedRootChain(t *testing.T) {
	knownbug.ExpectFailure(t, "runbook-7", "the sender received the unpublished root chain", func(t *testing.T) {
		if store, err := loseRootRotation(t).fetchFromDirectory(0); err == nil && store.Get().RootChain.Len() > 1 {
			t.Fatal("the sender received the unpublished root chain")
		}
	})
}

func TestSenderReceivesNoUnpublishedRotationOfAnOutdatedMachine(t *testing.T) {
	knownbug.ExpectFailure(t, "runbook-7", "a sender received the unpublished manifest", func(t *testing.T) {
		if _, err := installUnpublishedGatewayRemoval(t).fetchFromDirectory(0); err == nil {
			t.Error("a sender received the unpublished manifest")
		}
	})
}

func TestGatewayInstalledFromALostRootRotationFollowsTheRepeatedOne(t *testing.T) {
	knownbug.ExpectFailure(t, "chain-4", "the nodes have not converged", func(t *testing.T) {
		d := loseRootRotation(t)
		d.gateway.stateDirectory = t.TempDir()
		d.startNode(d.gateway, d.directories[0].readStored())
		requireSuccess(t, d.root.rotateRoot())
		d.root.pullAndPublish()
		d.expectConvergence(7)
	})
}

func TestSenderReceivesTheRootChainOfReinstalledDirectories(t *testing.T) {
	for _, directoryCount := range []int{1, 3} {
		d := startDeployment(t, directoryCount)
		requireSuccess(t, d.root.rotateRoot())
		d.reinstallDirectories()
		d.replicateManifests()
		if _, err := d.fetchFromDirectory(0); err != nil {
			t.Errorf("all of %d directories hold the root chain, but the download returned %v", directoryCount, err)
		}
	}
}

// installUnpublishedGatewayRemoval starts the first of three directories with the key rotation of a machine that lacks the gateway.
func installUnpublishedGatewayRemoval(t *testing.T) *deployment {
	d := startDeployment(t, 3)
	outdated := d.root.copyMachine()
	d.gateway = d.createNode("added")
	requireSuccess(t, errors.Join(d.root.AddGateway(d.gateway.Node), d.root.publishManifest(false), outdated.RotatePolicyKey()))
	d.startNode(d.gateway, d.root.readSigned())
	d.directories[0].stateDirectory = t.TempDir()
	d.startNode(d.directories[0], outdated.readSigned())
	d.replicateManifests()
	return d
}

func TestGatewayTakesItsRemovalOnlyFromAPublishedManifest(t *testing.T) {
	d := installUnpublishedGatewayRemoval(t)
	isListed := func() bool {
		return d.gateway.store.Get().FindGatewayIndex(identity.GetPublicKey(d.gateway.key.Signing)) >= 0
	}
	if !isListed() {
		t.Fatal("the gateway accepted an unpublished manifest that lacks it")
	}
	// After their restart, the directories withhold the policy from a removed gateway.
	requireSuccess(t, errors.Join(d.root.RemoveGateway("added"), d.root.publishManifest(false)))
	d.startNode(d.directories[1], nil)
	if d.pollEntry(d.gateway, d.root.GetManifest().Directories[1]); isListed() {
		t.Error("the gateway ignores its published removal")
	}
}

func TestStartingGatewayThatALeakedKeyRemovedFetchesTheForcedRotation(t *testing.T) {
	d := startDeployment(t, 3)
	leaked := d.root.copyMachine()
	requireSuccess(t, errors.Join(leaked.AddGateway(d.createNode("other").Node), leaked.RemoveGateway("gateway"), leaked.publishManifest(false)))
	d.replicateManifests()
	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.publishManifest(true)))
	d.startNode(d.gateway, nil)
	requireSuccess(t, discovery.ManifestFetcher{Store: d.gateway.store, OperatorKey: d.gateway.key.Signing}.Fetch(t.Context()))
	if d.gateway.store.Get().FindGatewayIndex(identity.GetPublicKey(d.gateway.key.Signing)) < 0 {
		t.Error("the fetched manifest does not list the gateway")
	}
	d.expectConvergence()
}

func TestDirectoryServesARotationWhosePublicationItHasNotSeen(t *testing.T) {
	for _, rotateKey := range keyRotations {
		d := startDeployment(t, 3)
		d.replicateManifests()
		d.setReachable(d.directories[0], false)
		requireSuccess(t, errors.Join(rotateKey(d.root), d.root.publishManifest(false)))
		d.setReachable(d.directories[0], true)
		d.uploadToDirectory(0, d.root)
		if _, err := d.fetchFromDirectory(0); err != nil {
			t.Errorf("the download returned %v", err)
		}
	}
}
