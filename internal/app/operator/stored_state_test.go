package operator

import (
	"errors"
	"os"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
)

func readTestFile(path string) string { return string(identitytest.RequireValue(os.ReadFile(path))) }

func TestRepeatedRevocationKeepsThatOfFormat1(t *testing.T) {
	network := openCopy(t, "testdata/v1/network")
	user := network.manifest.RevokedUsers[0]
	for range 3 {
		identitytest.RequireValue(network.RevokeUsers([][]User{{{ID: user}}}))
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/bob-revoked.txt"))
	}
}

// Release eb34efd wrote testdata/v2 from testdata/v1: it invited carol and dave, revoked carol, denied example.com, rotated
// both keys, and revoked the first ID of bob again, which overflowed the time of that revocation. Never regenerate it.
func TestFormat2StateKeepsItsEffectAndRegainsAnOverflowedRevocation(t *testing.T) {
	network := openCopy(t, "testdata/v2/network")
	nodeStore := identitytest.RequireValue(identity.OpenManifestStore("", nil))
	requireSuccess(t, nodeStore.Update([]byte(readTestFile("testdata/v2/manifest-before-overflow.json"))))
	for range 2 {
		requireSuccess(t, nodeStore.Update(network.set.Encode()))
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/bob-revoked.txt"), readTestFile("testdata/v2/carol-revoked.txt"))
		network.expectResults(t, time.Now(), nil, readTestFile("testdata/v1/alice.txt"), readTestFile("testdata/v1/bob.txt"), readTestFile("testdata/v2/dave.txt"))
		if !nodeStore.Get().Policy.IsDomainDenied("example.com") {
			t.Error("example.com is not denied")
		}
		identitytest.RequireValue(network.RotateRoot(network.getPath(SuccessorKeyFileName)))
	}
}

func TestLostOrRestoredManifestReplacesNoKey(t *testing.T) {
	network := openCopy(t, "testdata/v1/network")
	format1 := network.set.Encode()
	requireSuccess(t, network.revokeNames("alice"))
	requireSuccess(t, network.Close())
	expectKeys := func() {
		t.Helper()
		for _, role := range []keyRole{rootRole, successorRole, policyRole} {
			_, err := role.readKey(network.getPath(role.fileName), network.manifest)
			requireSuccess(t, err)
		}
	}

	requireSuccess(t, os.Remove(network.GetManifestPath()))
	for _, open := range []func(string) (*Network, error){OpenNetwork, CreateNetwork} {
		_, err := open(network.directory)
		expectError(t, err, "copy that file")
		expectKeys()
	}

	requireSuccess(t, os.WriteFile(network.GetManifestPath(), format1, 0o600))
	restored := identitytest.RequireValue(OpenNetwork(network.directory))
	defer restored.Close()
	requireSuccess(t, restored.revokeNames("bob"))
	expectKeys()
}

func TestUncommittedRootRotationLeavesNoCopyOfTheSuccessor(t *testing.T) {
	network := createNetwork(t)
	successorPath, copyName, temporaryName := network.getPath(SuccessorKeyFileName), RootKeyFileName+newSuffix, "."+RootKeyFileName+newSuffix+".123"
	requireSuccess(t, os.Mkdir(network.getPath(PolicyKeyFileName+newSuffix), 0o700))
	if _, err := network.RotateRoot(successorPath); err == nil || identity.HasAnyFile(network.directory, copyName) {
		t.Errorf("the rotation returned %v, expected an error and no %s", err, copyName)
	}
	for _, name := range []string{copyName, temporaryName} {
		requireSuccess(t, os.WriteFile(network.getPath(name), []byte(readTestFile(successorPath)), 0o600))
	}
	if identity.HasAnyFile(openCopy(t, network.directory).directory, copyName, temporaryName) {
		t.Error("the copies of a killed rotation remain after the next command")
	}
}

func TestErrorAfterTheCommitSaysThatTheChangeIsStored(t *testing.T) {
	network := createNetwork(t)
	requireSuccess(t, os.Mkdir(network.getPath(PolicyKeyFileName+oldSuffix), 0o700))
	expectError(t, network.RotatePolicyKey(), "is stored")
}

func TestInvitationWorksBeforeARootRotationIsPublished(t *testing.T) {
	knownbug.ExpectFailure(t, "procedure-8", "not of this network", func(t *testing.T) {
		published := createNetwork(t)
		rotated := openCopy(t, published.directory)
		identitytest.RequireValue(rotated.RotateRoot(rotated.getPath(SuccessorKeyFileName)))
		rotated.inviteUser("alice", InviteOptions{})
		requireSuccess(t, identitytest.RequireValue(rotated.ListUsers())[0].Check(published.manifest, time.Now()))
	})
}

func TestInvitationWorksBeforeTheConversionOfFormat1IsPublished(t *testing.T) {
	published, converted, fork := openCopy(t, "testdata/v1/network"), openCopy(t, "testdata/v1/network"), openCopy(t, "testdata/v1/network")
	requireSuccess(t, errors.Join(converted.revokeNames("alice"), fork.revokeNames("alice")))
	invitation := identitytest.RequireValue(identity.ParseInvitation(converted.inviteUser("carol", InviteOptions{})))
	store := identitytest.RequireValue(invitation.Network.OpenStore(""))
	requireSuccess(t, store.Update(published.set.Encode()))
	requireSuccess(t, published.manifest.VerifyCertificate(&invitation.Credential.Certificate, invitation.Credential.Key.Public, time.Now()))
	expectError(t, store.Update(identity.StripPolicy(fork.set.Encode())), "another successor")
	requireSuccess(t, store.Update(identity.StripPolicy(converted.set.Encode())))
	expectError(t, store.Update(published.set.Encode()), "older")

	identitytest.RequireValue(converted.RotateRoot(converted.getPath(SuccessorKeyFileName)))
	expectError(t, identitytest.RequireValue(converted.manifest.GetNetwork().OpenStore("")).Update(published.set.Encode()), "older")
}
