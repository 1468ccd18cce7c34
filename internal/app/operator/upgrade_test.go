package operator

import (
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

// Commit 281441b wrote this fixture. It set two carriers and invited heidi. Never regenerate it.
func TestStateWithCarriersOpensWhole(t *testing.T) {
	network, invitation := openCopy(t, "testdata/v2-281441b/network"), readTestFile("testdata/v2-281441b/heidi.txt")
	expected := []string{"https://front.example/a", "dns:t.example"}
	for _, change := range []func() error{func() error { return nil }, network.RotatePolicyKey, network.rotateRoot, network.DiscardReplacedKeys} {
		requireSuccess(t, change())
		network.expectResults(t, time.Now(), nil, invitation)
		parsed := identitytest.RequireValue(identity.ParseInvitation(invitation))
		sender := identitytest.RequireValue(parsed.Network.OpenStore(""))
		requireSuccess(t, sender.Update(network.set.GetSignedManifest()))
		if !slices.Equal(sender.Get().Directories[0].Carriers, expected) || !slices.Equal(parsed.Network.Directories[0].Carriers, expected) {
			t.Errorf("the sender has %+v and the invitation %+v, expected the carriers %v", sender.Get().Directories, parsed.Network.Directories, expected)
		}
	}
}

// Release de06272 wrote manifest-unpublished.json from manifest-before-undeny.json. Its serial is above the published one.
func TestOnlyALaterSnapshotContinuesTheStoredOne(t *testing.T) {
	readSet := func(name string) *identity.RecordSet {
		return identitytest.RequireValue(ReadRecords(releaseFixture + name))
	}
	earlier, published, unpublished := readSet("manifest-before-undeny.json"), readSet("network/manifest.json"), readSet("manifest-unpublished.json")
	if !unpublished.GetManifest().Includes(published.GetManifest()) {
		t.Fatal("the unpublished manifest does not outrank the published one")
	}
	if !earlier.ContinuesSnapshots(published) || published.ContinuesSnapshots(earlier) || published.ContinuesSnapshots(unpublished) {
		t.Error("a node would ignore the published manifest, or start with another")
	}
}

func listUserNames(network *Network) (names []string) {
	for _, user := range identitytest.RequireValue(network.ListUsers()) {
		names = append(names, user.Name)
	}
	return names
}

func TestTornCreationOfTheUserDatabaseLosesNoUser(t *testing.T) {
	converted := openCopy(t, releaseFixture+"network")
	expected, content := listUserNames(converted), readTestFile(converted.getPath(userDatabaseFileName))
	for _, size := range []int{0, 100, os.Getpagesize(), 3 * os.Getpagesize()} {
		directory := t.TempDir()
		requireSuccess(t, errors.Join(os.CopyFS(directory, os.DirFS(releaseFixture+"network")), os.WriteFile(directory+"/"+userDatabaseFileName+newSuffix, []byte(content[:size]), 0o600)))
		network := openCopy(t, directory)
		if names := listUserNames(network); !slices.Equal(names, expected) || readTestFile(network.getPath(usersFileName+oldSuffix)) != readTestFile(releaseFixture+"network/"+usersFileName) {
			t.Errorf("after a write of %d bytes the users are %v, expected %v and the unchanged %s", size, names, expected, usersFileName)
		}
	}
}

// bbolt syncs a transaction's pages before it overwrites one of the first two, so a power loss can cut either write short.
func TestTornInvitationLosesNoEarlierUser(t *testing.T) {
	network := openCopy(t, releaseFixture+"network")
	path, headerSize := network.getPath(userDatabaseFileName), 2*os.Getpagesize()
	expected, before := listUserNames(network), readTestFile(path)
	network.inviteUser("ivan", InviteOptions{})
	after := readTestFile(path)
	var contents []string
	for size := headerSize; size < len(after); size += 2048 {
		contents = append(contents, before[:headerSize]+after[headerSize:size]+before[min(size, len(before)):])
	}
	for _, pageStart := range []int{0, os.Getpagesize()} {
		for size := pageStart; size <= pageStart+96; size += 8 {
			contents = append(contents, after[:size]+before[size:headerSize]+after[headerSize:])
		}
	}
	for index, content := range contents {
		requireSuccess(t, os.WriteFile(path, []byte(content), 0o600))
		network.inviteUser("judy", InviteOptions{})
		if names := slices.DeleteFunc(listUserNames(network), func(name string) bool { return name == "ivan" }); !slices.Equal(names, append(slices.Clone(expected), "judy")) {
			t.Fatalf("after torn write %d the users are %v, expected %v and judy", index, names, expected)
		}
	}
}
