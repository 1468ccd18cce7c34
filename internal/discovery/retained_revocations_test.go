package discovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

func TestMergeThatLosesARaceErasesNoRetainedRevocation(t *testing.T) {
	for _, restartsGateway := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart=%t", restartsGateway), func(t *testing.T) {
			d := startDeployment(t, 3)
			daily := d.createDailyMachine()
			daily.publishRevocation(7)
			d.replicateManifests()
			requireSuccess(t, d.root.denyPort(6667))
			d.reinstallDirectories()
			d.replicateManifests()
			requireSuccess(t, errors.Join(daily.pullManifest(), daily.revokeUser(8)))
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
			if identitytest.IsRevoked(d.gateway.store.Get(), 8) {
				t.Error("the gateway enforces the unpublished revocation of the merge")
			}
			requireSuccess(t, d.root.pullNamedFiles(d.gateway))
			d.root.pullAndPublish()
			d.expectConvergence(7)
		})
	}
}

func TestGatewayKeepsTheRevocationsOfEveryForkAcrossARestart(t *testing.T) {
	for _, hasNewerKeys := range []bool{false, true} {
		t.Run(fmt.Sprintf("newer_keys=%t", hasNewerKeys), func(t *testing.T) {
			d := startDeployment(t, 1)
			backup := d.root.copyMachine()
			if hasNewerKeys {
				requireSuccess(t, d.root.RotatePolicyKey())
			}
			for user := range wire.UserID(3) {
				if user > 0 {
					d.root = backup.copyMachine()
					d.reinstallDirectories()
				}
				d.root.publishRevocation(user)
				d.replicateManifests()
			}
			d.startNode(d.gateway, nil)
			d.replicateManifests()
			if expectRevoked(t, d.gateway.store.Get(), 0, 1, 2); hasNewerKeys {
				requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest(false)))
				d.replicateManifests()
			}
			requireSuccess(t, d.root.pullNamedFiles(d.gateway))
			d.root.pullAndPublish()
			d.expectConvergence(0, 1, 2)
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

// exitingRole is a role whose process calls the function and exits.
type exitingRole func()

func (exitingRole) GetRole() lifecycle.Role { return lifecycle.RoleGateway }

func (run exitingRole) StartService(context.Context, lifecycle.NodeConfig) (*lifecycle.Service, error) {
	run()
	return nil, context.Canceled
}

// runProcess calls action between the start and the exit of a process in the state directory of node.
func (d *deployment) runProcess(node *testNode, action func()) {
	role := exitingRole(func() {
		action()
		requireSuccess(d.t, node.store.Flush())
	})
	requireSuccess(d.t, node.store.Flush())
	config := lifecycle.NodeConfig{StateDirectory: node.stateDirectory, AdminAddress: netip.MustParseAddrPort("127.0.0.1:0"), Logger: slog.Default()}
	if err := lifecycle.Run(d.t.Context(), config, role); !errors.Is(err, context.Canceled) {
		d.t.Fatal(err)
	}
}

func TestRevocationStoredBeforeARollbackAndPublishedDuringItSurvivesAFork(t *testing.T) {
	for _, hasRollback := range []bool{true, false} {
		d := startDeployment(t, 3)
		d.replicateManifests()
		daily := d.createDailyMachine()
		requireSuccess(t, errors.Join(daily.revokeUser(7), d.root.denyPort(6667)))
		d.runProcess(d.directories[2], func() { d.uploadToDirectory(2, daily) })
		d.runProcess(d.gateway, func() { d.pollEntry(d.gateway, daily.GetManifest().Directories[2]) })
		expectRevoked(t, d.gateway.store.Get(), 7)
		// Under release eb34efd, a publication at directories 1 and 2 changes only the manifest.json of directory 1, which is then restored.
		for _, node := range d.directories[:2] {
			d.overwriteManifest(node, d.root.readSigned())
		}
		for _, node := range d.listNodes() {
			if hasRollback {
				requireSuccess(t, os.RemoveAll(filepath.Join(node.stateDirectory, "process.json"))) // That release removes it at its exit.
			}
			d.runProcess(node, func() { d.startNode(node, nil) })
		}
		if d.replicateManifests(); identitytest.IsRevoked(d.gateway.store.Get(), 7) != hasRollback {
			t.Errorf("user 7 is revoked: %t, after a rollback: %t", !hasRollback, hasRollback)
		}
	}
}

func TestSenderInAGatewaysStateDirectoryKeepsItsPolicy(t *testing.T) {
	d := startDeployment(t, 1)
	requireSuccess(t, identity.SaveNodeKey(filepath.Join(d.gateway.stateDirectory, identity.NodeKeyFileName), d.gateway.key))
	expected := d.gateway.readStored()
	store := identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(d.gateway.stateDirectory, identity.ManifestFileName), nil))
	requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), store.Update(identity.StripPolicy(d.root.readSigned())), store.Flush()))
	if !bytes.Equal(d.gateway.readStored(), expected) {
		t.Error("the sender replaced the gateway's manifest")
	}
}
