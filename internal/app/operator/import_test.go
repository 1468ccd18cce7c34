package operator

import (
	"errors"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

// importRecords imports published, and expects a result that has its changes and that its nodes accept. It returns the result of Import.
func (n *Network) importRecords(t *testing.T, published *Network) bool {
	t.Helper()
	hasDiscardedRecords, err := n.Import(published.set.Encode())
	if requireSuccess(t, err); !n.manifest.Includes(published.manifest) {
		t.Error("the result lacks a change of the published manifest")
	}
	requireSuccess(t, identity.NewStaticManifestStore(published.manifest).Update(n.set.Encode()))
	return hasDiscardedRecords
}

func (n *Network) rotateRoot() error {
	_, err := n.RotateRoot(n.getPath(SuccessorKeyFileName))
	return err
}

func TestImportKeepsTheNodesOfBothSidesAndALocalRotation(t *testing.T) {
	for _, rotate := range []func(*Network) error{(*Network).rotateRoot, (*Network).RotatePolicyKey} {
		published := createNetwork(t)
		invitation := published.inviteUser("alice", InviteOptions{})
		restored := openCopy(t, published.directory)
		requireSuccess(t, errors.Join(published.AddGateway(generateNode(t, "published", 2)), restored.AddGateway(generateNode(t, "local", 3)), rotate(restored)))
		restored.importRecords(t, published)
		if m := restored.manifest; m.IsMerged() || len(m.Gateways) != 2 || m.GetEpoch() == 0 || len(restored.ListOutdatedKeyFiles()) > 0 {
			t.Errorf("the result is %+v, expected one manifest with both gateways and the local keys", m)
		}
		restored.expectResults(t, time.Now(), nil, invitation)
	}
}

func TestImportReplacesALeakedKeyWithTheLaterRotation(t *testing.T) {
	published := createNetwork(t)
	backup := openCopy(t, published.directory)
	for range 3 {
		restored := openCopy(t, backup.directory)
		requireSuccess(t, errors.Join(restored.RotatePolicyKey(), published.RotatePolicyKey()))
		if restored.importRecords(t, published); restored.manifest.PolicyKey.Equal(backup.manifest.PolicyKey) || !slices.Equal(restored.ListOutdatedKeyFiles(), []string{PolicyKeyFileName}) {
			t.Errorf("the first policy key applies, or the outdated files are %v", restored.ListOutdatedKeyFiles())
		}
		requireSuccess(t, errors.Join(restored.RotatePolicyKey(), restored.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{1}}, false)))
	}
}

// Two conversions of format 1 commit to different successors.
func TestImportKeepsThePublishedRootChain(t *testing.T) {
	for rotationCount := range 2 {
		published, restored := openCopy(t, "testdata/v1/network"), openCopy(t, "testdata/v1/network")
		if requireSuccess(t, errors.Join(published.revokeNames("bob"), restored.revokeNames("alice"))); rotationCount > 0 {
			requireSuccess(t, errors.Join(restored.rotateRoot(), restored.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{1}}, false)))
		}
		if hasDiscarded := restored.importRecords(t, published); hasDiscarded != (rotationCount > 0) {
			t.Errorf("after %d rotations, Import reports discarded records: %t", rotationCount, hasDiscarded)
		}
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/alice.txt"), readTestFile("testdata/v1/bob.txt"))
		if names := restored.ListOutdatedKeyFiles(); !slices.Contains(names, SuccessorKeyFileName) {
			t.Errorf("the outdated key files are %v, expected the successor", names)
		}
	}
}

func TestImportReportsWhatACheckpointHasDiscarded(t *testing.T) {
	root := createNetwork(t)
	invitation := root.inviteUser("alice", InviteOptions{})
	daily, idle := openCopy(t, root.directory), openCopy(t, root.directory)
	expectError(t, root.DiscardReplacedKeys(), "no key has been replaced")
	requireSuccess(t, errors.Join(daily.revokeNames("alice"), root.RotatePolicyKey(), root.DiscardReplacedKeys()))
	if !daily.importRecords(t, root) || idle.importRecords(t, root) {
		t.Error("Import did not report the discarded revocation on exactly the machine that had it")
	}
	daily.expectResults(t, time.Now(), nil, invitation)
	if kept := identitytest.RequireValue(ReadRecords(daily.getPath(ReplacedManifestFileName))); len(kept.GetManifest().Policy.Revocations) != 1 {
		t.Errorf("%s lacks the revocation", ReplacedManifestFileName)
	}
}

func TestImportRefusesASendersCopyAndAnotherNetwork(t *testing.T) {
	network := createNetwork(t)
	for expected, content := range map[string][]byte{"lacks its policy": network.set.GetSignedManifest(), "another network": createNetwork(t).set.Encode(), "decode": nil} {
		_, err := network.Import(content)
		expectError(t, err, expected)
	}
}

func TestOnlyAnUnpublishedRevocationCoversAPostdatedInvitation(t *testing.T) {
	published := createNetwork(t)
	published.inviteUser("alice", InviteOptions{})
	published.inviteUser("alice", InviteOptions{Reissues: true})
	revoking, other := openCopy(t, published.directory), openCopy(t, published.directory)
	identitytest.RequireValue(published.RevokeUsers([][]User{{{ID: published.manifest.Policy.Revocations[0].User}}}))
	postdated := published.inviteUser("alice", InviteOptions{})

	requireSuccess(t, errors.Join(revoking.revokeNames("alice"), other.AddGateway(generateNode(t, "gateway", 2))))
	for restored, expected := range map[*Network]error{revoking: identity.ErrRevokedCertificate, other: nil} {
		restored.importRecords(t, published)
		restored.expectResults(t, time.Now(), expected, postdated)
	}
}

func TestRevocationOfAPostdatedInvitationCoversItsUnrecordedReissues(t *testing.T) {
	network := createNetwork(t)
	network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, errors.Join(network.revokeNames("alice"), network.revokeNames("alice")))
	network.inviteUser("alice", InviteOptions{})
	backup := openCopy(t, network.directory)
	for index := range 4 {
		restored, reissues := openCopy(t, backup.directory), index < 2
		if !reissues {
			requireSuccess(t, network.revokeNames("alice"))
		}
		unrecorded := network.inviteUser("alice", InviteOptions{Reissues: reissues})
		time.Sleep(20 * time.Millisecond) // Each earlier revocation may have added a millisecond to the dates.
		var current []string
		if index%2 == 0 {
			requireSuccess(t, restored.revokeNames("alice"))
		} else {
			current = append(current, restored.inviteUser("alice", InviteOptions{Reissues: true}))
		}
		restored.importRecords(t, network)
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, unrecorded)
		restored.expectResults(t, time.Now(), nil, current...)
	}
}

func TestImportOfALaterReissueKeepsThatInvitation(t *testing.T) {
	network := createNetwork(t)
	other := openCopy(t, network.directory)
	requireSuccess(t, other.AddGateway(generateNode(t, "gateway", 2)))
	network.inviteUser("alice", InviteOptions{Reissues: true})
	restored := openCopy(t, network.directory)
	network.importRecords(t, other)
	current := network.inviteUser("alice", InviteOptions{Reissues: true})
	restored.importRecords(t, network)
	restored.expectResults(t, time.Now(), nil, current)
}

func TestReissueRevokesInvitationsThatABackupLacks(t *testing.T) {
	network := createNetwork(t)
	network.inviteUser("renewed", InviteOptions{ExpiryTime: time.Now().Add(-time.Second)})
	restored := openCopy(t, network.directory)
	for _, name := range []string{"new", "renewed"} {
		previous, reissued := network.inviteUser(name, InviteOptions{}), restored.inviteUser(name, InviteOptions{Reissues: true})
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, previous)
		restored.expectResults(t, time.Now(), nil, reissued)
	}
}

func TestInvitationWithoutAPullAfterARevocationByIDIsValid(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-10", "returned the invitation is revoked", func(t *testing.T) {
		revoking := createNetwork(t)
		revoking.inviteUser("alice", InviteOptions{ExpiryTime: time.Now()})
		inviting := openCopy(t, revoking.directory)
		identitytest.RequireValue(revoking.RevokeUsers([][]User{{{ID: identitytest.RequireValue(revoking.ListUsers())[0].ID}}}))
		revoking.expectResults(t, time.Now(), nil, inviting.inviteUser("alice", InviteOptions{}))
	})
}

func TestRootRotationMergesABackupThatLacksTheCurrentRootKey(t *testing.T) {
	for _, rotatesPolicyKey := range []bool{false, true} {
		published := createNetwork(t)
		invitation := published.inviteUser("alice", InviteOptions{})
		restored := openCopy(t, published.directory, SuccessorKeyFileName)
		requireSuccess(t, published.rotateRoot())
		if requireSuccess(t, restored.revokeNames("alice")); rotatesPolicyKey {
			requireSuccess(t, restored.RotatePolicyKey())
		}
		restored.importRecords(t, published)
		_, err := restored.RotateRoot(published.getPath(SuccessorKeyFileName))
		requireSuccess(t, errors.Join(err, identity.NewStaticManifestStore(published.manifest).Update(restored.set.Encode())))
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
	}
}
