package identity

import (
	"errors"
	"io"
	"net/netip"

	"golang.org/x/crypto/nacl/box"

	"lirra.example/lirra/internal/wire"
)

// SealIntroduction encrypts a sender's address and token so that only relay can read them.
func SealIntroduction(relay wire.PublicKey, sender netip.AddrPort, token wire.AttachToken, random io.Reader) ([]byte, error) {
	return box.SealAnonymous(nil, wire.AppendUint(wire.AppendAddress(nil, sender), uint64(token), 8), (*[32]byte)(&relay), random)
}

// OpenIntroduction reverses SealIntroduction.
func OpenIntroduction(relay KeyPair, sealed []byte) (netip.AddrPort, wire.AttachToken, error) {
	plaintext, isAuthentic := box.OpenAnonymous(nil, sealed, (*[32]byte)(&relay.Public), &relay.Private)
	if !isAuthentic {
		return netip.AddrPort{}, 0, errors.New("introduction is not sealed to this relay")
	}
	reader := wire.NewReader(plaintext)
	return reader.ReadAddress(), wire.AttachToken(reader.ReadUint(8)), reader.Err()
}
