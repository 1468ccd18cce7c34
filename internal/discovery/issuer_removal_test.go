package discovery_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestPublishedRemovalOfAnIssuerSurvivesAFork(t *testing.T) {
	for _, hasRootKey := range []bool{true, false} {
		t.Run(fmt.Sprintf("root_key=%t", hasRootKey), func(t *testing.T) {
			d := startDeployment(t, 3)
			requireSuccess(t, d.root.AddIssuer("sign-up", identitytest.RequireValue(operator.LoadOrCreateIssuerKey(t.TempDir()))))
			backup, certificate := d.root.copyMachine(), identity.Certificate{Issuer: identity.GetIssuerID(d.root.GetManifest().Issuers[0].Key)}
			expectRefusal := func() {
				t.Helper()
				if err := d.gateway.store.Get().CheckCertificate(&certificate, time.Now()); !errors.Is(err, identity.ErrInvalidCertificate) {
					t.Errorf("the gateway's check of the removed issuer's certificate returned %v", err)
				}
			}
			requireSuccess(t, errors.Join(d.root.RemoveIssuer("sign-up"), d.root.publishManifest(false)))
			if d.root = backup; !hasRootKey {
				d.root = d.createDailyMachine()
			}
			d.replicateManifests()
			requireSuccess(t, d.root.denyPort(6667))
			for _, node := range d.directories[:2] {
				node.stateDirectory = t.TempDir()
				d.startNode(node, d.root.readSigned())
			}
			d.replicateManifests()
			expectRefusal()
			d.root.pullAndPublish()
			d.expectConvergence()
			expectRefusal()
		})
	}
}

func TestDirectoryAddedByAnOutdatedMachineUndoesNoPublishedManifestChange(t *testing.T) {
	for _, directoryCount := range []int{1, 3} {
		d := startDeployment(t, directoryCount)
		backup := d.root.copyMachine()
		requireSuccess(t, errors.Join(d.root.AddGateway(d.createNode("added").Node), d.root.publishManifest(false)))
		if d.root = backup; directoryCount == 3 {
			d.setReachable(d.directories[2], false)
		}
		requireSuccess(t, d.root.RotatePolicyKey())
		added := d.addDirectory()
		d.startNode(added, d.root.readSigned())
		if d.root.pullAndPublish(); len(d.root.GetManifest().Gateways) != 2 {
			t.Fatalf("with %d directories, pull discarded the published gateway", directoryCount)
		}
		requireSuccess(t, errors.Join(d.root.AddDirectory(added.Node), d.root.publishManifest(false)))
		d.setReachable(d.directories[directoryCount-1], true)
		d.expectConvergence()
	}
}
