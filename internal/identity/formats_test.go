package identity_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/json"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
)

// readFixture returns a file that format version 1 wrote for identitytest.NewNetwork(1).
// Later releases must keep reading these files: never regenerate them.
func readFixture(name string) string {
	return strings.TrimSpace(string(identitytest.RequireValue(os.ReadFile(filepath.Join("testdata", "v1", name)))))
}

func expectError(t *testing.T, err error, substring string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), substring) {
		t.Errorf("error is %v, expected one with %q", err, substring)
	}
}

func writeTemporaryFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	return identitytest.RequireValue(path, os.WriteFile(path, []byte(content), 0o600))
}

func TestVersion1FixturesDecode(t *testing.T) {
	network := identitytest.NewNetwork(1)
	manifest, bootstrap := network.Manifest, identity.Network{RootKey: network.Manifest.RootKey}
	manifest.Serial, manifest.RevokedUsers = 7, []wire.UserID{3, 9}
	for _, entry := range manifest.Directories {
		bootstrap.Directories = append(bootstrap.Directories, identity.DirectoryEntry{Addresses: entry.Addresses, SigningKey: entry.SigningKey})
	}
	decoded := identitytest.RequireValue(identity.VerifyManifest([]byte(readFixture("manifest.json")), manifest.RootKey))
	exchangeKey, signingKey, err := identity.ParseNodePublicKeys(readFixture("node.txt"))
	for name, pair := range map[string][2]any{
		"key":        {identitytest.RequireValue(identity.LoadNodeKey("testdata/v1/key.json")), network.Gateways[0]},
		"manifest":   {identitytest.RequireValue(json.Marshal(decoded)), identitytest.RequireValue(json.Marshal(manifest))},
		"network":    {identitytest.RequireValue(identity.ParseNetwork(readFixture("network.txt"))), bootstrap},
		"invitation": {identitytest.RequireValue(identity.ParseInvitation(readFixture("invitation.txt"))), identity.Invitation{Network: bootstrap, Credential: network.IssueCredential(42)}},
		"node":       {[]any{exchangeKey, signingKey, err}, []any{manifest.Gateways[0].ExchangeKey, manifest.Gateways[0].SigningKey, nil}},
	} {
		if !reflect.DeepEqual(pair[0], pair[1]) {
			t.Errorf("%s decodes to %v, expected %v", name, pair[0], pair[1])
		}
	}
}

func TestInvitationToleratesPastingAndDetectsCorruption(t *testing.T) {
	text := readFixture("invitation.txt")
	if identitytest.RequireValue(identity.ParseInvitation("\ufeff '"+text[:70]+"\r\n"+strings.ToUpper(text[70:])+"'\n")).Encode() != text {
		t.Error("quotes, case or white space changed the invitation")
	}
	for _, pasted := range []string{
		"“" + text + "”.", "<" + text + ">,", "> " + text[:70] + "\n> > " + text[70:], "\u202a" + text[:70] + "\u200b\u00ad" + text[70:] + "\u202c",
		strings.ReplaceAll(text, "-", "\u2011"), "```\n" + text + "\n```", "「" + text + "」。", "alice," + text, "Your invitation: " + text,
	} {
		if invitation, err := identity.ParseInvitation(pasted); err != nil || invitation.Encode() != text {
			t.Errorf("%q returned another invitation, or the error %v", pasted, err)
		}
	}
	for index := len("lirra-invitation-1-"); index < len(text); index++ {
		_, err := identity.ParseInvitation(text[:index])
		expectError(t, err, "truncated")
		for _, character := range []string{"a", "7", "0"} {
			invitation, err := identity.ParseInvitation(text[:index] + character + text[index+1:])
			if err == nil && invitation.Encode() != text || err != nil && strings.Contains(err.Error(), text[len(text)-40:len(text)-20]) {
				t.Fatalf("%q at index %d was accepted, or the error repeats the secret: %v", character, index, err)
			}
		}
	}
	_, err := identity.ParseInvitation(readFixture("network.txt"))
	expectError(t, err, "must start with")
	expectError(t, err, "the network string was given")
}

func TestKeyFileIsCreatedOnceAndNeverReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.key")
	created := identitytest.RequireValue(identity.LoadOrCreateNodeKey(path))
	if !reflect.DeepEqual(created, identitytest.RequireValue(identity.LoadOrCreateNodeKey(path))) {
		t.Error("the second call returned another key")
	}
	if mode := identitytest.RequireValue(os.Stat(path)).Mode(); mode != 0o600 && runtime.GOOS != "windows" {
		t.Errorf("mode is %v, expected 0600", mode)
	}
	for content, cause := range map[string]string{"": "end of JSON", `{"format_version":2}`: "format_version is 2", `{"format_version":1}`: "expected 32"} {
		path := writeTemporaryFile(t, content)
		_, err := identity.LoadOrCreateNodeKey(path)
		expectError(t, err, cause)
		expectError(t, err, path)
		if string(identitytest.RequireValue(os.ReadFile(path))) != content {
			t.Errorf("the invalid key file %q was overwritten", content)
		}
	}
}

func FuzzLoadNodeKey(f *testing.F) {
	f.Add(readFixture("key.json"))
	f.Add("\ufeff" + readFixture("key.json"))
	f.Fuzz(func(t *testing.T, content string) {
		if key, err := identity.LoadNodeKey(writeTemporaryFile(t, content)); err == nil {
			if exchange, _, err := identity.ParseNodePublicKeys(key.EncodePublic()); err != nil || exchange != key.Exchange.Public {
				t.Fatalf("the public key does not round-trip: %v", err)
			}
		}
	})
}

func FuzzParseStrings(f *testing.F) {
	for _, name := range []string{"network", "invitation", "node"} {
		reader := identitytest.RequireValue(identity.DecodeString("lirra-"+name+"-", readFixture(name+".txt")))
		f.Add(reader.ReadBytes(reader.Len()))
		f.Add([]byte(readFixture(name + ".txt")))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		// A valid checksum lets the input reach the parsers behind it.
		for _, text := range []string{string(data), identity.EncodeString("lirra-network-", 1, data), identity.EncodeString("lirra-network-", 2, data),
			identity.EncodeString("lirra-invitation-", 1, data), identity.EncodeString("lirra-invitation-", 2, data), identity.EncodeString("lirra-node-", 1, data)} {
			if network, err := identity.ParseNetwork(text); err == nil && !reflect.DeepEqual(network, identitytest.RequireValue(identity.ParseNetwork(network.String()))) {
				t.Error("the network does not round-trip")
			}
			if invitation, err := identity.ParseInvitation(text); err == nil && !reflect.DeepEqual(invitation, identitytest.RequireValue(identity.ParseInvitation(invitation.Encode()))) {
				t.Error("the invitation does not round-trip")
			}
			if _, key, err := identity.ParseNodePublicKeys(text); err == nil && len(key) != ed25519.PublicKeySize {
				t.Errorf("accepted a signing key of %d bytes", len(key))
			}
		}
	})
}

func FuzzOpenIntroduction(f *testing.F) {
	network := identitytest.NewNetwork(1)
	relay, address := network.Gateways[0].Exchange, netip.MustParseAddrPort("[2001:db8::9]:5000")
	sealed := identitytest.RequireValue(identity.NewIntroductionKey([32]byte{9}).Seal(relay.Public, identity.Introduction{Sender: address, Token: 77}, network.Random))
	if len(sealed) > 100 || bytes.Contains(sealed, address.Addr().AsSlice()) {
		f.Fatalf("the introduction of %d bytes is too long or reveals the address", len(sealed))
	}
	for _, seed := range [][]byte{sealed, sealed[:40], sealed[:len(sealed)-1], make([]byte, len(sealed))} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		opened, err := identity.NewIntroductionKey(relay.Private).Open(data)
		if err == nil && (opened.Sender != address || opened.Token != 77) || err != nil && bytes.Equal(data, sealed) {
			t.Errorf("Open returned %+v, %v", opened, err)
		}
		if _, err := identity.NewIntroductionKey(network.Gateways[1].Exchange.Private).Open(data); err == nil {
			t.Error("another relay opened the introduction")
		}
	})
}
