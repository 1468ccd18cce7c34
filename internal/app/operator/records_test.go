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
	"lirra.example/lirra/internal/wire"
)

// Release de06272 wrote this fixture. It invited erin, frank and grace, removed two issuers and restored one, removed a gateway, added an entry to
// each list and a flow log, reversed the denial of port 8080, rotated the policy key, and revoked frank and grace. The operator and the directory
// were then restored to before the revocation of grace, which only the gateway's retained file has. Never regenerate it.
const releaseFixture = "testdata/v2-de06272/"

func TestStateOfReleaseDe06272OpensWhole(t *testing.T) {
	network, gatewayDirectory := openCopy(t, releaseFixture+"network"), t.TempDir()
	requireSuccess(t, os.CopyFS(gatewayDirectory, os.DirFS(releaseFixture+"gateway")))
	gateway := identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(gatewayDirectory, identity.ManifestFileName), nil))
	// A node's --manifest usually names the file of its first start.
	if err := gateway.Update([]byte(readTestFile(releaseFixture + "manifest-before-undeny.json"))); !errors.Is(err, identity.ErrOutdatedManifest) {
		t.Errorf("the earlier manifest returned %v", err)
	}
	requireSuccess(t, errors.Join(gateway.Flush(), gateway.GetRecordsWarning()))
	identitytest.RequireValue(network.Import(gateway.GetSigned()))
	expectedRules := (&identity.Restrictions{
		BannedRelays: []wire.RelayID{0x84982ad17fa88003}, BannedPrefixes: []netip.Prefix{netip.MustParsePrefix("198.51.100.0/24")},
		DeniedDomains: []string{"example.com"}, DeniedPrefixes: []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}, DeniedPorts: []uint16{6667},
	}).ListRules()
	for _, change := range []func() error{func() error { return nil }, network.rotateRoot, network.RotatePolicyKey, network.DiscardReplacedKeys} {
		requireSuccess(t, change())
		network.expectResults(t, time.Now(), nil, readTestFile(releaseFixture+"erin.txt"), readTestFile(releaseFixture+"restored-issuer.txt"))
		network.expectResults(t, time.Now(), identity.ErrRevokedCertificate, readTestFile(releaseFixture+"frank-revoked.txt"), readTestFile(releaseFixture+"grace-retained.txt"))
		network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, readTestFile(releaseFixture+"removed-issuer.txt"))
		m, users := network.manifest, identitytest.RequireValue(network.ListUsers())
		if !slices.Equal(m.Policy.ListRules(), expectedRules) || m.FlowLogRetention != 7*24*time.Hour || len(m.Policy.Revocations) != 4 || len(m.RemovedIssuers) != 1 || len(users) != 3 || users[0].Name != "erin" {
			t.Errorf("the state is %+v with users %+v", m, users)
		}
	}
	former := generateNode(t, "former", 2)
	former.PublicKey = readTestFile(releaseFixture + "former-gateway.txt")
	if requireSuccess(t, network.AddGateway(former)); uint64(network.manifest.Gateways[1].ID) >= network.manifest.Serial {
		t.Error("the former gateway has a new ID")
	}
}

func TestRuleOfASnapshotCanBeReversed(t *testing.T) {
	network := openCopy(t, releaseFixture+"network")
	requireSuccess(t, network.EditRestrictions(identity.Restrictions{DeniedPorts: []uint16{6667}}, true))
	for _, name := range []string{"manifest-before-undeny.json", "gateway/manifest.json"} {
		if identitytest.RequireValue(network.Import([]byte(readTestFile(releaseFixture + name)))); len(network.manifest.Policy.DeniedPorts) > 0 {
			t.Errorf("%s denies the ports %v again", name, network.manifest.Policy.DeniedPorts)
		}
	}
}

func TestRetainedFileOfADiscardedKeyIsIgnoredAndACorruptOneIsReported(t *testing.T) {
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS(releaseFixture+"gateway")))
	requireSuccess(t, errors.Join(os.WriteFile(filepath.Join(directory, "published.json"), []byte(`{"forced_epoch":2}`), 0o600), os.WriteFile(filepath.Join(directory, "retained-0.json"), nil, 0o600)))
	store := identitytest.RequireValue(identity.OpenManifestStore(filepath.Join(directory, identity.ManifestFileName), nil))
	if expectError(t, store.GetRecordsWarning(), "retained-0.json"); len(store.Get().Policy.Revocations) != 3 {
		t.Errorf("the revocations are %v, expected the 3 of manifest.json", store.Get().Policy.Revocations)
	}
}

func TestReplacedRootKeyCannotInvite(t *testing.T) {
	for _, network := range []*Network{createNetwork(t), openCopy(t, "testdata/v1/network")} {
		requireSuccess(t, network.UpdateManifest(func(*identity.Manifest) error { return nil }))
		var honest, forged []string
		for round := range 2 {
			name := fmt.Sprint("user-", round)
			honest = append(honest, network.inviteUser(name, InviteOptions{}))
			leaked := openCopy(t, network.directory, SuccessorKeyFileName)
			key := identitytest.RequireValue(leaked.loadIssuingKey())
			// The thief has the user list, and repeats each field of an honest certificate for a key of its own.
			certificates := []identity.Certificate{identitytest.RequireValue(identity.ParseInvitation(honest[round])).Credential.Certificate, {Subject: 7}}
			forged = append(append(forged, leaked.inviteUser("mallory", InviteOptions{})), identitytest.RequireValue(signInvitations(leaked.manifest.GetNetwork(), key, certificates[:2-round]))...)
			network.expectResults(t, time.Now(), nil, forged[3*round:]...)
			for _, change := range []func() error{network.rotateRoot, network.RotatePolicyKey, network.DiscardReplacedKeys} {
				requireSuccess(t, change())
				network.expectResults(t, time.Now(), nil, honest...)
				network.expectResults(t, time.Now(), identity.ErrInvalidCertificate, forged...)
			}
		}
		_, err := network.InviteUsers([]string{"user-0"}, InviteOptions{})
		expectError(t, err, "already has an invitation")
	}
}

func TestUnrecordedUserKeepsAccessThroughAReissueAfterARotation(t *testing.T) {
	network := createNetwork(t)
	restored := openCopy(t, network.directory)
	unrecorded := network.inviteUser("alice", InviteOptions{})
	requireSuccess(t, restored.rotateRoot())
	restored.expectResults(t, time.Now(), identity.ErrInvalidCertificate, unrecorded)
	restored.expectResults(t, time.Now(), nil, restored.inviteUser("alice", InviteOptions{Reissues: true}))
}

func TestUsedKeysDoNotYieldTheNextRootKey(t *testing.T) {
	network := createNetwork(t)
	for range 3 {
		leaked := openCopy(t, network.directory)
		requireSuccess(t, errors.Join(network.rotateRoot(), leaked.rotateRoot()))
		_, err := network.RotateRoot(leaked.getPath(SuccessorKeyFileName))
		expectError(t, err, "does not name the key")
		if key := identitytest.RequireValue(identity.LoadNodeKey(network.getPath(RootKeyFileName))); key.Predecessor != nil {
			t.Error("root.key holds another root key")
		}
		requireSuccess(t, errors.Join(leaked.rotateRoot(), leaked.AddGateway(generateNode(t, "rogue", 2))))
		merged, err := network.set.Merge(leaked.set.Encode(), network.manifest.GetEpoch())
		if m := merged.GetManifest(); !errors.Is(err, identity.ErrOtherSuccessor) || len(m.Gateways) > 0 || !m.RootKey.Equal(network.manifest.RootKey) {
			t.Errorf("the rotation with a copy of the used key returned %v and %+v", err, m)
		}
	}
}

func TestNewSuccessorRepeatsALostRootRotation(t *testing.T) {
	lost := createNetwork(t)
	restored := openCopy(t, lost.directory, SuccessorKeyFileName)
	requireSuccess(t, lost.rotateRoot())
	identitytest.RequireValue(restored.RotateRoot(lost.getPath(SuccessorKeyFileName)))
	if !slices.Equal(restored.manifest.RootChain, lost.manifest.RootChain) || len(restored.ListOutdatedKeyFiles()) > 0 {
		t.Errorf("the repetition has another root chain, or the outdated key files %v", restored.ListOutdatedKeyFiles())
	}
}

func TestRestoredUsersFileIsMergedOnce(t *testing.T) {
	network := openCopy(t, "testdata/v1/network")
	network.inviteUser("carol", InviteOptions{})
	requireSuccess(t, os.Rename(network.getPath(usersFileName+oldSuffix), network.getPath(usersFileName)))
	for _, opened := range []*Network{identitytest.RequireValue(ReadNetwork(network.directory)), openCopy(t, network.directory)} {
		var names []string
		for _, user := range identitytest.RequireValue(opened.ListUsers()) {
			names = append(names, user.Name)
		}
		if strings.Join(names, " ") != "alice bob bob carol" {
			t.Errorf("the users are %v", names)
		}
	}
}

func TestCorruptUserDatabaseIsAnErrorAndIsKept(t *testing.T) {
	network := createNetwork(t)
	network.inviteUser("alice", InviteOptions{})
	path := network.getPath(userDatabaseFileName)
	intact, pageSize := readTestFile(path), os.Getpagesize()
	for _, content := range []string{"text", intact[:2*pageSize], intact[:2*pageSize] + strings.Repeat("\xff", len(intact)-2*pageSize)} {
		requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := network.InviteUsers([]string{"bob"}, InviteOptions{})
		if expectError(t, err, path); readTestFile(path) != content {
			t.Error("the command has changed the corrupt file")
		}
	}
}

func BenchmarkOneInvitationAmong1500000(b *testing.B) {
	network, users := createNetwork(b), make([]User, 1_500_000)
	for index := range users {
		users[index] = User{Name: fmt.Sprint("user-", index), ID: wire.UserID(index) * 0x9e3779b97f4a7c15, IssueTime: time.Now(), Issuer: 1, Digest: make([]byte, 12)}
	}
	requireSuccess(b, errors.Join(network.addUsers(users), network.Close()))
	for index := 0; b.Loop(); index++ {
		opened := identitytest.RequireValue(OpenNetwork(network.directory))
		opened.inviteUser(fmt.Sprint("added-", index), InviteOptions{})
		requireSuccess(b, opened.Close())
	}
	b.ReportMetric(float64(identitytest.RequireValue(os.Stat(network.getPath(userDatabaseFileName))).Size()), "B/file")
}

func TestNoNodeGetsTheRegionOfDirectRoutes(t *testing.T) {
	node := generateNode(t, "gateway", 2)
	node.Region = new("Direct")
	expectError(t, createNetwork(t).AddGateway(node), "reserved")
}
