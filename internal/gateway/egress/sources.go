package egress

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"

	"lirra.example/lirra/internal/wire"
)

// SourcePool lists the local addresses of connections to origins. If it is empty, the kernel chooses.
type SourcePool []netip.Addr

// Check returns an error if an address is not one of this host's.
func (p SourcePool) Check() error {
	for _, source := range p {
		if source.IsMulticast() {
			return fmt.Errorf("source address %s is a multicast address", source)
		}
		conn, err := listenUDP(source)
		if err != nil {
			return fmt.Errorf("source address %s is not usable on this host: %w", source, err)
		}
		_ = conn.Close()
	}
	return nil
}

// selectSource returns user's address of family, and reports false if the pool has only the other
// family. With rendezvous hashing, adding or removing an address moves no user between the others.
func (p SourcePool) selectSource(user wire.UserID, family wire.Family) (selected netip.Addr, found bool) {
	var highestScore uint64
	for _, source := range p {
		bits := source.As16()
		score := rand.NewPCG(binary.BigEndian.Uint64(bits[:8]), rand.NewPCG(binary.BigEndian.Uint64(bits[8:]), uint64(user)).Uint64()).Uint64()
		if wire.GetFamily(source) == family && score >= highestScore {
			selected, highestScore = source, score
		}
	}
	return selected, selected.IsValid() || len(p) == 0
}
