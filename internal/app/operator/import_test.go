package operator

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

// importDiverged imports published, and expects a result that a node with published accepts.
func (n *Network) importDiverged(t *testing.T, published *Network) {
	t.Helper()
	hasDiverged, err := n.Import(published.signed)
	if requireSuccess(t, err); !hasDiverged {
		t.Error("Import did not report the fork")
	}
	requireSuccess(t, identity.NewStaticManifestStore(published.manifest).Update(n.signed))
}

func TestImportKeepsTheRotationOfABackupThatLacksOthers(t *testing.T) {
	published := createNetwork(t)
	backup := openCopy(t, published.directory)
	for range 3 {
		restored := openCopy(t, backup.directory)
		requireSuccess(t, errors.Join(published.RotatePolicyKey(), restored.RotatePolicyKey()))
		if restored.importDiverged(t, published); restored.manifest.PolicyKey.Equal(published.manifest.PolicyKey) {
			t.Errorf("policy key %d was not replaced", published.manifest.PolicyKeyIndex)
		}
		requireSuccess(t, restored.AddGateway(generateNode(t, "gateway", 2)))
	}
}

func TestImportKeepsThePublishedRootChain(t *testing.T) {
	for name, forkChain := range map[string]func(*Network) error{
		"v1": func(n *Network) error { return n.revokeNames("bob") },
		"v2": func(n *Network) error { _, err := n.RotateRoot(n.getPath(SuccessorKeyFileName)); return err },
	} {
		published, restored := openCopy(t, "testdata/"+name+"/network"), openCopy(t, "testdata/"+name+"/network")
		requireSuccess(t, errors.Join(forkChain(published), forkChain(restored), restored.revokeNames("alice")))
		restored.importDiverged(t, published)
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/alice.txt"))
		if names := restored.ListOutdatedKeyFiles(); !slices.Equal(names, []string{SuccessorKeyFileName}) {
			t.Errorf("%s: the outdated key files are %v, expected only the successor", name, names)
		}
	}
}

func TestImportKeepsARevocationThatPrecedesTheHistory(t *testing.T) {
	restored := openCopy(t, "testdata/v1/network")
	format1 := *restored.manifest
	format1.Serial += 2
	signed := identitytest.RequireValue(identity.SignManifest(format1, identitytest.RequireValue(restored.loadKey(rootRole, &format1))))
	requireSuccess(t, restored.revokeNames("alice"))
	restored.importDiverged(t, &Network{signedManifest: signedManifest{&format1, signed}})
	restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/alice.txt"))

	published := openCopy(t, restored.directory)
	requireSuccess(t, errors.Join(restored.revokeNames("bob"), published.updatePolicy(func(policy *identity.Policy) error {
		policy.Serial += 1 << 15
		return nil
	})))
	restored.importDiverged(t, published)
	restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/bob.txt"))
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
		restored.importDiverged(t, published)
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
		restored.importDiverged(t, network)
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
	network.importDiverged(t, other)
	current := network.inviteUser("alice", InviteOptions{Reissues: true})
	restored.importDiverged(t, network)
	restored.expectResults(t, time.Now(), nil, current)
}

func TestForcedRotationRestoresAnOwnRevocationThatALeakedKeyWidened(t *testing.T) {
	root := createNetwork(t)
	daily := openCopy(t, root.directory)
	previous, current := daily.inviteUser("alice", InviteOptions{}), daily.inviteUser("alice", InviteOptions{Reissues: true})
	leaked := openCopy(t, daily.directory)
	requireSuccess(t, errors.Join(leaked.revokeNames("alice"), root.RotatePolicyKey()))
	identitytest.RequireValue(daily.Import(leaked.signed))
	requireSuccess(t, os.Rename(root.getPath(PolicyKeyFileName), daily.getPath(PolicyKeyFileName)))
	daily.importDiverged(t, root)
	daily.expectResults(t, time.Now(), identity.ErrRevokedCertificate, previous)
	daily.expectResults(t, time.Now(), nil, current)
}

func TestUndecidedImportContinuesTheLongestFork(t *testing.T) {
	network := createNetwork(t)
	stale := openCopy(t, network.directory)
	for port, signer := range []*Network{stale, network, network, network} {
		requireSuccess(t, signer.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{uint16(port)}}, false))
	}
	if longest := network.manifest; identitytest.RequireValue(network.Import(nil, stale.signed, network.signed)) || !network.manifest.Extends(longest) {
		t.Errorf("the result has serial %d, expected a successor of serial %d", network.manifest.GetLatestSerial(), longest.GetLatestSerial())
	}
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

func FuzzLoadChangeLog(f *testing.F) {
	network := createNetwork(f)
	identitytest.RequireValue(network.RevokeUsers([][]User{{{ID: 7}}}))
	path := network.getPath(changeLogFileName)
	f.Add([]byte(readTestFile(path)))
	f.Add([]byte(`{"format_version":2}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		requireSuccess(t, os.WriteFile(path, content, 0o600))
		log, err := network.loadChangeLog()
		if err != nil {
			expectError(t, err, path)
			return
		}
		requireSuccess(t, network.storeChangeLog(log))
		if stored := identitytest.RequireValue(network.loadChangeLog()); !slices.Equal(stored.Pulled, log.Pulled) || len(stored.Signed) != len(log.Signed) {
			t.Errorf("stored %+v, and loaded %+v", log, stored)
		}
	})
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
		identitytest.RequireValue(published.RotateRoot(published.getPath(SuccessorKeyFileName)))
		if requireSuccess(t, restored.revokeNames("alice")); rotatesPolicyKey {
			requireSuccess(t, restored.RotatePolicyKey())
		}
		_, err := restored.Import(published.signed)
		expectError(t, err, "rotate-root")
		_, err = restored.RotateRoot(published.getPath(SuccessorKeyFileName))
		requireSuccess(t, errors.Join(err, identity.NewStaticManifestStore(published.manifest).Update(restored.signed)))
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
	}
}

func TestRootRotationMergesABackupWithAConflictingRootChain(t *testing.T) {
	for _, conflictingCount := range []int{1, 2, 3} {
		published := createNetwork(t)
		invitation := published.inviteUser("alice", InviteOptions{})
		restored := openCopy(t, published.directory)
		for network, rotationCount := range map[*Network]int{published: 2, restored: conflictingCount} {
			for range rotationCount {
				identitytest.RequireValue(network.RotateRoot(network.getPath(SuccessorKeyFileName)))
			}
		}
		requireSuccess(t, restored.revokeNames("alice"))
		_, err := restored.Import(published.signed)
		expectError(t, err, "rotate-root")
		_, err = restored.RotateRoot(published.getPath(SuccessorKeyFileName))
		requireSuccess(t, errors.Join(err, identity.NewStaticManifestStore(published.manifest).Update(restored.signed)))
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
		restored.expectResults(t, time.Now(), nil, restored.inviteUser("bob", InviteOptions{}))
	}
}
