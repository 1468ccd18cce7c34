package operator

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func (n *Network) inviteUser(name string, options InviteOptions) string {
	return identitytest.RequireValue(n.InviteUsers([]string{name}, options))[0]
}

func (n *Network) revokeNames(names ...string) error {
	groups, err := n.FindUsers(names)
	if err == nil {
		_, err = n.RevokeUsers(groups)
	}
	return err
}

// expectResults checks each invitation as a new sender and a gateway do.
func (n *Network) expectResults(t *testing.T, now time.Time, expected error, invitations ...string) {
	t.Helper()
	for index, text := range invitations {
		invitation := identitytest.RequireValue(identity.ParseInvitation(text))
		store := identitytest.RequireValue(invitation.Network.OpenStore(n.GetManifestPath()))
		if err := store.Get().VerifyCertificate(&invitation.Credential.Certificate, invitation.Credential.Key.Public, now); !errors.Is(err, expected) {
			t.Errorf("invitation %d returned %v, expected %v", index, err, expected)
		}
	}
}

// openCopy opens a copy of a state directory without the files in omitted.
func openCopy(t *testing.T, directory string, omitted ...string) *Network {
	copied := t.TempDir()
	requireSuccess(t, os.CopyFS(copied, os.DirFS(directory)))
	for _, name := range omitted {
		requireSuccess(t, os.Remove(filepath.Join(copied, name)))
	}
	network := identitytest.RequireValue(OpenNetwork(copied))
	t.Cleanup(func() { requireSuccess(t, network.Close()) })
	return network
}

func expectError(t *testing.T, err error, substring string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), substring) {
		t.Errorf("error is %v, expected one with %q", err, substring)
	}
}

// The program of format 1 wrote testdata/v1: it invited alice and bob, revoked bob and invited him again. Never regenerate it.
func TestFormat1StateKeepsItsEffectThroughConversionAndRotation(t *testing.T) {
	readFixture := func(name string) string { return string(identitytest.RequireValue(os.ReadFile("testdata/v1/" + name))) }
	network, alice, bob := openCopy(t, "testdata/v1/network"), readFixture("alice.txt"), readFixture("bob.txt")
	nodeStore := identitytest.RequireValue(identitytest.RequireValue(identity.ParseNetwork(readFixture("network.txt"))).OpenStore(""))
	carol := network.inviteUser("carol", InviteOptions{})
	for _, change := range []func() error{
		func() error { return nil },
		func() error { return network.AddGateway(generateNode(t, "gateway-1", 2)) },
		func() error { _, err := network.RotateRoot(network.getPath(SuccessorKeyFileName)); return err },
	} {
		requireSuccess(t, change())
		requireSuccess(t, nodeStore.Update(network.set.Encode()))
		network.expectResults(t, time.Now().AddDate(100, 0, 0), nil, alice, bob, carol)
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readFixture("bob-revoked.txt"))
	}
	reissued := network.inviteUser("bob", InviteOptions{Reissues: true})
	requireSuccess(t, network.revokeNames("alice"))
	network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, alice, bob)
	requireSuccess(t, network.RemoveIssuer("root-1"))
	network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, carol)
	network.expectResults(t, time.Now(), nil, reissued)
}

func TestInvitationsExpireAndAreReissuedWithTheSameUserID(t *testing.T) {
	network, expiry := createNetwork(t), time.Now().Add(time.Hour)
	invitations := []string{network.inviteUser("alice", InviteOptions{ExpiryTime: expiry})}
	network.expectResults(t, expiry.Add(-time.Second), nil, invitations...)
	network.expectResults(t, expiry, identity.ErrExpiredCertificate, invitations...)
	for range 3 {
		reissued := network.inviteUser("alice", InviteOptions{Reissues: true})
		network.expectResults(t, expiry, nil, reissued)
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitations...)
		invitations = append(invitations, reissued)
	}
	if users := identitytest.RequireValue(network.ListUsers()); users[0].ID != users[3].ID {
		t.Errorf("the user ID changed: %+v", users)
	}
}

func TestBulkChangesApplyToAllUsersOrNone(t *testing.T) {
	network := createNetwork(t)
	invitations := identitytest.RequireValue(network.InviteUsers([]string{"alice", "bob"}, InviteOptions{}))
	for last, expected := range map[string]string{"bob": "already has", "carol": "twice", " ": "printable"} {
		_, err := network.InviteUsers([]string{"carol", last}, InviteOptions{})
		expectError(t, err, expected)
	}
	expectError(t, network.revokeNames("alice", "carol"), `"carol"`)
	network.expectResults(t, time.Now(), nil, invitations...)
	requireSuccess(t, network.revokeNames("alice", fmt.Sprint(identitytest.RequireValue(network.ListUsers())[1].ID)))
	network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitations...)
}

func TestRestoredBackupUndoesNoRevocationAndRevokesUnrecordedInvitations(t *testing.T) {
	network := createNetwork(t)
	alice, bob := network.inviteUser("alice", InviteOptions{}), network.inviteUser("bob", InviteOptions{})
	restored := openCopy(t, network.directory)
	requireSuccess(t, network.revokeNames("alice"))
	unrecorded := network.inviteUser("alice", InviteOptions{})

	requireSuccess(t, errors.Join(restored.revokeNames("bob"), restored.AddGateway(generateNode(t, "gateway", 2))))
	restored.importRecords(t, network)
	restored.expectResults(t, time.Now(), nil, unrecorded)
	requireSuccess(t, restored.revokeNames("alice"))
	restored.expectResults(t, time.Now(), identity.ErrRevokedCertificate, alice, bob, unrecorded)
}

func TestDelegatedKeysInviteAndRevokeWithoutTheRootKey(t *testing.T) {
	network := createNetwork(t)
	online := openCopy(t, network.directory, RootKeyFileName, SuccessorKeyFileName)
	requireSuccess(t, network.AddIssuer("sign-up", identitytest.RequireValue(LoadOrCreateIssuerKey(online.directory))))
	_, err := online.InviteUsers([]string{"alice"}, InviteOptions{})
	expectError(t, err, issuerKeyFileName)
	identitytest.RequireValue(online.Import(network.set.Encode()))
	alice, bob, namesake := online.inviteUser("alice", InviteOptions{}), online.inviteUser("bob", InviteOptions{}), network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, online.revokeNames("alice"))
	expectError(t, online.RemoveDirectory("directory"), RootKeyFileName)

	identitytest.RequireValue(network.Import(online.set.Encode()))
	network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, alice)
	network.expectResults(t, time.Now(), nil, bob, namesake)
	requireSuccess(t, errors.Join(network.RemoveIssuer("sign-up"), network.RotatePolicyKey()))
	network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, bob)
	identitytest.RequireValue(online.Import(network.set.Encode()))
	expectError(t, online.revokeNames("bob"), PolicyKeyFileName)
}

func TestInterruptedRotationLeavesUsableKeys(t *testing.T) {
	before := createNetwork(t)
	after := openCopy(t, before.directory)
	identitytest.RequireValue(after.RotateRoot(after.getPath(SuccessorKeyFileName)))
	for _, name := range []string{RootKeyFileName, SuccessorKeyFileName, PolicyKeyFileName} {
		requireSuccess(t, os.Rename(after.getPath(name), before.getPath(name+newSuffix)))
	}
	for _, signed := range [][]byte{before.set.Encode(), after.set.Encode()} {
		requireSuccess(t, os.WriteFile(before.GetManifestPath(), signed, 0o600))
		reopened := openCopy(t, before.directory)
		requireSuccess(t, reopened.AddGateway(generateNode(t, "gateway", 2)))
		identitytest.RequireValue(reopened.RotateRoot(reopened.getPath(SuccessorKeyFileName)))
	}
}

func TestDenyListEntries(t *testing.T) {
	network := createNetwork(t)
	var entries identity.Restrictions
	for _, text := range []string{"*.Example.COM.", "bücher.example", "::ffff:192.0.2.0/120", ":6667"} {
		requireSuccess(t, ParseDenial(&entries, text))
	}
	for _, text := range []string{"70000", "192.0.2", "192.0.2.0/33", "https://example.com/", "example.com:443", "a b", "*"} {
		expectError(t, ParseDenial(&entries, text), "is not one domain")
	}
	for _, removes := range []bool{false, true} {
		requireSuccess(t, network.EditRestrictions(entries, removes))
		policy := &network.manifest.Policy
		for index, isDenied := range []bool{policy.IsDomainDenied("WWW.example.com."), policy.IsDomainDenied("xn--bcher-kva.example"), policy.IsPortDenied(6667), policy.IsAddressDenied(netip.MustParseAddr("192.0.2.9"))} {
			if isDenied == removes || policy.IsDomainDenied("badexample.com") {
				t.Errorf("entry %d is denied: %t, after removal: %t", index, isDenied, removes)
			}
		}
	}
	expectError(t, network.EditRestrictions(entries, true), "no entry")
}

func FuzzParseRestrictions(f *testing.F) {
	for _, seed := range []string{"example.com", "ü.example", "::ffff:0:0/96", "fe80::1%eth0", "80", "00000000000000ff"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var entries identity.Restrictions
		_, _ = ParseDenial(&entries, text), ParseBan(&entries, text)
		entries.Normalize()
		if slices.ContainsFunc(entries.DeniedDomains, func(domain string) bool { return !entries.IsDomainDenied("a." + domain) }) ||
			slices.ContainsFunc(entries.DeniedPrefixes, func(prefix netip.Prefix) bool {
				return !entries.IsAddressDenied(prefix.Addr()) || !entries.IsRelayBanned(0, prefix.Addr())
			}) {
			t.Errorf("%q was accepted but matches nothing", text)
		}
	})
}

func BenchmarkInvite150000AndRevoke5000(b *testing.B) {
	names := make([]string, 150_000)
	for index := range names {
		names[index] = fmt.Sprint("user-", index)
	}
	for b.Loop() {
		network := createNetwork(b)
		identitytest.RequireValue(network.InviteUsers(names, InviteOptions{}))
		startTime := time.Now()
		requireSuccess(b, network.revokeNames(names[:5000]...))
		b.ReportMetric(time.Since(startTime).Seconds(), "revoke-s")
	}
}

func TestNodeInTheOperatorsDirectoryKeepsUnpublishedRevocations(t *testing.T) {
	network := createNetwork(t)
	invitation := network.inviteUser("alice", InviteOptions{})
	other := openCopy(t, network.directory)
	requireSuccess(t, errors.Join(network.revokeNames("alice"), other.AddGateway(generateNode(t, "added", 9))))
	store := identitytest.RequireValue(network.manifest.GetNetwork().OpenStore(network.GetManifestPath()))
	requireSuccess(t, store.Update(identity.StripPolicy(other.set.Encode())))
	expectError(t, store.Flush(), "its own state directory")
	openCopy(t, network.directory).expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
}

func TestRevocationByIDCoversAnIssuerWhoseClockIsAhead(t *testing.T) {
	network := createNetwork(t)
	key := identitytest.RequireValue(network.loadIssuingKey())
	certificate := prepareCertificate(key, "alice")
	certificate.IssueTime = identity.NewTimestamp(time.Now().Add(26 * time.Hour))
	invitation := identitytest.RequireValue(signInvitations(network.manifest.GetNetwork(), key, []identity.Certificate{certificate}))[0]
	for range 2 {
		network.expectResults(t, time.Now(), nil, invitation)
		identitytest.RequireValue(network.RevokeUsers([][]User{{{ID: certificate.User}}}))
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, invitation)
		invitation = network.inviteUser("alice", InviteOptions{})
	}
}
