// Package contact implements the first contact: one sealed lookup that untrusted
// carriers transport between a sender and a directory (docs/blocked-networks.md).
package contact

import (
	"crypto/cipher"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hpke"
	"crypto/rand"
	"crypto/sha512"
	"encoding/binary"
	"fmt"
	"slices"

	"filippo.io/edwards25519"
	"golang.org/x/crypto/chacha20poly1305"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// MaxRequestSize bounds a sealed request.
	MaxRequestSize  = discovery.MaxSealedRequestSize
	maxResponseSize = discovery.MaxSealedResponseSize

	requestLabel, responseLabel = "lirra contact request 1", "lirra contact response 1"
)

// Request is a user's lookup, which also asks for a manifest that is newer than Revision.
type Request struct {
	Certificate identity.Certificate
	UserKey     wire.PublicKey
	Revision    uint64
	// Lookup is an encoded discovery.LookupRequest.
	Lookup []byte
}

func (r Request) encode() []byte {
	return append(binary.BigEndian.AppendUint64(append(r.Certificate.Append(nil), r.UserKey[:]...), r.Revision), r.Lookup...)
}

func parseRequest(plaintext []byte) (Request, error) {
	reader := wire.NewReader(plaintext)
	request := Request{Certificate: identity.ReadCertificate(&reader)}
	reader.ReadInto(request.UserKey[:])
	request.Revision, request.Lookup = reader.ReadUint(8), reader.ReadRest()
	return request, reader.Err()
}

// Response is a directory's answer to a Request.
type Response struct {
	// Lookup is an encoded discovery.LookupResponse, and Manifest is empty or the result of discovery.CompressManifest.
	Lookup, Manifest []byte
}

func parseResponse(plaintext []byte) (Response, error) {
	envelope, err := discovery.ParseForwardedResponse(plaintext)
	if err != nil {
		return Response{}, err
	} else if envelope.Refusal != nil {
		return Response{}, envelope.Refusal
	}
	reader := wire.NewReader(envelope.Content)
	return Response{reader.ReadBytes(int(reader.ReadUint(2))), reader.ReadRest()}, reader.Err()
}

// responseCipher protects the response to one request. Its nonces are random, because a carrier can replay the request.
type responseCipher struct{ aead cipher.AEAD }

func newResponseCipher(export func(label string, size int) ([]byte, error)) (responseCipher, error) {
	key, err := export(responseLabel, chacha20poly1305.KeySize)
	if err != nil {
		return responseCipher{}, err
	}
	aead, err := chacha20poly1305.NewX(key)
	return responseCipher{aead}, err
}

// openResponse returns a *discovery.StatusError for the directory's refusal.
func (c responseCipher) openResponse(sealed []byte) (Response, error) {
	reader := wire.NewReader(sealed)
	nonce := reader.ReadBytes(c.aead.NonceSize())
	if reader.Err() != nil {
		return Response{}, fmt.Errorf("the carrier's response has only %d bytes", len(sealed))
	}
	plaintext, err := c.aead.Open(nil, nonce, reader.ReadRest(), nil)
	if err != nil {
		return Response{}, fmt.Errorf("the carrier's response is not the directory's: %w", err)
	}
	return parseResponse(plaintext)
}

// sealRequest encrypts request to the X25519 form of a directory's signing key, which every invitation has.
func sealRequest(directory ed25519.PublicKey, request Request) ([]byte, responseCipher, error) {
	point, err := new(edwards25519.Point).SetBytes(directory)
	if err != nil {
		return nil, responseCipher{}, err
	}
	key, err := hpke.DHKEM(ecdh.X25519()).NewPublicKey(point.BytesMontgomery())
	if err != nil {
		return nil, responseCipher{}, err
	}
	encapsulated, sender, err := hpke.NewSender(key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(requestLabel))
	if err != nil {
		return nil, responseCipher{}, err
	}
	ciphertext, err := sender.Seal(nil, request.encode())
	if err != nil {
		return nil, responseCipher{}, err
	}
	responses, err := newResponseCipher(sender.Export)
	return append(encapsulated, ciphertext...), responses, err
}

// Opener is a directory's key for sealed requests. It is safe for concurrent use.
type Opener struct{ key hpke.PrivateKey }

// NewOpener derives the X25519 scalar of signingKey as RFC 8032, section 5.1.5 does.
func NewOpener(signingKey ed25519.PrivateKey) (Opener, error) {
	digest := sha512.Sum512(signingKey.Seed())
	key, err := hpke.DHKEM(ecdh.X25519()).NewPrivateKey(digest[:32])
	return Opener{key}, err
}

// OpenedRequest is a Request that a directory can answer.
type OpenedRequest struct {
	Request
	// ID is the same only for a replay.
	ID        [32]byte
	responses responseCipher
}

// OpenRequest decrypts a request. It does not verify the certificate.
func (o Opener) OpenRequest(sealed []byte) (opened OpenedRequest, err error) {
	reader := wire.NewReader(sealed)
	if reader.ReadInto(opened.ID[:]); reader.Err() != nil {
		return OpenedRequest{}, reader.Err()
	}
	recipient, err := hpke.NewRecipient(opened.ID[:], o.key, hpke.HKDFSHA256(), hpke.ChaCha20Poly1305(), []byte(requestLabel))
	if err != nil {
		return OpenedRequest{}, err
	}
	plaintext, err := recipient.Open(nil, reader.ReadRest())
	if err == nil {
		opened.Request, err = parseRequest(plaintext)
	}
	if err == nil {
		opened.responses, err = newResponseCipher(recipient.Export)
	}
	return opened, err
}

// SealResponse encrypts response, or the refusal for failure. revision is that of the directory's manifest.
func (r OpenedRequest) SealResponse(revision uint64, response Response, failure error) []byte {
	content := slices.Concat(binary.BigEndian.AppendUint16(nil, uint16(len(response.Lookup))), response.Lookup, response.Manifest)
	nonce := make([]byte, r.responses.aead.NonceSize())
	_, _ = rand.Read(nonce) // It never fails.
	return r.responses.aead.Seal(nonce, nonce, slices.Concat(discovery.BuildForwardedResponse(revision, content, failure).Encode()...), nil)
}
