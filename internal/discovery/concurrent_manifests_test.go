package discovery_test

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

var keyRotations = []func(*operatorMachine) error{(*operatorMachine).RotatePolicyKey, (*operatorMachine).rotateRoot}

// addIssuer returns the issuer's public key string and one of its certificates.
func (m *operatorMachine) addIssuer(name string) (string, *identity.Certificate) {
	publicKey := identitytest.RequireValue(operator.LoadOrCreateIssuerKey(m.t.TempDir()))
	requireSuccess(m.t, m.AddIssuer(name, publicKey))
	issuers := m.GetManifest().Issuers
	return publicKey, &identity.Certificate{Issuer: identity.GetIssuerID(issuers[len(issuers)-1].Key)}
}

func (m *operatorMachine) setFlowLog(retention time.Duration) error {
	return m.UpdateManifest(func(manifest *identity.Manifest) error {
		manifest.FlowLogRetention = retention
		return nil
	})
}

// startSender returns a store that has fetched the manifest with the root machine's network string.
func (d *deployment) startSender() *identity.ManifestStore {
	network := d.root.GetManifest().GetNetwork()
	store := identitytest.RequireValue(network.OpenPublicStore(""))
	requireSuccess(d.t, discovery.ManifestFetcher{Store: store, Bootstrap: network.Directories}.Fetch(d.t.Context()))
	return store
}

func (d *deployment) fetchManifest(store *identity.ManifestStore) *identity.Manifest {
	d.t.Helper()
	requireSuccess(d.t, discovery.ManifestFetcher{Store: store}.Fetch(d.t.Context()))
	return store.Get()
}

func (d *deployment) reinstallNode(node *testNode, signed []byte) {
	node.stateDirectory = d.t.TempDir()
	d.startNode(node, signed)
}

func listGatewayNames(manifest *identity.Manifest) (names []string) {
	for _, gateway := range manifest.Gateways {
		names = append(names, gateway.Name)
	}
	return names
}

func TestNodeWithTheManifestOfAnOutdatedMachineUndoesNoPublishedChange(t *testing.T) {
	address := []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:7400")}
	moveGateway := func(m *operatorMachine) error {
		return m.UpdateGateway(operator.Node{Name: "gateway", Region: new("eu")})
	}
	for index, change := range append(slices.Clone(keyRotations), moveGateway) {
		for _, directoryCount := range []int{1, 3} {
			t.Run(fmt.Sprintf("change=%d,directories=%d", index, directoryCount), func(t *testing.T) {
				d := startDeployment(t, directoryCount)
				_, removed := d.root.addIssuer("removed")
				requireSuccess(t, d.root.AddGateway(d.createNode("removed").Node))
				outdated := d.root.copyMachine()
				_, added := d.root.addIssuer("added")
				requireSuccess(t, errors.Join(d.root.RemoveIssuer("removed"), d.root.RemoveGateway("removed"), d.root.AddGateway(d.createNode("added").Node), d.root.denyPort(6667),
					d.root.UpdateGateway(operator.Node{Name: "gateway", Addresses: address}), d.root.SetCarriers(d.directories[0].Name, []string{"https://front.example.com/contact"}),
					d.root.setFlowLog(3*time.Hour), d.root.setFlowLog(time.Hour), d.root.publishManifest()))
				d.replicateManifests()
				expectChanges := func(m *identity.Manifest) {
					if !slices.Equal(listGatewayNames(m), []string{"gateway", "added"}) || !slices.Equal(m.Gateways[0].Addresses, address) || m.FlowLogRetention != time.Hour ||
						len(m.Directories[0].Carriers) != 1 || m.CheckCertificate(added, time.Now()) != nil || m.CheckCertificate(removed, time.Now()) == nil {
						t.Errorf("a published change is missing from %+v", m)
					}
				}
				sender := d.startSender()
				d.gateway.store.Subscribe(expectChanges)
				sender.Subscribe(expectChanges)
				for range 12 { // Its serial passes the published one.
					requireSuccess(t, outdated.UpdateManifest(func(*identity.Manifest) error { return nil }))
				}
				requireSuccess(t, change(outdated))
				d.reinstallNode(d.directories[0], outdated.readSigned())
				for _, expectsWarning := range []bool{index == 1, false} {
					d.expectConvergence()
					expectChanges(d.startSender().Get())
					if warning := d.gateway.store.GetRecordsWarning(); (warning != nil) != expectsWarning || !d.gateway.readDisk().Policy.IsPortDenied(6667) {
						t.Errorf("the denial is lost, or the warning is %v, expected one: %t", warning, expectsWarning)
					}
					if m := d.fetchManifest(sender); m.GetRevision() != d.gateway.store.Get().GetRevision() || m.Includes(outdated.GetManifest()) == expectsWarning {
						t.Errorf("the sender has %+v, expected the announced revision, and the outdated machine's change unless that is an incomplete root rotation", m)
					}
					outdated.pullAndPublish()
				}
				if d.expectConvergence(); d.fetchManifest(sender).IsMerged() {
					t.Error("pull and publish have left several manifests")
				}
			})
		}
	}
}

func TestRootMachinesThatPublishAtOnceKeepEachOthersChanges(t *testing.T) {
	d := startDeployment(t, 3)
	sender := d.startSender()
	var group errgroup.Group
	machines := []*operatorMachine{d.root.copyMachine(), d.root.copyMachine(), d.root.copyMachine()}
	for index, machine := range machines {
		requireSuccess(t, machine.AddGateway(d.createNode(fmt.Sprint("gateway-", index)).Node))
		machine.addIssuer(fmt.Sprint("issuer-", index))
	}
	group.Go(machines[1].publishManifest)
	group.Go(machines[2].publishManifest)
	requireSuccess(t, group.Wait())
	d.fetchManifest(sender)
	requireSuccess(t, machines[0].publishManifest()) // Its serial is no higher, and its commands are the oldest.
	d.expectConvergence()
	for _, m := range []*identity.Manifest{d.gateway.readDisk(), d.fetchManifest(sender)} {
		if !slices.Equal(listGatewayNames(m), []string{"gateway", "gateway-0", "gateway-1", "gateway-2"}) || len(m.Issuers) != 3 {
			t.Errorf("the result is %+v, expected all gateways and issuers", m)
		}
	}
}

func TestDirectoryAddedByAnOutdatedMachineUndoesNoPublishedManifestChange(t *testing.T) {
	for _, directoryCount := range []int{1, 3} {
		d := startDeployment(t, directoryCount)
		backup := d.root.copyMachine()
		requireSuccess(t, errors.Join(d.root.AddGateway(d.createNode("added").Node), d.root.publishManifest(), backup.RotatePolicyKey()))
		d.root = backup
		d.startNode(d.addDirectory(), d.root.readSigned())
		requireSuccess(t, d.root.publishManifest())
		if d.expectConvergence(); len(d.gateway.readDisk().Gateways) != 2 || len(d.gateway.readDisk().Directories) != directoryCount+1 {
			t.Errorf("the gateway has %+v, expected both added nodes", d.gateway.readDisk())
		}
	}
}

func TestRemovalOfAnIssuerOutlastsAConcurrentRestoration(t *testing.T) {
	d := startDeployment(t, 3)
	publicKey, certificate := d.root.addIssuer("sign-up")
	outdated := d.root.copyMachine()
	requireSuccess(t, errors.Join(d.root.RemoveIssuer("sign-up"), d.root.publishManifest(), outdated.RemoveIssuer("sign-up"), outdated.RestoreIssuer("sign-up", publicKey), outdated.publishManifest()))
	if d.expectConvergence(); d.gateway.readDisk().CheckCertificate(certificate, time.Now()) == nil {
		t.Error("a machine that did not know the published removal has ended it")
	}
	requireSuccess(t, errors.Join(outdated.pullRecords(), outdated.RestoreIssuer("sign-up", publicKey), outdated.publishManifest()))
	d.expectConvergence()
	requireSuccess(t, d.gateway.readDisk().CheckCertificate(certificate, time.Now()))
}

// The lost rotation has reached a directory, the gateway and a sender, which the repeated one finds offline.
func TestNodesAndSendersFollowTheRepetitionOfALostRootRotation(t *testing.T) {
	for _, hasNewSuccessor := range []bool{true, false} {
		d := startDeployment(t, 3)
		lost, sender := d.root.copyMachine(), d.startSender()
		requireSuccess(t, errors.Join(lost.rotateRoot(), sender.Update(lost.GetRecords().GetSignedManifest())))
		d.startNode(d.directories[0], lost.readSigned())
		d.reinstallNode(d.gateway, lost.readSigned())
		if hasNewSuccessor {
			identitytest.RequireValue(d.root.RotateRoot(filepath.Join(lost.stateDirectory, operator.SuccessorKeyFileName)))
			requireSuccess(t, d.root.rotateRoot())
		} else {
			requireSuccess(t, d.root.rotateRoot())
		}
		requireSuccess(t, d.root.AddGateway(d.createNode("added").Node))
		d.root.publishRevocation(7)
		d.replicateManifests()
		d.root.pullAndPublish()
		d.root.publishRevocation(8)
		d.replicateManifests()
		d.startNode(d.gateway, nil)
		d.replicateManifests()
		if err := (discovery.ManifestFetcher{Store: sender}).Fetch(t.Context()); err != nil && (hasNewSuccessor || !errors.Is(err, identity.ErrOtherSuccessor)) {
			t.Error(err)
		}
		for _, m := range []*identity.Manifest{sender.Get(), d.gateway.readDisk(), d.directories[0].readDisk()} {
			if len(m.Gateways) != 2 || !m.RootKey.Equal(d.root.GetManifest().RootKey) || m.RootChain.ConflictsWith(lost.GetManifest().RootChain) {
				t.Errorf("with the new successor (%t), a node has %+v, expected both gateways and its first chain", hasNewSuccessor, m)
			}
		}
		if expectRevoked(t, d.gateway.readDisk(), 7, 8); !d.gateway.isConfirmed() || len(d.root.ListOutdatedKeyFiles()) > 0 {
			t.Errorf("the gateway is not confirmed, or the root machine has lost %v", d.root.ListOutdatedKeyFiles())
		}
	}
}

func TestSenderDropsTheManifestOfALeakedKeyAtAnUnforcedRotation(t *testing.T) {
	d := startDeployment(t, 1)
	leaked, sender := d.root.copyMachine(operator.SuccessorKeyFileName), d.startSender()
	requireSuccess(t, errors.Join(leaked.AddGateway(d.createNode("rogue").Node), sender.Update(leaked.GetRecords().GetSignedManifest()), d.root.rotateRoot(), d.root.publishManifest()))
	d.fetchManifest(sender)
	// The thief also sends the genuine rotation together with its own manifest.
	combined := identitytest.RequireValue(d.root.GetRecords().Merge(leaked.readSigned(), 0)).GetSignedManifest()
	if _ = sender.Update(combined); len(sender.Get().Gateways) != 1 {
		t.Errorf("the sender lists %v", listGatewayNames(sender.Get()))
	}
	if _ = d.directories[0].store.Merge(combined, false); leaked.publishManifest() == nil || len(d.directories[0].store.Get().Gateways) != 1 {
		t.Error("the directory has accepted a manifest of the replaced root key")
	}
}

func TestRotationOfARestoredBackupReplacesThePublishedPolicyKey(t *testing.T) {
	for publishedCount := 1; publishedCount <= 2; publishedCount++ {
		for _, usesPull := range []bool{true, false} {
			d := startDeployment(t, 3)
			restored := d.root.copyMachine()
			for range publishedCount {
				requireSuccess(t, errors.Join(d.root.RotatePolicyKey(), d.root.publishManifest()))
			}
			retired := d.createDailyMachine()
			if requireSuccess(t, errors.Join(restored.RotatePolicyKey(), retired.revokeUser(666))); !errors.Is(restored.publishManifest(), discovery.ErrConflict) {
				t.Error("publish has confirmed a rotation that does not outrank the published one")
			}
			if usesPull {
				restored.pullAndPublish()
			} else if publishedCount == 1 {
				d.startNode(d.directories[0], restored.readSigned())
			} else {
				requireSuccess(t, errors.Join(restored.RotatePolicyKey(), restored.RotatePolicyKey(), restored.publishManifest()))
			}
			if d.replicateManifests(); retired.publishManifest() == nil {
				t.Errorf("the replaced key has published after %d rotations, with a pull: %t", publishedCount, usesPull)
			}
			restored.publishRevocation(7)
			d.expectConvergence(7)
		}
	}
}
