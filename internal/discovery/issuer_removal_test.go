package discovery_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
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

// addIssuer adds the issuer "sign-up", and returns its public key string and one of its certificates.
func (m *operatorMachine) addIssuer() (string, *identity.Certificate) {
	publicKey := identitytest.RequireValue(operator.LoadOrCreateIssuerKey(m.t.TempDir()))
	requireSuccess(m.t, m.AddIssuer("sign-up", publicKey))
	return publicKey, &identity.Certificate{Issuer: identity.GetIssuerID(m.GetManifest().Issuers[0].Key)}
}

// signLegacyChange returns a copy of m with a change of the manifest as release eb34efd signs it: without the fields that it does not know.
func (m *operatorMachine) signLegacyChange(edit func(*identity.Manifest)) *operatorMachine {
	next, issuers := m.GetManifest().BuildSuccessor(), m.GetManifest().Issuers
	next.Serial, next.RemovedIssuers = next.Policy.Serial, nil
	for index, issuer := range issuers {
		next.Issuers[index] = identity.Issuer{Name: issuer.Name, Key: issuer.Key}
	}
	edit(&next)
	root := identitytest.RequireValue(identity.LoadNodeKey(filepath.Join(m.stateDirectory, operator.RootKeyFileName)))
	policy := identitytest.RequireValue(identity.LoadNodeKey(filepath.Join(m.stateDirectory, operator.PolicyKeyFileName)))
	signed := identitytest.RequireValue(identity.SignPolicy(identitytest.RequireValue(identity.SignManifest(next, root.Signing)), next.Policy, policy.Signing))
	target := m.copyMachine()
	requireSuccess(m.t, os.WriteFile(target.GetManifestPath(), signed, 0o600))
	return target.copyMachine()
}

func removeIssuers(manifest *identity.Manifest) { manifest.Issuers = nil }

func (d *deployment) expectCertificateResult(certificate *identity.Certificate, expected error) {
	d.t.Helper()
	if err := d.gateway.store.Get().CheckCertificate(certificate, time.Now()); !errors.Is(err, expected) {
		d.t.Fatalf("the gateway's check of the issuer's certificate returned %v, expected %v: %s", err, expected, d.describeNodes())
	}
}

func TestLegacyRemovalOfAnIssuerSurvivesAFork(t *testing.T) {
	for _, change := range []string{"deny", "deny without the root key", "add-gateway", "rotate-policy-key"} {
		for _, reinstalledCount := range []int{2, 3} {
			t.Run(fmt.Sprintf("%s,reinstalled=%d", change, reinstalledCount), func(t *testing.T) {
				d := startDeployment(t, 3)
				publicKey, certificate := d.root.addIssuer()
				d.root = d.root.signLegacyChange(func(*identity.Manifest) {})
				requireSuccess(t, d.root.signLegacyChange(removeIssuers).publishManifest(false))
				d.replicateManifests()
				rootMachine := d.root
				switch change {
				case "add-gateway":
					requireSuccess(t, d.root.AddGateway(d.createNode("added").Node))
				case "rotate-policy-key":
					requireSuccess(t, d.root.RotatePolicyKey())
				case "deny without the root key":
					d.root = d.createDailyMachine()
					fallthrough
				default:
					requireSuccess(t, d.root.denyPort(6667))
				}
				for _, node := range d.directories[:reinstalledCount] {
					node.stateDirectory = t.TempDir()
					d.startNode(node, d.root.readSigned())
				}
				d.replicateManifests()
				d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
				d.startNode(d.gateway, nil)
				d.replicateManifests()
				d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
				if reinstalledCount == 3 {
					requireSuccess(t, d.root.pullNamedFiles(d.gateway))
				}
				d.root.pullAndPublish()
				d.expectConvergence()
				d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)

				d.root = rootMachine
				requireSuccess(t, errors.Join(d.root.pullManifest(), d.root.RestoreIssuer("sign-up", publicKey), d.root.publishManifest(false)))
				d.expectConvergence()
				d.expectCertificateResult(certificate, nil)
			})
		}
	}
}

func TestPullKeepsAnUnpublishedLegacyRemovalOfAnIssuer(t *testing.T) {
	d := startDeployment(t, 1)
	_, certificate := d.root.addIssuer()
	d.createDailyMachine().publishRevocation(7)
	d.root = d.root.signLegacyChange(removeIssuers)
	d.root.pullAndPublish()
	d.expectConvergence(7)
	d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
}

func TestForkFromBeforeAnIssuerWasAddedDoesNotRemoveIt(t *testing.T) {
	d := startDeployment(t, 3)
	outdated := d.root.signLegacyChange(func(*identity.Manifest) {})
	_, certificate := d.root.addIssuer()
	d.root = d.root.signLegacyChange(func(*identity.Manifest) {})
	requireSuccess(t, outdated.revokeUser(7))
	d.uploadToDirectory(0, outdated)
	requireSuccess(t, d.root.publishManifest(false))
	d.pollDirectories(d.gateway)
	d.pollDirectories(d.gateway)
	d.expectCertificateResult(certificate, nil)
	d.root.pullAndPublish()
	d.expectConvergence(7)
	d.expectCertificateResult(certificate, nil)
}

func TestUnpublishedRestorationDoesNotUndoThePublishedRemovalOfAnIssuer(t *testing.T) {
	for _, route := range []string{"merge", "gateway"} {
		t.Run(route, func(t *testing.T) {
			d := startDeployment(t, 3)
			publicKey, certificate := d.root.addIssuer()
			daily, remover := d.createDailyMachine(), d.root.copyMachine()
			// The merge of a machine without the root key lists the issuer, so only the policy removes it.
			requireSuccess(t, errors.Join(remover.RemoveIssuer("sign-up"), daily.denyPort(6667), daily.denyPort(6668)))
			identitytest.RequireValue(daily.Import(daily.readSigned(), remover.readSigned()))
			requireSuccess(t, errors.Join(daily.publishManifest(false), d.root.pullManifest()))
			d.replicateManifests()
			requireSuccess(t, d.root.RestoreIssuer("sign-up", publicKey))
			if route == "gateway" {
				d.uploadToDirectory(0, d.root)
			}
			daily.publishRevocation(7)
			for _, entry := range daily.GetManifest().Directories[1:] {
				d.pollEntry(d.gateway, entry)
			}
			d.pollDirectories(d.gateway)
			d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
			if route == "gateway" {
				d.root = daily
			}
			d.root.pullAndPublish()
			d.expectConvergence(7)
			d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
		})
	}
}

func TestLegacyRemovalOfAnIssuerSurvivesALegacyChangeOfTheManifest(t *testing.T) {
	knownbug.ExpectFailure(t, "retain-1", "certificate returned <nil>", func(t *testing.T) {
		d := startDeployment(t, 1)
		_, certificate := d.root.addIssuer()
		requireSuccess(t, d.root.signLegacyChange(removeIssuers).publishManifest(false))
		d.replicateManifests()
		d.root = d.root.signLegacyChange(func(manifest *identity.Manifest) { manifest.FlowLogRetention = time.Hour })
		d.reinstallDirectories()
		d.replicateManifests()
		d.expectCertificateResult(certificate, identity.ErrInvalidCertificate)
	})
}
