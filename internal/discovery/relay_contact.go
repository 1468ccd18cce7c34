package discovery

import (
	"crypto/ed25519"
	"errors"
	"io"
	"slices"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// A relay carries one sealed lookup on a TLS connection. The request is the directory's key, a length and the sealed
// request, and the response a length and the sealed response. A length of zero means that the relay has got none.
const (
	// MaxSealedRequestSize bounds the request of a first contact.
	MaxSealedRequestSize = 512
	// MaxSealedResponseSize bounds its response. The compressed manifest of 1,200 gateways takes a quarter of it.
	MaxSealedResponseSize = 512 << 10
	sealedLengthSize      = 3
)

var errNoSealedResponse = errors.New("the relay has not reached the directory, or is busy")

func appendSealed(buffer, sealed []byte) []byte {
	return append(wire.AppendUint(buffer, uint64(len(sealed)), sealedLengthSize), sealed...)
}

func readSealed(stream io.Reader, maxSize int) ([]byte, error) {
	header := make([]byte, sealedLengthSize)
	if _, err := io.ReadFull(stream, header); err != nil {
		return nil, err
	}
	reader := wire.NewReader(header)
	size := int(reader.ReadUint(sealedLengthSize))
	if size > maxSize {
		return nil, wire.ErrMalformed
	}
	sealed := make([]byte, size)
	_, err := io.ReadFull(stream, sealed)
	return sealed, err
}

// SendRelayContact asks the relay at the other end of stream to pass request on to directory, and returns the response.
func SendRelayContact(stream io.ReadWriter, directory ed25519.PublicKey, request []byte) ([]byte, error) {
	if _, err := stream.Write(appendSealed(slices.Clone(directory), request)); err != nil {
		return nil, err
	}
	response, err := readSealed(stream, MaxSealedResponseSize)
	if err == nil && len(response) == 0 {
		err = errNoSealedResponse
	}
	return response, err
}

// ServeRelayContact answers one SendRelayContact. It calls forward only for a directory of manifest, which may be nil. forward returns nil after a failure.
func ServeRelayContact(stream io.ReadWriter, manifest *identity.Manifest, forward func(directory identity.DirectoryEntry, request []byte) []byte) error {
	key := make(ed25519.PublicKey, ed25519.PublicKeySize)
	if _, err := io.ReadFull(stream, key); err != nil {
		return err
	}
	request, err := readSealed(stream, MaxSealedRequestSize)
	if err != nil {
		return err
	}
	var response []byte
	if manifest != nil {
		if index := slices.IndexFunc(manifest.Directories, func(entry identity.DirectoryEntry) bool { return key.Equal(entry.SigningKey) }); index >= 0 {
			response = forward(manifest.Directories[index], request)
		}
	}
	if len(response) > MaxSealedResponseSize {
		response = nil
	}
	_, err = stream.Write(appendSealed(nil, response))
	return err
}
