// Package mask hides the datagrams between a sender and a relay from filters: they have no constant byte and
// no fixed small length, and only a holder of the relay's public key can form one. See docs/relay-protocol.md.
package mask

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"math/rand/v2"

	"golang.org/x/crypto/chacha20poly1305"

	"lirra.example/lirra/internal/wire"
)

const (
	// HeaderSize bytes, or all that precede the last cipher block, are XORed with the encryption of that block.
	HeaderSize = wire.PacketHeaderSize
	minSize    = HeaderSize + aes.BlockSize

	// The low bits of the first byte are a forwarded type or sealedType, and its high bits count the bytes of padding.
	typeBitCount = 4
	typeBits     = 1<<typeBitCount - 1
	sealedType   = 0
	// maxPadding gives each length a chance of 1 in 13. An Attach with a packet must have room for twice as many bytes.
	maxPadding = 12
	// Data packets from maxPaddedSize on keep their size, because segmentation offload needs equal ones.
	maxPaddedSize = 256

	// nonceSize includes the first byte. A repeated nonce forges nothing, because the mask of another tag is unknown.
	nonceSize    = 7
	sealOverhead = nonceSize + chacha20poly1305.Overhead
	// MeanSealOverhead is what a signal gains in size on average.
	MeanSealOverhead = sealOverhead + maxPadding/2
	// MaxSealedSize is the size of the largest datagram that can be sealed whatever its content.
	MaxSealedSize = wire.MaxDatagramSize - sealOverhead - maxPadding - 1
)

// Key encodes and decodes the datagrams to and from one relay. It is not safe for concurrent use.
type Key struct {
	relay wire.PublicKey
	block cipher.Block
	aead  cipher.AEAD
	// mask and nonce are arguments of interface methods, which would otherwise be allocated in each call.
	mask  [aes.BlockSize]byte
	nonce [chacha20poly1305.NonceSize]byte
}

// NewKey derives the key of the relay with the given public key, which only a lookup or an offer reveals.
func NewKey(relay wire.PublicKey) *Key {
	// The sizes are valid, so none of these calls fails.
	secret, _ := hkdf.Key(sha256.New, relay[:], nil, "lirra mask 1", aes.BlockSize+chacha20poly1305.KeySize)
	block, _ := aes.NewCipher(secret[:aes.BlockSize])
	aead, _ := chacha20poly1305.New(secret[aes.BlockSize:])
	return &Key{relay: relay, block: block, aead: aead}
}

// IsFor reports whether k is that of relay. k may be nil.
func (k *Key) IsFor(relay wire.PublicKey) bool { return k != nil && k.relay == relay }

// maskHeader writes the XOR of datagram's header and its mask to destination.
func (k *Key) maskHeader(destination, datagram []byte) {
	sampleIndex := len(datagram) - aes.BlockSize
	k.block.Encrypt(k.mask[:], datagram[sampleIndex:])
	subtle.XORBytes(destination, datagram[:min(HeaderSize, sampleIndex)], k.mask[:])
}

func appendRandom(buffer []byte, byteCount int, random *rand.Rand) []byte {
	for ; byteCount > 0; byteCount -= 8 {
		buffer = wire.AppendUint(buffer, random.Uint64(), min(byteCount, 8))
	}
	return buffer
}

// needsSeal is false for a data packet, which is unique and looks random after its header. A handshake is resent unchanged.
// A full-size signal keeps its size, by omitting its last zeros.
func needsSeal(datagram []byte) bool {
	if wire.Type(datagram[0]) == wire.TypeData {
		return len(datagram) < minSize
	}
	return len(datagram) <= MaxSealedSize || len(datagram) == wire.MaxDatagramSize && len(bytes.TrimRight(datagram, "\x00")) <= MaxSealedSize
}

// Encode returns the masked form of datagram in buffer, which must be empty and may start where datagram does.
// It returns nil for an empty datagram, and for a signal above MaxSealedSize unless zeros pad it to wire.MaxDatagramSize.
func (k *Key) Encode(buffer, datagram []byte, random *rand.Rand) []byte {
	switch {
	case len(datagram) == 0:
		return nil
	case isProbe(datagram):
		return k.encodeProbe(buffer, datagram, random)
	case needsSeal(datagram):
		buffer = k.seal(buffer, datagram, random)
	case !wire.Type(datagram[0]).IsForwarded():
		return nil
	case len(datagram) < maxPaddedSize:
		paddingSize := random.IntN(maxPadding + 1)
		buffer = appendRandom(append(buffer, datagram...), paddingSize, random)
		buffer[0] |= byte(paddingSize) << typeBitCount
	default:
		buffer = append(buffer, datagram...)
	}
	k.maskHeader(buffer, buffer)
	return buffer
}

func (k *Key) seal(buffer, datagram []byte, random *rand.Rand) []byte {
	paddingSize := random.IntN(maxPadding + 1)
	buffer = buffer[:min(len(datagram)+paddingSize+sealOverhead, wire.MaxDatagramSize)-chacha20poly1305.Overhead]
	clear(buffer[nonceSize+copy(buffer[nonceSize:], datagram):])
	appendRandom(append(buffer[:0], byte(paddingSize)<<typeBitCount|sealedType), nonceSize-1, random)
	return k.aead.Seal(buffer[:nonceSize], k.extendNonce(buffer), buffer[nonceSize:], nil)
}

// extendNonce returns the nonce of an unmasked, sealed datagram with the zeros that the cipher needs.
func (k *Key) extendNonce(datagram []byte) []byte {
	clear(k.nonce[copy(k.nonce[:], datagram[:nonceSize]):])
	return k.nonce[:]
}

// ReadHeader returns the header of a datagram that is not sealed, without changing datagram. The result is valid until k's next use.
func (k *Key) ReadHeader(datagram []byte) (header []byte, isSealed bool) {
	if probe := k.decodeProbe(datagram); probe != nil {
		return probe, false
	}
	if len(datagram) <= sealOverhead {
		return nil, false
	}
	if k.maskHeader(k.nonce[:], datagram); k.nonce[0]&typeBits == sealedType {
		return nil, true
	}
	k.nonce[0] &= typeBits
	return k.nonce[:], false
}

// Decode reverses Encode in place. It returns nil for a malformed or forged datagram, except that a data packet has no
// authentication on this hop. nonce identifies a sealed datagram, and is zero for any other.
func (k *Key) Decode(datagram []byte) (decoded []byte, nonce uint64) {
	if probe := k.decodeProbe(datagram); probe != nil {
		return append(datagram[:0], probe...), 0
	}
	if len(datagram) <= sealOverhead || len(datagram) > wire.MaxDatagramSize {
		return nil, 0
	}
	k.maskHeader(datagram, datagram)
	size := len(datagram) - int(datagram[0]>>typeBitCount)
	if datagram[0]&typeBits != sealedType {
		if datagram[0] &= typeBits; size < minSize {
			return nil, 0
		}
		return datagram[:size], 0
	}
	plaintext, err := k.aead.Open(datagram[nonceSize:nonceSize], k.extendNonce(datagram), datagram[nonceSize:], nil)
	if size -= sealOverhead; err != nil || size <= 0 {
		return nil, 0
	}
	if clear(datagram[copy(datagram, plaintext):]); len(datagram) == wire.MaxDatagramSize {
		size = wire.MaxDatagramSize
	}
	return datagram[:size], binary.BigEndian.Uint64(k.nonce[:]) | 1
}
