package handshake

import (
	"bytes"
	"crypto/cipher"
	"crypto/ed25519"
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const testUser, testSession = wire.UserID(7), wire.SessionID(0xa1b2c3d4)

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type fixture struct {
	random     *rand.ChaCha8
	gateway    identity.KeyPair
	manifest   identity.Manifest
	credential identity.Credential
	refusal    wire.Reason
}

func newFixture() *fixture {
	random := rand.NewChaCha8([32]byte{1})
	root := requireValue(identity.GenerateNodeKey(random)).Signing
	return &fixture{
		random: random, gateway: requireValue(identity.GenerateKeyPair(random)),
		manifest:   identity.Manifest{RootKey: root.Public().(ed25519.PublicKey)},
		credential: requireValue(identity.IssueCredential(root, testUser, random)),
	}
}

func (f *fixture) newInitiator() *Initiator {
	return requireValue(NewInitiator(f.credential, f.gateway.Public, f.random))
}

func (f *fixture) answerRequest(request []byte) (Acceptance, error) {
	var seed [32]byte
	requireValue(f.random.Read(seed[:]))
	return Respond(f.gateway, &f.manifest, request, testSession, f.refusal, seed)
}

func isSameKey(a, b cipher.AEAD) bool {
	nonce := make([]byte, a.NonceSize())
	return bytes.Equal(a.Seal(nil, nonce, nil, nil), b.Seal(nil, nonce, nil, nil))
}

func TestHandshakeDerivesOneKeyPerDirection(t *testing.T) {
	f := newFixture()
	initiator := f.newInitiator()
	acceptance := requireValue(f.answerRequest(initiator.GetRequest()))
	outcome := requireValue(initiator.Finish(acceptance.Response))
	if acceptance.User != testUser || outcome.Session != testSession || outcome.Reason != wire.ReasonNone {
		t.Fatalf("user = %d, session = %x, reason = %v", acceptance.User, outcome.Session, outcome.Reason)
	}
	if !isSameKey(outcome.Keys.Send, acceptance.Keys.Receive) || !isSameKey(outcome.Keys.Receive, acceptance.Keys.Send) {
		t.Error("the two ends derived different keys")
	}
	if isSameKey(outcome.Keys.Send, outcome.Keys.Receive) {
		t.Error("both directions use one key")
	}
	if replayed := requireValue(f.answerRequest(initiator.GetRequest())); isSameKey(replayed.Keys.Receive, acceptance.Keys.Receive) {
		t.Error("a replayed request recreated the session's key")
	}
	if len(acceptance.Response) > len(initiator.GetRequest()) {
		t.Errorf("response has %d bytes, more than the request's %d", len(acceptance.Response), len(initiator.GetRequest()))
	}
}

func TestRefusalReachesBothEnds(t *testing.T) {
	for name, test := range map[string]struct {
		modify   func(*fixture)
		expected wire.Reason
	}{
		"revoked user":    {func(f *fixture) { f.manifest.RevokedUsers = []wire.UserID{testUser} }, wire.ReasonUnauthorized},
		"changed user ID": {func(f *fixture) { f.credential.Certificate.User++ }, wire.ReasonUnauthorized},
		"uncertified key": {func(f *fixture) { f.credential.Key = requireValue(identity.GenerateKeyPair(f.random)) }, wire.ReasonUnauthorized},
		"drain":           {func(f *fixture) { f.refusal = wire.ReasonDraining }, wire.ReasonDraining},
	} {
		f := newFixture()
		test.modify(f)
		initiator := f.newInitiator()
		acceptance := requireValue(f.answerRequest(initiator.GetRequest()))
		if outcome := requireValue(initiator.Finish(acceptance.Response)); acceptance.Reason != test.expected || outcome.Reason != test.expected {
			t.Errorf("%s: gateway reason = %v, sender reason = %v, expected %v", name, acceptance.Reason, outcome.Reason, test.expected)
		}
	}
}

func TestOtherProtocolVersionIsRefused(t *testing.T) {
	f := newFixture()
	state := requireValue(newState(f.credential.Key, f.gateway.Public[:], [32]byte{}))
	request, _, _, err := state.WriteMessage(nil, []byte{wire.ProtocolVersion + 1})
	if err != nil {
		t.Fatal(err)
	}
	outcome := requireValue((&Initiator{state: state}).Finish(requireValue(f.answerRequest(request)).Response))
	if outcome.Reason != wire.ReasonVersionMismatch || outcome.PeerVersion != wire.ProtocolVersion {
		t.Errorf("reason = %v, peer version = %d", outcome.Reason, outcome.PeerVersion)
	}
}

func TestCorruptMessagesLeaveInitiatorUsable(t *testing.T) {
	f := newFixture()
	initiator := f.newInitiator()
	request := initiator.GetRequest()
	acceptance := requireValue(f.answerRequest(request))
	flipBit := func(message []byte, index int) []byte {
		message = bytes.Clone(message)
		message[index] ^= 1 << (index % 8)
		return message
	}
	for index := range request {
		if _, err := f.answerRequest(flipBit(request, index)); err == nil {
			t.Errorf("request with corrupt byte %d was accepted", index)
		}
	}
	for index := range acceptance.Response {
		for _, response := range [][]byte{flipBit(acceptance.Response, index), acceptance.Response[:index]} {
			if _, err := initiator.Finish(response); err == nil {
				t.Errorf("response corrupted or truncated at byte %d was accepted", index)
			}
		}
	}
	if outcome := requireValue(initiator.Finish(acceptance.Response)); !isSameKey(outcome.Keys.Send, acceptance.Keys.Receive) {
		t.Error("keys differ after the corrupt responses")
	}
}

func FuzzHandshakeMessages(fuzzer *testing.F) {
	seed := newFixture()
	request := seed.newInitiator().GetRequest()
	response := requireValue(seed.answerRequest(request)).Response
	fuzzer.Add(request)
	fuzzer.Add(response)
	fuzzer.Add(make([]byte, len(request)))
	fuzzer.Fuzz(func(t *testing.T, message []byte) {
		f := newFixture()
		if _, err := f.newInitiator().Finish(message); (err == nil) != bytes.Equal(message, response) {
			t.Errorf("Finish(%x) error = %v", message, err)
		}
		if _, err := f.answerRequest(message); (err == nil) != bytes.Equal(message, request) {
			t.Errorf("Respond(%x) error = %v", message, err)
		}
	})
}
