package nat

import (
	"crypto/ed25519"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// In a traversal, a relay sends LeadingProbeCount probes to an attested address, pauses for
// TraversalPause while the sender opens ports, and then continues up to TraversalProbeCount.
//
// A router that accepts unsolicited input keeps an entry for it, and gives its own host another
// port toward that peer, so its side must send first. The relay leads because Linux also uses that
// other port for all later peers, which makes the relay unreachable at its listed address.
const (
	LeadingProbeCount      = 128
	TraversalProbeCount    = 512
	TraversalProbeInterval = 2500 * time.Microsecond
	TraversalPause         = 5 * time.Second
)

// attestationRequestSize is the padded size of a request, which exceeds that of an Attestation.
const attestationRequestSize = 128

// AttestationRequest asks a directory to sign the request's source address.
type AttestationRequest struct {
	Token wire.AttachToken
	// Relay is the only relay that accepts the attestation.
	Relay wire.RelayID
}

// Attestation is a directory's signed statement that it received a request from Address.
type Attestation struct {
	AttestationRequest
	Address netip.AddrPort
	// Time is on the directory's clock.
	Time machine.Time
	// signer is the start of the directory's public key.
	signer    [4]byte
	signature [ed25519.SignatureSize]byte
}

func (r AttestationRequest) appendFields(buffer []byte, datagramType wire.Type) []byte {
	return wire.AppendUint(wire.AppendUint(append(buffer, byte(datagramType)), uint64(r.Token), 8), uint64(r.Relay), 8)
}

func readRequestFields(reader *wire.Reader, expected wire.Type) AttestationRequest {
	if wire.Type(reader.ReadUint(1)) != expected {
		reader.Fail()
	}
	return AttestationRequest{wire.AttachToken(reader.ReadUint(8)), wire.RelayID(reader.ReadUint(8))}
}

// Append encodes r as a datagram after buffer.
func (r AttestationRequest) Append(buffer []byte) []byte {
	return wire.AppendPadding(r.appendFields(buffer, wire.TypeAttestationRequest), len(buffer)+attestationRequestSize)
}

func parseAttestationRequest(datagram []byte) (AttestationRequest, error) {
	reader := wire.NewReader(datagram)
	if len(datagram) < attestationRequestSize {
		reader.Fail()
	}
	return readRequestFields(&reader, wire.TypeAttestationRequest), reader.Err()
}

func (a *Attestation) appendStatement(buffer []byte) []byte {
	buffer = wire.AppendAddress(a.appendFields(buffer, wire.TypeAttestation), a.Address)
	return append(wire.AppendUint(buffer, uint64(a.Time), 8), a.signer[:]...)
}

func (a *Attestation) buildSignedMessage() []byte {
	return a.appendStatement([]byte("lirra address attestation"))
}

func (a *Attestation) sign(key ed25519.PrivateKey) {
	a.signer = [4]byte(key.Public().(ed25519.PublicKey))
	copy(a.signature[:], ed25519.Sign(key, a.buildSignedMessage()))
}

// Append encodes a as a datagram after buffer.
func (a *Attestation) Append(buffer []byte) []byte {
	return append(a.appendStatement(buffer), a.signature[:]...)
}

// ParseAttestation reverses Attestation.Append. It does not verify the signature.
func ParseAttestation(datagram []byte) (Attestation, error) {
	reader := wire.NewReader(datagram)
	a := Attestation{AttestationRequest: readRequestFields(&reader, wire.TypeAttestation), Address: reader.ReadAddress(), Time: machine.Time(reader.ReadUint(8))}
	reader.ReadInto(a.signer[:])
	reader.ReadInto(a.signature[:])
	return a, reader.Err()
}

// FindSigner returns the directory whose valid signature a has, or nil.
func (a *Attestation) FindSigner(manifest *identity.Manifest) *identity.DirectoryEntry {
	for index := range manifest.Directories {
		key := manifest.Directories[index].SigningKey
		if len(key) == ed25519.PublicKeySize && [4]byte(key) == a.signer && ed25519.Verify(key, a.buildSignedMessage(), a.signature[:]) {
			return &manifest.Directories[index]
		}
	}
	return nil
}
