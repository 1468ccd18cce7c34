package operator

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func (n *Network) addOwnIssuer(name string) error {
	return n.AddIssuer(name, identitytest.RequireValue(LoadOrCreateIssuerKey(n.directory)))
}

func TestRemovedIssuerReturnsOnlyIfRestored(t *testing.T) {
	network := createNetwork(t)
	requireSuccess(t, network.addOwnIssuer("sign-up"))
	invitation := network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, network.RemoveIssuer("sign-up"))
	for _, name := range []string{"sign-up", "other"} {
		expectError(t, network.addOwnIssuer(name), "this key was removed")
	}
	network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, invitation)
	requireSuccess(t, network.RestoreIssuer("sign-up", identitytest.RequireValue(LoadOrCreateIssuerKey(network.directory))))
	network.expectResults(t, time.Now(), nil, invitation)
}

func TestRevocationByNameCoversAnUnrecordedInvitationOfANewKey(t *testing.T) {
	for _, changeKey := range []func(*Network) error{
		func(n *Network) error { return n.addOwnIssuer("sign-up") },
		func(n *Network) error { _, err := n.RotateRoot(n.getPath(SuccessorKeyFileName)); return err },
	} {
		network := createNetwork(t)
		recorded := network.inviteUser("alice", InviteOptions{})
		requireSuccess(t, changeKey(network))
		restored := openCopy(t, network.directory)
		unrecorded := network.inviteUser("alice", InviteOptions{Reissues: true})
		time.Sleep(2 * time.Millisecond) // A reissue is dated one millisecond ahead.
		requireSuccess(t, restored.revokeNames("alice"))
		restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, recorded, unrecorded)
		restored.expectResults(t, time.Now(), nil, restored.inviteUser("alice", InviteOptions{}))
	}
}

func TestFailedReissueRecordsNoInvitation(t *testing.T) {
	network := createNetwork(t)
	network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, errors.Join(os.Remove(network.GetManifestPath()), os.Mkdir(network.GetManifestPath(), 0o700)))
	_, err := network.InviteUsers([]string{"alice", "bob"}, InviteOptions{Reissues: true})
	if expectError(t, err, identity.ManifestFileName); len(identitytest.RequireValue(network.ListUsers())) != 1 {
		t.Error("the failed command has recorded an invitation")
	}
}

func TestIssuerWithoutThePolicyKeyCanPullAfterItPulledTheLoserOfARace(t *testing.T) {
	winner := createNetwork(t)
	loser, issuer := openCopy(t, winner.directory), openCopy(t, winner.directory, RootKeyFileName, SuccessorKeyFileName, PolicyKeyFileName)
	identitytest.RequireValue(loser.RevokeUsers([][]User{{{ID: 8}}}))
	identitytest.RequireValue(winner.RevokeUsers([][]User{{{ID: 7}}}))
	identitytest.RequireValue(issuer.Import(loser.set.Encode()))
	issuer.importRecords(t, winner)
}

func TestRevocationOfAnEarlierIDKeepsTheInvitationOfANewKey(t *testing.T) {
	network := createNetwork(t)
	network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, network.addOwnIssuer("sign-up"))
	current := network.inviteUser("alice", InviteOptions{Reissues: true})
	requireSuccess(t, network.revokeNames(fmt.Sprint(identitytest.RequireValue(network.ListUsers())[0].ID)))
	network.expectResults(t, time.Now(), nil, current)
}

func TestRevocationOfAFormat1IDCoversLaterInvitationsOfItsKey(t *testing.T) {
	for _, variant := range []string{"recorded", "unrecorded", "rotated"} {
		t.Run(variant, func(t *testing.T) {
			network := openCopy(t, "testdata/v1/network")
			records := identitytest.RequireValue(network.FindUsers([]string{"alice"}))[0]
			reissued := network.inviteUser("alice", InviteOptions{Reissues: true})
			switch variant {
			case "unrecorded":
				requireSuccess(t, network.removeUsers(identitytest.RequireValue(network.FindUsers([]string{"alice"}))[0][1:]))
			case "rotated":
				identitytest.RequireValue(network.RotateRoot(network.getPath(SuccessorKeyFileName)))
			}
			requireSuccess(t, network.revokeNames(fmt.Sprint(records[0].ID)))
			network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, reissued)
		})
	}
}

func TestImportKeepsAnUnpublishedRemovalOfAnIssuer(t *testing.T) {
	network := createNetwork(t)
	requireSuccess(t, network.addOwnIssuer("sign-up"))
	invitation := network.inviteUser("alice", InviteOptions{})
	// The second removal follows a restoration.
	for user := range wire.UserID(2) {
		published := openCopy(t, network.directory)
		identitytest.RequireValue(published.RevokeUsers([][]User{{{ID: user}}}))
		requireSuccess(t, network.RemoveIssuer("sign-up"))
		network.importRecords(t, published)
		if network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, invitation); len(network.manifest.Issuers) > 0 {
			t.Fatal("the manifest lists the removed issuer")
		}
		outdated := openCopy(t, network.directory)
		identitytest.RequireValue(outdated.RevokeUsers([][]User{{{ID: 7}}}))
		requireSuccess(t, network.RestoreIssuer("sign-up", identitytest.RequireValue(LoadOrCreateIssuerKey(network.directory))))
		outdated.importRecords(t, network)
		outdated.expectResults(t, time.Now(), nil, invitation)
	}
	if users := network.manifest.Policy.Revocations; len(users) != 2 {
		t.Errorf("the revoked users are %v, expected 0 and 1", users)
	}
}

func TestUnrecordedReissueOfAFormat1UserIsRevokedBesideAnIssuingKey(t *testing.T) {
	for _, command := range []string{"revoke NAME", "revoke ID", "invite --reissue"} {
		t.Run(command, func(t *testing.T) {
			reissued := openCopy(t, "testdata/v1/network").inviteUser("alice", InviteOptions{Reissues: true})
			restored := openCopy(t, "testdata/v1/network")
			requireSuccess(t, restored.addOwnIssuer("sign-up"))
			time.Sleep(2 * time.Millisecond) // A reissue is dated one millisecond ahead.
			switch command {
			case "revoke NAME":
				requireSuccess(t, restored.revokeNames("alice"))
			case "revoke ID":
				requireSuccess(t, restored.revokeNames(fmt.Sprint(identitytest.RequireValue(restored.FindUsers([]string{"alice"}))[0][0].ID)))
			default:
				restored.expectResults(t, time.Now(), nil, restored.inviteUser("alice", InviteOptions{Reissues: true}))
			}
			restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, reissued)
		})
	}
}

func TestRevocationOfAReissuedFormat1IDKeepsTheInvitationOfANewKey(t *testing.T) {
	network := openCopy(t, "testdata/v1/network")
	firstID := identitytest.RequireValue(network.FindUsers([]string{"alice"}))[0][0].ID
	reissued := network.inviteUser("alice", InviteOptions{Reissues: true})
	requireSuccess(t, network.addOwnIssuer("sign-up"))
	current := network.inviteUser("alice", InviteOptions{Reissues: true})
	requireSuccess(t, network.revokeNames(fmt.Sprint(firstID)))
	network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, reissued)
	network.expectResults(t, time.Now(), nil, current)
}

func TestRemovedIssuerIsNoRevokedUser(t *testing.T) {
	network := createNetwork(t)
	requireSuccess(t, network.addOwnIssuer("sign-up"))
	requireSuccess(t, network.RemoveIssuer("sign-up"))
	if users, keys := network.manifest.Policy.Revocations, network.manifest.RemovedIssuers; len(users) != 0 || len(keys) != 1 {
		t.Errorf("the manifest has the revoked users %v and %d removed issuers, expected none and 1", users, len(keys))
	}
}
