package identity_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math"
	"net/netip"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
	"pgregory.net/rapid"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

func openStoreWith(signed []byte) *identity.ManifestStore {
	store := identitytest.RequireValue(identity.OpenManifestStore("", nil))
	return identitytest.RequireValue(store, store.Update(signed))
}

func TestRootRotationReachesOfflineNodesAndOutranksTheLeakedKey(t *testing.T) {
	network := identitytest.NewNetwork(1)
	format1 := network.SignManifest(1)
	first := network.SignRevocation(format1)
	third := network.SignChange(network.SignChange(first, network.RotateRoot), network.RotateRoot)
	leaked := network.SignChange(first, func(m *identity.Manifest) { m.Serial, m.PolicyKeyIndex = math.MaxUint32, math.MaxUint16 })
	checkpoint := identitytest.RequireValue(openSet(third).SignCheckpoint(network.GetRootKey(2))).Encode()
	for _, stored := range [][]byte{format1, first, identity.StripPolicy(first), leaked} {
		for _, update := range [][]byte{third, identity.StripPolicy(third)} {
			store := openStoreWith(stored)
			if err := store.Update(update); err != nil || !store.Get().RootKey.Equal(network.GetRootKey(2).Public()) {
				t.Errorf("the third root key was not adopted: %v", err)
			}
			before := store.Get().GetVersion()
			if err := store.Update(identity.StripPolicy(leaked)); err != nil && !errors.Is(err, identity.ErrOutdatedManifest) || store.Get().GetVersion() != before {
				t.Errorf("a manifest of the replaced root key returned %v, or was adopted", err)
			}
			if _ = store.Merge(leaked, false); store.Get().GetVersion() != before {
				t.Error("an upload of the replaced root key was adopted")
			}
			if identitytest.RequireValue(0, store.Update(checkpoint)); !errors.Is(store.Update(leaked), identity.ErrOutdatedManifest) || store.Get().IsMerged() {
				t.Error("a manifest of the replaced root key outlasts a checkpoint")
			}
		}
	}

	if store := openStoreWith(network.SignRevocation(first, 7)); store.Update(third) != nil || store.Get().Policy.Revocations.Find(7).IssuedBefore == 0 {
		t.Error("a rotation that lacks a revocation was refused, or has ended it")
	}

	forged, otherKey := network.Manifest, network.DeriveKey("other")
	forged.RootChain = identity.RootChain{}.Extend(network.Root.Signing, identity.GetPublicKey(otherKey)).Extend(otherKey, nil)
	trusted := identitytest.RequireValue(identity.ParseNetwork(openStoreWith(first).Get().GetNetwork().String()))
	for _, store := range []*identity.ManifestStore{openStoreWith(first), identitytest.RequireValue(trusted.OpenStore(""))} {
		expectError(t, store.Update(identitytest.RequireValue(identity.SignManifest(forged, otherKey))), "another successor")
	}
	forged.RootChain = openStoreWith(first).Get().RootChain.Extend(otherKey, nil)
	_, err := identity.SignManifest(forged, otherKey)
	expectError(t, err, "signature is invalid")

	if store, err := openStoreWith(third).Get().GetNetwork().OpenStore(writeTemporaryFile(t, string(first))); err != nil || store.Get() != nil {
		t.Errorf("a newer network string must ignore the replaced key's stored manifest; error %v", err)
	}
}

func TestPolicyIsNotPublic(t *testing.T) {
	network := identitytest.NewNetwork(1)
	signed := network.SignRevocation(network.SignManifest(1), 7)
	store := openStoreWith(signed)
	public := identity.StripPolicy(network.SignChange(signed, func(*identity.Manifest) {}))
	if manifest := openStoreWith(public).Get(); manifest.HasPolicy() || identitytest.IsRevoked(manifest, 7) {
		t.Error("the public manifest has the policy")
	}
	if err := store.Update(public); err != nil || !identitytest.IsRevoked(store.Get(), 7) {
		t.Errorf("a newer manifest without a policy returned %v or ended a revocation", err)
	}
	// The policy key alone cannot restore the earlier manifest.
	expectError(t, store.Update(network.SignRevocation(network.SignRevocation(signed))), "older")
}

func TestCertificateValidity(t *testing.T) {
	network, now := identitytest.NewNetwork(1), time.UnixMilli(5000)
	key := network.DeriveKey("issuer")
	issuer, manifest := identity.GetIssuerID(identity.GetPublicKey(key)), network.Manifest
	manifest.Issuers = []identity.Issuer{{Key: identity.GetPublicKey(key)}}
	manifest.Policy.Revocations.Add(identity.Revocation{User: issuer.DeriveUserID(7), IssuedBefore: 2000})
	for certificate, expected := range map[identity.Certificate]error{
		{Issuer: issuer}:                                 nil,
		{Issuer: issuer, ExpiryTime: 5001}:               nil,
		{Issuer: issuer, ExpiryTime: 5000}:               identity.ErrExpiredCertificate,
		{Issuer: issuer, Subject: 7, IssueTime: 1999}:    identity.ErrRevokedCertificate,
		{Issuer: issuer, Subject: 7, IssueTime: 2000}:    nil,
		{Issuer: issuer + 2}:                             identity.ErrInvalidCertificate,
		{Issuer: identity.GetIssuerID(manifest.RootKey)}: identity.ErrInvalidCertificate,
		{Subject: uint64(issuer.DeriveUserID(8))}:        identity.ErrInvalidCertificate,
	} {
		text := identity.Invitation{Network: manifest.GetNetwork(), Credential: identitytest.RequireValue(certificate.Sign(key, network.Random))}.Encode()
		credential := identitytest.RequireValue(identity.ParseInvitation(text)).Credential
		if err := manifest.VerifyCertificate(&credential.Certificate, credential.Key.Public, now); !errors.Is(err, expected) {
			t.Errorf("%+v returned %v, expected %v", certificate, err, expected)
		}
		if credential.Certificate.ExpiryTime += 9000; manifest.VerifyCertificate(&credential.Certificate, credential.Key.Public, now) == nil {
			t.Errorf("%+v is valid with another expiry", certificate)
		}
	}
}

func TestRevocationsMergeWideAndExpireAfterTheirCertificates(t *testing.T) {
	now := time.Now()
	recent, old := identity.NewTimestamp(now.Add(-time.Hour)), identity.NewTimestamp(now.AddDate(0, -1, 0))
	var list identity.RevocationList
	for index, expiry := range []identity.Timestamp{old, old, old, recent, old, 0, 0, old} {
		list.Add(identity.Revocation{User: wire.UserID(index / 2), IssuedBefore: identity.Timestamp(9 - index%2), ExpiryTime: expiry})
	}
	expected := identity.RevocationList{{User: 1, IssuedBefore: 9, ExpiryTime: recent}, {User: 2, IssuedBefore: 9}, {User: 3, IssuedBefore: 9}}
	if list.RemoveExpired(now); !slices.Equal(list, expected) {
		t.Errorf("the list is %v, expected %v", list, expected)
	}
}

func TestPrefixSearchEqualsALinearScan(t *testing.T) {
	addresses := rapid.Custom(func(t *rapid.T) netip.Addr {
		first := rapid.Byte().Draw(t, "first byte")
		if rapid.Bool().Draw(t, "IPv6") {
			return netip.AddrFrom16([16]byte{first})
		}
		return netip.AddrFrom4([4]byte{first})
	})
	rapid.Check(t, func(t *rapid.T) {
		var prefixes []netip.Prefix
		for _, address := range rapid.SliceOfN(addresses, 0, 12).Draw(t, "prefixes") {
			prefixes = append(prefixes, netip.PrefixFrom(address, rapid.IntRange(1, 9).Draw(t, "bits")))
		}
		restrictions, address := identity.Restrictions{DeniedPrefixes: prefixes, BannedPrefixes: prefixes}, addresses.Draw(t, "address")
		expected := slices.ContainsFunc(prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
		if restrictions.Normalize(); restrictions.IsAddressDenied(address) != expected || restrictions.IsRelayBanned(1, netip.AddrFrom16(address.As16())) != expected {
			t.Fatalf("the result for %v is not %t", address, expected)
		}
	})
}

func TestReformattedManifestStaysValid(t *testing.T) {
	network := identitytest.NewNetwork(1)
	signed := network.SignRevocation(network.SignManifest(1), 7)
	var indented bytes.Buffer
	identitytest.RequireValue(0, json.Indent(&indented, signed, "\r", "\t"))
	saved := identitytest.RequireValue(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().Bytes(indented.Bytes()))
	if !bytes.Equal(openStoreWith(saved).GetSigned(), signed) || !bytes.Equal(identity.StripPolicy(saved), identity.StripPolicy(signed)) {
		t.Error("white space or UTF-16 changed the manifest")
	}
}

func TestUpgradeNotices(t *testing.T) {
	release := identity.Release{Required: "v1.9.0", Available: "v1.10.0"}
	for version, expected := range map[string]string{
		"v1.8.9": "version v1.9.0 or newer is required; this is v1.8.9", "1.9.0": "version v1.10.0 is available; this is 1.9.0", "v1.10.0": "", "v2.0.0": "",
	} {
		if notice := release.DescribeUpgrade(version); notice != expected || (identity.Release{}).DescribeUpgrade(version) != "" {
			t.Errorf("the notice for %s is %q, expected %q", version, notice, expected)
		}
	}
}

func FuzzVerifySnapshot(f *testing.F) {
	signed := identitytest.RequireValue(os.ReadFile("../app/operator/testdata/v2-de06272/network/manifest.json"))
	complete, public := openStoreWith(signed).Get(), openStoreWith(identity.StripPolicy(signed)).Get()
	for _, seed := range [][]byte{signed, identity.StripPolicy(signed), bytes.ReplaceAll(signed, []byte(`"serial":1`), []byte(`"serial":3`)), []byte(`{"format_version":2,"policy":{}}`)} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if manifest, err := identity.VerifyManifest(data, complete.RootKey); err == nil && !reflect.DeepEqual(manifest, complete) && !reflect.DeepEqual(manifest, public) {
			t.Fatalf("accepted the modified manifest %+v", manifest)
		}
		var list identity.RevocationList
		if list.UnmarshalText(data) == nil && slices.ContainsFunc(list, func(r identity.Revocation) bool { return list.Find(r.User) != r }) {
			t.Fatal("the decoded revocations are not sorted")
		}
	})
}
