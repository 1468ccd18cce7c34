package discovery_test

import (
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestOutdatedMachinesPublishRevocationsWithoutAPull(t *testing.T) {
	d := startDeployment(t, 3)
	daily := d.createDailyMachine()
	d.root.publishRevocation(7)
	requireSuccess(t, d.root.AddGateway(d.createNode("added").Node))
	requireSuccess(t, d.root.publishManifest())
	daily.publishRevocation(8)
	d.expectConvergence(7, 8)
}

func TestOutdatedMachinePublishesToTheNewerDirectoryList(t *testing.T) {
	d := startDeployment(t, 1)
	daily := d.createDailyMachine()
	for range 2 {
		d.startNode(d.addDirectory(), d.root.readSigned())
		requireSuccess(t, d.root.publishManifest())
	}
	d.setReachable(d.directories[1], false)
	d.setReachable(d.directories[2], false)
	if requireSuccess(t, daily.revokeUser(7)); daily.publishManifest() == nil {
		t.Error("one of three directories sufficed, because the machine lists only that one")
	}
}

func TestRestoreOfTheOperatorAndAllDirectoriesLosesNoPublishedChange(t *testing.T) {
	for _, directoryCount := range []int{1, 3} {
		d := startDeployment(t, directoryCount)
		backup := d.root.copyMachine()
		requireSuccess(t, d.root.denyPort(6667))
		d.root.publishRevocation(7)
		d.replicateManifests()
		d.root = backup
		d.reinstallDirectories()
		requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.denyPort(25)))
		d.root.publishRevocation(8)
		if d.expectConvergence(7, 8); len(d.gateway.store.Get().Policy.DeniedPorts) != 2 {
			t.Errorf("the denied ports are %v, expected 25 and 6667", d.gateway.store.Get().Policy.DeniedPorts)
		}
	}
}

func TestReplacedKeysAddNoRecord(t *testing.T) {
	for _, rotate := range []func(*operatorMachine) error{(*operatorMachine).rotateRoot, (*operatorMachine).RotatePolicyKey} {
		d := startDeployment(t, 3)
		leaked, honest := d.createDailyMachine(), d.createDailyMachine()
		requireSuccess(t, errors.Join(rotate(d.root), d.root.publishManifest(), leaked.revokeUser(7), honest.revokeUser(8)))
		if err := leaked.publishManifest(); err == nil || !strings.Contains(err.Error(), "replaced key") {
			t.Errorf("the replaced key's publication returned %v", err)
		}
		if leaked.pullRecords() == nil {
			t.Error("the replaced key has read the records")
		}
		d.root.copyPolicyKey(honest)
		requireSuccess(t, honest.publishManifest())
		if d.expectConvergence(8); identitytest.IsRevoked(d.gateway.store.Get(), 7) {
			t.Error("the replaced key has revoked user 7")
		}
	}
}

func TestForcedRotationDiscardsTheChangesOfALeakedKeyForGood(t *testing.T) {
	for _, isForcedLater := range []bool{false, true} {
		d := startDeployment(t, 3)
		requireSuccess(t, d.root.denyPort(6667))
		d.root.publishRevocation(7)
		leaked := d.root.copyMachine(operator.SuccessorKeyFileName)
		requireSuccess(t, leaked.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{6667}}, true))
		leaked.publishRevocation(8)
		if !isForcedLater {
			requireSuccess(t, errors.Join(leaked.RotatePolicyKey(), leaked.DiscardReplacedKeys(), leaked.UpdateManifest(func(manifest *identity.Manifest) error {
				manifest.Serial = math.MaxUint32
				return nil
			}), leaked.publishManifest()))
		}
		d.replicateManifests()
		d.setReachable(d.directories[2], false)
		if requireSuccess(t, d.root.rotateRoot()); (d.root.publishManifest() == nil) != isForcedLater {
			t.Errorf("the unforced publication did not succeed exactly if the leaked key left the manifest unchanged (%t)", isForcedLater)
		}
		requireSuccess(t, errors.Join(d.root.DiscardReplacedKeys(), d.root.publishManifest()))
		d.startNode(d.directories[2], nil)
		d.startNode(d.directories[0], leaked.readSigned())
		if d.expectConvergence(7); identitytest.IsRevoked(d.gateway.readDisk(), 8) || !d.gateway.readDisk().Policy.IsPortDenied(6667) {
			t.Error("a change of the leaked key is in force")
		}
		d.root.publishRevocation(9)
	}
}

func TestPublicationFailsIfACheckpointDiscardsItsRecords(t *testing.T) {
	d := startDeployment(t, 3)
	daily := d.createDailyMachine()
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.DiscardReplacedKeys(), d.root.publishManifest(), daily.revokeUser(7)))
	if err := daily.publishManifest(); !errors.Is(err, discovery.ErrConflict) {
		t.Errorf("the publication of a discarded revocation returned %v, expected a conflict", err)
	}
}

func TestGatewayFollowsARootRotationPastTheDirectoriesOfALeakedKey(t *testing.T) {
	d := startDeployment(t, 1)
	leaked, rogue := d.root.copyMachine(operator.SuccessorKeyFileName), d.createNode("rogue")
	requireSuccess(t, errors.Join(leaked.AddDirectory(rogue.Node), leaked.RemoveGateway("gateway"), leaked.revokeUser(8)))
	d.startNode(rogue, leaked.readSigned())
	requireSuccess(t, leaked.publishManifest())
	d.replicateManifests()
	requireSuccess(t, errors.Join(d.root.rotateRoot(), d.root.DiscardReplacedKeys(), d.root.publishManifest()))
	if d.expectConvergence(); len(d.gateway.store.Get().Gateways) != 1 || identitytest.IsRevoked(d.gateway.store.Get(), 8) {
		t.Error("a change of the leaked key is in force")
	}
}

func TestNodesAndPullFollowReplacedDirectoryKeys(t *testing.T) {
	for _, directoryCount := range []int{1, 3} {
		d := startDeployment(t, directoryCount)
		daily := d.createDailyMachine()
		d.createDailyMachine().publishRevocation(7)
		d.replicateManifests()
		for _, node := range d.directories {
			d.replaceDirectoryKey(node)
			requireSuccess(t, d.root.publishManifest())
		}
		d.root.publishRevocation(8)
		d.expectConvergence(7, 8)
		requireSuccess(t, daily.pullRecords())
		expectRevoked(t, daily.GetManifest(), 7, 8)
	}
}

func TestIssuingKeyCanPull(t *testing.T) {
	d := startDeployment(t, 3)
	issuer := d.root.copyMachine(operator.RootKeyFileName, operator.SuccessorKeyFileName, operator.PolicyKeyFileName)
	requireSuccess(t, d.root.AddIssuer("sign-up", identitytest.RequireValue(operator.LoadOrCreateIssuerKey(issuer.stateDirectory))))
	d.root.publishRevocation(7)
	requireSuccess(t, issuer.pullRecords())
	expectRevoked(t, issuer.GetManifest(), 7)
}

func TestRemovedGatewayReceivesThePolicyOrKnowsThatItLacksIt(t *testing.T) {
	for _, hasRestarted := range []bool{false, true} {
		d := startDeployment(t, 3)
		requireSuccess(t, d.root.RemoveGateway("gateway"))
		if d.root.publishRevocation(7); hasRestarted {
			for _, node := range d.directories {
				d.startNode(node, nil) // It forgets the key of the removed gateway.
			}
		}
		d.replicateManifests()
		if m := d.gateway.store.Get(); len(m.Gateways) != 0 || identitytest.IsRevoked(m, 7) == hasRestarted || d.gateway.replicator.IsPolicyWithheld() != hasRestarted {
			t.Errorf("after a restart (%t), the gateway has %+v and IsPolicyWithheld is %t", hasRestarted, m, d.gateway.replicator.IsPolicyWithheld())
		}
	}
}

func TestOutdatedDirectoriesConfirmNoGateway(t *testing.T) {
	d := startDeployment(t, 2)
	public := d.root.GetRecords().GetSignedManifest()
	d.startNode(d.addDirectory(), d.root.readSigned())
	d.setReachable(d.directories[0], false)
	d.root.publishRevocation(7)
	d.setReachable(d.directories[0], true)
	d.setReachable(d.directories[2], false)
	// Half of the gateway's list answers, and the other directory has lost its records.
	d.directories[1].stateDirectory = t.TempDir()
	d.startNode(d.directories[1], public)
	d.pollEntry(d.gateway, d.gateway.store.Get().Directories[0])
	if d.pollEntry(d.gateway, d.gateway.store.Get().Directories[1]); d.gateway.isConfirmed() {
		t.Error("the gateway is confirmed without the published revocation")
	}
	d.setReachable(d.directories[2], true)
	d.startNode(d.directories[2], d.root.readSigned())
	d.expectConvergence(7)
}

func TestSenderInAGatewaysStateDirectoryKeepsItsRecords(t *testing.T) {
	d := startDeployment(t, 1)
	requireSuccess(t, errors.Join(d.gateway.store.Flush(), os.WriteFile(filepath.Join(d.gateway.stateDirectory, identity.NodeKeyFileName), nil, 0o600)))
	sender := identitytest.RequireValue(identity.Network{}.OpenPublicStore(filepath.Join(d.gateway.stateDirectory, identity.ManifestFileName)))
	requireSuccess(t, d.root.AddGateway(d.createNode("added").Node))
	d.root.publishRevocation(7)
	d.expectConvergence(7)
	requireSuccess(t, errors.Join(discovery.ManifestFetcher{Store: sender}.Fetch(t.Context()), sender.Flush()))
	expectRevoked(t, d.gateway.readDisk(), 7)
}

func TestEarlierReleaseIsToldToUpgrade(t *testing.T) {
	replica := discovery.NewReplica(startDeployment(t, 1).root.GetManifest().Directories[0], "", nil)
	defer replica.Close()
	if _, err := replica.Call(t.Context(), http.MethodGet, "/v1/version", nil); err == nil || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("the earlier release's poll returned %v", err)
	}
}
