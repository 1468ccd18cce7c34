package operator

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

// Both machines rotate the same root key, and so commit to different successors.
func TestBackupWithAConflictingRootChainLosesNoRevocationSilently(t *testing.T) {
	for _, revokesFirst := range []bool{true, false} {
		for _, conflictingCount := range []int{1, 2, 3} {
			t.Run(fmt.Sprintf("revokesFirst=%t conflictingCount=%d", revokesFirst, conflictingCount), func(t *testing.T) {
				published := createNetwork(t)
				revoked, valid := published.inviteUser("alice", InviteOptions{}), published.inviteUser("bob", InviteOptions{})
				restored := openCopy(t, published.directory)
				requireSuccess(t, errors.Join(published.rotateRoot(), published.rotateRoot()))
				if revokesFirst {
					requireSuccess(t, restored.revokeNames("alice"))
				}
				for range conflictingCount {
					requireSuccess(t, restored.rotateRoot())
				}
				if !revokesFirst {
					requireSuccess(t, restored.revokeNames("alice"))
				}
				// The chains share the first new root key. No node accepts a later one, so the operator must repeat what its policy key has signed.
				hasDiscarded := restored.importRecords(t, published)
				if hasDiscarded != (!revokesFirst && conflictingCount > 1) {
					t.Errorf("Import reports discarded records: %t", hasDiscarded)
				}
				identitytest.RequireValue(restored.RotateRoot(published.getPath(SuccessorKeyFileName)))
				if hasDiscarded {
					requireSuccess(t, restored.revokeNames("alice"))
				}
				requireSuccess(t, identity.NewStaticManifestStore(published.manifest).Update(restored.set.Encode()))
				restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, revoked)
				restored.expectResults(t, time.Now(), nil, valid, restored.inviteUser("carol", InviteOptions{}))
			})
		}
	}
}

func TestImportOfALaterFormat1ManifestKeepsARevocation(t *testing.T) {
	restored := openCopy(t, "testdata/v1/network")
	format1 := *restored.manifest
	format1.Serial += 2
	signed := identitytest.RequireValue(identity.SignManifest(format1, identitytest.RequireValue(restored.loadKey(rootRole, &format1))))
	requireSuccess(t, restored.revokeNames("alice"))
	if identitytest.RequireValue(restored.Import(signed)) {
		t.Error("Import reports discarded records")
	}
	store := identity.NewStaticManifestStore(&format1)
	requireSuccess(t, store.Update(restored.set.Encode()))
	restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile("testdata/v1/alice.txt"))
}
