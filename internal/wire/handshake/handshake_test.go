package handshake_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

func startHandshake(network *identitytest.Network, credential identity.Credential) *handshake.Initiator {
	return identitytest.RequireValue(handshake.NewInitiator(credential, network.Gateways[0].Exchange.Public, network.Random))
}

func answerRequest(network *identitytest.Network, request []byte, refusal wire.Reason, seed byte) (handshake.Acceptance, error) {
	return handshake.Respond(time.Time{}, network.Gateways[0].Exchange, &network.Manifest, request, 1234, refuseWith(refusal), [32]byte{seed})
}

func canDecrypt(sender, receiver handshake.Keys) bool {
	return bytes.Equal(sealSample(sender.Send.DeriveCipher(wire.KeyEpoch{})), sealSample(receiver.Receive.DeriveCipher(wire.KeyEpoch{})))
}

func TestHandshakeDerivesFreshKeysPerDirection(t *testing.T) {
	network := identitytest.NewNetwork(1)
	credential := network.IssueCredential(7)
	initiator := startHandshake(network, credential)
	acceptance := identitytest.RequireValue(answerRequest(network, initiator.GetRequest(), wire.ReasonNone, 1))
	outcome := identitytest.RequireValue(initiator.Finish(acceptance.Response))
	if acceptance.User != 7 || outcome.Session != 1234 || outcome.Reason != wire.ReasonNone || outcome.PeerVersion != wire.ProtocolVersion {
		t.Errorf("user is %d and outcome is %+v", acceptance.User, outcome)
	}
	if !canDecrypt(outcome.Keys, acceptance.Keys) || !canDecrypt(acceptance.Keys, outcome.Keys) || canDecrypt(outcome.Keys, outcome.Keys) {
		t.Error("expected matching keys that differ by direction")
	}
	if canDecrypt(outcome.Keys, identitytest.RequireValue(answerRequest(network, initiator.GetRequest(), wire.ReasonNone, 2)).Keys) {
		t.Error("a replayed request produced the same keys")
	}
	if request := initiator.GetRequest(); bytes.Contains(request, credential.Key.Public[:]) || bytes.Contains(request, credential.Certificate.Signature[:]) {
		t.Error("the request reveals the user's identity")
	}
	if _, err := handshake.Respond(time.Time{}, network.Gateways[1].Exchange, &network.Manifest, initiator.GetRequest(), 1, refuseWith(wire.ReasonNone), [32]byte{}); err == nil {
		t.Error("another gateway decrypted the request")
	}
}

func TestRefusalsReachTheInitiator(t *testing.T) {
	network := identitytest.NewNetwork(1)
	network.Manifest.RevokedUsers = []wire.UserID{9}
	renamed := network.IssueCredential(9)
	renamed.Certificate.User = 8
	for name, test := range map[string]struct {
		credential identity.Credential
		expected   wire.Reason
	}{
		"valid":                    {network.IssueCredential(7), wire.ReasonOverloaded},
		"revoked":                  {network.IssueCredential(9), wire.ReasonUnauthorized},
		"changed user ID":          {renamed, wire.ReasonUnauthorized},
		"other network":            {identitytest.NewNetwork(2).IssueCredential(7), wire.ReasonUnauthorized},
		"other user's certificate": {identity.Credential{Key: renamed.Key, Certificate: network.IssueCredential(7).Certificate}, wire.ReasonUnauthorized},
	} {
		initiator := startHandshake(network, test.credential)
		acceptance := identitytest.RequireValue(answerRequest(network, initiator.GetRequest(), wire.ReasonOverloaded, 1))
		if outcome := identitytest.RequireValue(initiator.Finish(acceptance.Response)); outcome.Reason != test.expected || acceptance.Reason != test.expected {
			t.Errorf("%s: reasons are %v and %v, expected %v", name, outcome.Reason, acceptance.Reason, test.expected)
		}
	}
}

func FuzzHandshakeMessages(f *testing.F) {
	network := identitytest.NewNetwork(1)
	initiator := startHandshake(network, network.IssueCredential(7))
	request := initiator.GetRequest()
	acceptance := identitytest.RequireValue(answerRequest(network, request, wire.ReasonNone, 1))
	for _, message := range [][]byte{request, acceptance.Response} {
		f.Add(message)
		f.Add(make([]byte, len(message)))
		for index := 0; index < len(message); index += 13 {
			f.Add(message[:index])
			f.Add(slices.Concat(message[:index], []byte{^message[index]}, message[index+1:]))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := answerRequest(network, data, wire.ReasonNone, 1); (err == nil) != bytes.Equal(data, request) {
			t.Errorf("Respond returned %v", err)
		}
		if _, err := initiator.Finish(data); (err == nil) != bytes.Equal(data, acceptance.Response) {
			t.Errorf("Finish returned %v", err)
		}
		if outcome, err := initiator.Finish(acceptance.Response); err != nil || !canDecrypt(outcome.Keys, acceptance.Keys) {
			t.Errorf("the genuine response fails after a forged one: %v", err)
		}
	})
}
