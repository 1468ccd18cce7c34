package identity_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func TestStoreRefusesOlderManifestAfterRestart(t *testing.T) {
	network, path := identitytest.NewNetwork(1), filepath.Join(t.TempDir(), identity.ManifestFileName)
	store := identitytest.RequireValue(identity.OpenManifestStore(path, network.Manifest.RootKey))
	if err := errors.Join(store.Update(network.SignManifest(5, 9, 3, 9)), store.Flush()); err != nil {
		t.Fatal(err)
	}
	store = identitytest.RequireValue(identity.OpenManifestStore(path, nil))
	var serials []uint64
	store.Subscribe(func(manifest *identity.Manifest) { serials = append(serials, manifest.Serial) })
	if err := store.Update(network.SignManifest(4)); !errors.Is(err, identity.ErrOutdatedManifest) {
		t.Errorf("serial 4 after 5 returned %v", err)
	}
	expectError(t, store.Update(identitytest.NewNetwork(2).SignManifest(9)), "another network")
	if err := errors.Join(store.Update(network.SignManifest(6)), store.Flush()); err != nil || !slices.Equal(serials, []uint64{5, 6}) {
		t.Errorf("the subscriber saw %v, expected [5 6]; error %v", serials, err)
	}
	if !identitytest.IsRevoked(store.Get(), 3) || !identitytest.IsRevoked(store.Get(), 9) || identitytest.IsRevoked(store.Get(), 4) {
		t.Errorf("a higher serial left the revocations %v", store.Get().Policy.Revocations)
	}
	_, err := identity.OpenManifestStore(path, identitytest.NewNetwork(2).Manifest.RootKey)
	expectError(t, err, "another network")
}

func TestConcurrentUpdatesStoreTheHighestSerial(t *testing.T) {
	network, path := identitytest.NewNetwork(1), filepath.Join(t.TempDir(), identity.ManifestFileName)
	store := identitytest.RequireValue(identity.OpenManifestStore(path, nil))
	var group sync.WaitGroup
	for serial := range uint64(16) {
		group.Go(func() { _ = store.Update(network.SignManifest(serial)) })
	}
	group.Wait()
	identitytest.RequireValue(0, store.Flush())
	stored, files := identitytest.RequireValue(os.ReadFile(path)), identitytest.RequireValue(os.ReadDir(filepath.Dir(path)))
	if store.Get().Serial != 15 || !bytes.Equal(stored, store.GetSigned()) || len(files) != 1 {
		t.Errorf("serial is %d with %d files, expected serial 15 in one file", store.Get().Serial, len(files))
	}
}

func TestStoreAppliesAManifestThatItCannotWriteAndWritesItLater(t *testing.T) {
	path := filepath.Join(t.TempDir(), "missing", "manifest.json")
	store := identitytest.RequireValue(identity.OpenManifestStore(path, nil))
	if err := store.Update(identitytest.NewNetwork(1).SignManifest(1)); err != nil || store.Get() == nil {
		t.Errorf("Update returned %v and applied %v", err, store.Get())
	}
	expectError(t, store.Flush(), path)
	expectError(t, store.GetStorageError(), path)
	identitytest.RequireValue(0, errors.Join(os.Mkdir(filepath.Dir(path), 0o700), store.Flush(), store.GetStorageError()))
	if !bytes.Equal(identitytest.RequireValue(os.ReadFile(path)), store.GetSigned()) {
		t.Error("the repeated write stored other content")
	}
}

func TestSignManifestRefusesUnusableEntries(t *testing.T) {
	for name, modify := range map[string]func(*identity.Manifest){
		"zero ID":       func(m *identity.Manifest) { m.Gateways[0].ID = 0 },
		"duplicate ID":  func(m *identity.Manifest) { m.Gateways[1].ID = 1 },
		"no address":    func(m *identity.Manifest) { m.Gateways[0].Addresses = nil },
		"empty address": func(m *identity.Manifest) { m.Directories[0].Addresses = []netip.AddrPort{{}} },
		"256 addresses": func(m *identity.Manifest) {
			m.Directories[0].Addresses = slices.Repeat(m.Directories[0].Addresses, 128)
		},
		"short key": func(m *identity.Manifest) { m.Directories[0].SigningKey = []byte{1} },
	} {
		network := identitytest.NewNetwork(1)
		modify(&network.Manifest)
		if _, err := identity.SignManifest(network.Manifest, network.Root.Signing); err == nil {
			t.Errorf("signed a manifest with %s", name)
		}
	}
}

func FuzzVerifyManifest(f *testing.F) {
	signed := []byte(readFixture("manifest.json"))
	expected := identitytest.RequireValue(identity.VerifyManifest(signed, nil))
	var envelope struct{ Manifest, Signature []byte }
	if err := json.Unmarshal(signed, &envelope); err != nil {
		f.Fatal(err)
	}
	for _, seed := range [][]byte{signed, envelope.Manifest, bytes.Replace(envelope.Manifest, []byte("[3,9]"), []byte("[3]"), 1), []byte("{}")} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		wrapped := identitytest.RequireValue(json.Marshal(map[string]any{"format_version": 1, "manifest": data, "signature": envelope.Signature}))
		for _, input := range [][]byte{data, wrapped} {
			for _, root := range []ed25519.PublicKey{nil, expected.RootKey} {
				if manifest, err := identity.VerifyManifest(input, root); err == nil && !reflect.DeepEqual(manifest, expected) {
					t.Fatalf("accepted the modified manifest %+v", manifest)
				}
			}
		}
	})
}

func TestManifestHolds100000Revocations(t *testing.T) {
	network, revoked := identitytest.NewNetwork(1), make([]wire.UserID, 100_000)
	for index := range revoked {
		revoked[index] = wire.UserID(network.Random.Uint64())
	}
	manifest := identitytest.RequireValue(identity.VerifyManifest(network.SignManifest(1, revoked...), network.Manifest.RootKey))
	for _, user := range revoked {
		if !identitytest.IsRevoked(manifest, user) || identitytest.IsRevoked(manifest, user+1) {
			t.Fatalf("wrong revocation state of user %d or its successor", user)
		}
	}
}

func TestCorruptManifestIsReplacedIfTheNetworkIsKnown(t *testing.T) {
	network := identitytest.NewNetwork(1)
	signed := string(network.SignRevocation(network.SignManifest(1)))
	for _, content := range []string{"", signed[:len(signed)/2], strings.Repeat("\x00", 100), strings.Replace(signed, `"gateways"`, `"gatewayz"`, 1)} {
		path := writeTemporaryFile(t, content)
		_, err := identity.Network{}.OpenStore(path)
		expectError(t, err, path)
		store := identitytest.RequireValue(network.Manifest.GetNetwork().OpenStore(path))
		if err := errors.Join(store.Update([]byte(signed)), store.Flush()); err != nil || string(identitytest.RequireValue(os.ReadFile(path))) != signed {
			t.Errorf("%.20q was not replaced: %v", content, err)
		}
	}
	_, err := network.Manifest.GetNetwork().OpenStore(writeTemporaryFile(t, `{"format_version":4}`))
	expectError(t, err, "format_version is 4")
}
