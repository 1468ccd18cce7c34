package discovery

import (
	"crypto/ed25519"
	"encoding/base64"
	"strings"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// Authorization values are bearer tokens. They travel only inside TLS to a
// pinned directory key, and grant nothing outside the directory's API.
const bearerPrefix = "Bearer "

func encodeBearer(token []byte) string {
	return bearerPrefix + base64.RawURLEncoding.EncodeToString(token)
}

func decodeBearer(authorization string) wire.Reader {
	token, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(authorization, bearerPrefix))
	if err != nil {
		token = nil
	}
	return wire.NewReader(token)
}

// BuildUserAuthorization returns the Authorization header of a sender.
func BuildUserAuthorization(credential identity.Credential) string {
	return encodeBearer(append(credential.Certificate.Append(nil), credential.Key.Public[:]...))
}

// ParseUserAuthorization returns the unverified certificate and key in authorization.
func ParseUserAuthorization(authorization string) (certificate identity.Certificate, key wire.PublicKey, err error) {
	reader := decodeBearer(authorization)
	certificate = identity.ReadCertificate(&reader)
	reader.ReadInto(key[:])
	return certificate, key, reader.Err()
}

// The statement names one directory, so that no directory can pose as the gateway to another.
func buildGatewayStatement(directory ed25519.PublicKey) []byte {
	return append([]byte("lirra gateway token 1"), directory...)
}

// BuildGatewayAuthorization returns a gateway's Authorization header for one directory.
func BuildGatewayAuthorization(id wire.GatewayID, key ed25519.PrivateKey, directory ed25519.PublicKey) string {
	return encodeBearer(append(wire.AppendUint(nil, uint64(id), 4), ed25519.Sign(key, buildGatewayStatement(directory))...))
}

// VerifyGatewayAuthorization returns the gateway that issued authorization for directory, or zero.
func VerifyGatewayAuthorization(authorization string, manifest *identity.Manifest, directory ed25519.PublicKey) wire.GatewayID {
	reader := decodeBearer(authorization)
	gateway := manifest.FindGateway(wire.GatewayID(reader.ReadUint(4)))
	if gateway == nil || !ed25519.Verify(gateway.SigningKey, buildGatewayStatement(directory), reader.ReadBytes(reader.Len())) {
		return 0
	}
	return gateway.ID
}

func buildOperatorStatement(directory ed25519.PublicKey) []byte {
	return append([]byte("lirra operator token 1"), directory...)
}

// BuildOperatorAuthorization returns the Authorization header with which the holder of key reads one directory's policy.
func BuildOperatorAuthorization(key ed25519.PrivateKey, directory ed25519.PublicKey) string {
	return encodeBearer(append(identity.GetPublicKey(key), ed25519.Sign(key, buildOperatorStatement(directory))...))
}

// VerifyOperatorAuthorization reports whether a key that isPermitted accepts issued authorization for directory.
func VerifyOperatorAuthorization(authorization string, isPermitted func(ed25519.PublicKey) bool, directory ed25519.PublicKey) bool {
	reader := decodeBearer(authorization)
	key, signature := reader.ReadBytes(ed25519.PublicKeySize), reader.ReadBytes(ed25519.SignatureSize)
	return reader.Err() == nil && isPermitted(key) && ed25519.Verify(key, buildOperatorStatement(directory), signature)
}
