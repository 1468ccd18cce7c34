package mask

import (
	"crypto/aes"
	"encoding/binary"
	"math/rand/v2"

	"lirra.example/lirra/internal/wire"
)

// A relay sends hundreds of probes per traversal, which would delay its data if they were sealed. A probe is never
// answered without its token, so one cipher block is enough: the token, random bytes, and zeros that identify the form.
const (
	probeSize       = 1 + 8
	probeRandomSize = 4
)

func isProbe(datagram []byte) bool {
	return len(datagram) == probeSize && wire.Type(datagram[0]) == wire.TypeTraversalProbe
}

func (k *Key) encodeProbe(buffer, datagram []byte, random *rand.Rand) []byte {
	buffer = wire.AppendPadding(appendRandom(append(buffer, datagram[1:]...), probeRandomSize, random), aes.BlockSize)
	k.block.Encrypt(buffer, buffer)
	return appendRandom(buffer, random.IntN(maxPadding+1), random)
}

// decodeProbe returns nil for any other form. It leaves datagram unchanged, and the result is valid until k's next use.
func (k *Key) decodeProbe(datagram []byte) []byte {
	if len(datagram) < aes.BlockSize || len(datagram) > aes.BlockSize+maxPadding {
		return nil
	}
	if k.block.Decrypt(k.mask[:], datagram); binary.BigEndian.Uint32(k.mask[probeSize-1+probeRandomSize:]) != 0 {
		return nil
	}
	return append(append(k.nonce[:0], byte(wire.TypeTraversalProbe)), k.mask[:probeSize-1]...)
}
