// Package handshake implements the Noise IK exchange between a sender and a gateway.
package handshake

import (
	"crypto/sha256"
	"fmt"
	"io"
	"time"

	"github.com/flynn/noise"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// ephemeralKey is an io.Reader that yields one X25519 private key and erases its own copy.
type ephemeralKey [32]byte

func (k *ephemeralKey) Read(buffer []byte) (int, error) {
	defer clear(k[:])
	return copy(buffer, k[:]), nil
}

func newState(key identity.KeyPair, gateway []byte, seed [32]byte) (*noise.HandshakeState, error) {
	cipherSuite := noise.NewCipherSuite(&keyExchange{}, noise.CipherAESGCM, noise.HashSHA256)
	return noise.NewHandshakeState(noise.Config{
		CipherSuite: cipherSuite, Pattern: noise.HandshakeIK, Prologue: []byte("lirra session"), Random: new(ephemeralKey(sha256.Sum256(seed[:]))),
		Initiator: gateway != nil, StaticKeypair: noise.DHKey{Private: key.Private[:], Public: key.Public[:]}, PeerStatic: gateway,
	})
}

// Initiator is the sender's side of one handshake.
type Initiator struct {
	credential identity.Credential
	gateway    wire.PublicKey
	cipher     Cipher
	seed       [32]byte
	request    []byte
	state      *noise.HandshakeState
}

// NewInitiator starts a handshake with the gateway that owns the given key.
func NewInitiator(credential identity.Credential, gateway wire.PublicKey, random io.Reader) (*Initiator, error) {
	return GetPreferredCipher().NewInitiator(credential, gateway, random)
}

// NewInitiator starts a handshake that requests c.
func (c Cipher) NewInitiator(credential identity.Credential, gateway wire.PublicKey, random io.Reader) (*Initiator, error) {
	initiator := &Initiator{cipher: c, credential: credential, gateway: gateway}
	if _, err := io.ReadFull(random, initiator.seed[:]); err != nil {
		return nil, fmt.Errorf("generate ephemeral key: %w", err)
	}
	return initiator, initiator.start()
}

// start computes the state after the request. It gives the same request every time.
func (i *Initiator) start() (err error) {
	if i.state, err = newState(i.credential.Key, i.gateway[:], i.seed); err != nil {
		return err
	}
	payload := i.credential.Certificate.Append([]byte{wire.ProtocolVersion})
	i.request, _, _, err = i.state.WriteMessage(nil, wire.AppendUintOption(payload, optionCipher, uint64(i.cipher)))
	return err
}

// GetRequest returns the first message.
func (i *Initiator) GetRequest() []byte { return i.request }

// Outcome is a gateway's authenticated answer. Unless Reason is ReasonNone, it is a refusal.
type Outcome struct {
	Session     wire.SessionID
	Reason      wire.Reason
	RetryAfter  time.Duration
	PeerVersion uint8
	Keys        Keys
}

// Finish processes the second message. After an error it can be called again.
func (i *Initiator) Finish(response []byte) (Outcome, error) {
	if i.state == nil {
		if err := i.start(); err != nil {
			return Outcome{}, err
		}
	}
	state := i.state
	payload, send, receive, err := state.ReadMessage(nil, response)
	i.state = nil // A failed read can leave the state modified.
	if err != nil {
		return Outcome{}, fmt.Errorf("read handshake response: %w", err)
	}
	reader := wire.NewReader(payload)
	outcome := Outcome{PeerVersion: uint8(reader.ReadUint(1)), Reason: wire.Reason(reader.ReadUint(1)), Session: wire.SessionID(reader.ReadUint(4))}
	if reader.Err() != nil {
		return Outcome{}, reader.Err()
	}
	outcome.RetryAfter = readRetryAfter(reader)
	outcome.Keys = exportKeys(state, send, receive)
	outcome.Keys.Cipher = readCipher(&reader)
	return outcome, nil
}

// Erase overwrites the seed of the ephemeral key. The Initiator must not be used afterward.
func (i *Initiator) Erase() { clear(i.seed[:]) }

// Acceptance is the gateway's result of a handshake. Unless Reason is ReasonNone, Response is a refusal.
type Acceptance struct {
	User        wire.UserID
	Certificate *identity.Certificate
	Reason      wire.Reason
	Keys        Keys
	Response    []byte
}

// Respond answers request. It refuses a wrong version or credential, and
// otherwise applies the result of checkUser. It is safe for concurrent use.
func Respond(now time.Time, key identity.KeyPair, manifest *identity.Manifest, request []byte, session wire.SessionID, checkUser func(wire.UserID) Refusal, seed [32]byte) (Acceptance, error) {
	state, err := newState(key, nil, seed)
	if err != nil {
		return Acceptance{}, err
	}
	payload, _, _, err := state.ReadMessage(nil, request)
	if err != nil {
		return Acceptance{}, fmt.Errorf("read handshake request: %w", err)
	}
	reader := wire.NewReader(payload)
	version, certificate := reader.ReadUint(1), identity.ReadCertificate(&reader)
	acceptance := Acceptance{User: certificate.User, Certificate: &certificate}
	var refusal Refusal
	if version != wire.ProtocolVersion {
		acceptance.Reason = wire.ReasonVersionMismatch
	} else if manifest.VerifyCertificate(&certificate, wire.PublicKey(state.PeerStatic()), now) != nil {
		acceptance.Reason = wire.ReasonUnauthorized
	} else {
		refusal = checkUser(certificate.User)
		acceptance.Reason = refusal.Reason
	}
	answer, cipher := wire.AppendUint([]byte{wire.ProtocolVersion, byte(acceptance.Reason)}, uint64(session), 4), readCipher(&reader)
	response, receive, send, err := state.WriteMessage(nil, refusal.appendRetryAfter(wire.AppendUintOption(answer, optionCipher, uint64(cipher))))
	if err != nil {
		return Acceptance{}, fmt.Errorf("write handshake response: %w", err)
	}
	acceptance.Response = response
	acceptance.Keys = exportKeys(state, send, receive)
	acceptance.Keys.Cipher = cipher
	return acceptance, nil
}
