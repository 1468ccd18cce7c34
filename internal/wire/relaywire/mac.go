package relaywire

import (
	"encoding/binary"
	"hash"
	"net/netip"

	"golang.org/x/crypto/blake2s"

	"lirra.example/lirra/internal/wire"
)

// AddressMAC is a keyed hash of an address, for stateless cookies and for
// collision-resistant bucket indexes. It is not safe for concurrent use.
type AddressMAC struct {
	digest  hash.Hash
	scratch [34]byte
}

// NewAddressMAC returns the MAC with a secret key.
func NewAddressMAC(key [32]byte) *AddressMAC {
	digest, _ := blake2s.New256(key[:]) // Only a key of more than 32 bytes is an error.
	return &AddressMAC{digest: digest}
}

// Compute returns the nonzero MAC of its arguments without allocating.
func (m *AddressMAC) Compute(address netip.AddrPort, token, epoch uint64) uint64 {
	ip := address.Addr().As16()
	input := binary.BigEndian.AppendUint16(append(m.scratch[:0], ip[:]...), address.Port())
	m.digest.Reset()
	m.digest.Write(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(input, token), epoch))
	return max(1, binary.BigEndian.Uint64(m.digest.Sum(m.scratch[:0])))
}

// ComputeForHost returns one MAC for all addresses of wire.GetHostPrefix(ip).
func (m *AddressMAC) ComputeForHost(ip netip.Addr) uint64 {
	return m.Compute(netip.AddrPortFrom(wire.GetHostPrefix(ip).Addr(), 0), 0, 0)
}
