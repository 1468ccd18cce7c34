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
	// HeaderSize bytes are XORed with the encryption of the cipher block that follows them.
	HeaderSize = wire.PacketHeaderSize
	minSize    = HeaderSize + aes.BlockSize

	// The low bits of a header's first byte are a forwarded type, or sealedType if the header is a nonce.
	// The high bits of a forwarded datagram count its padding in units of paddingUnit.
	typeBitCount = 4
	typeBits     = 1<<typeBitCount - 1
	sealedType   = 0
	paddingUnit  = 2
	// Data packets from maxPaddedSize on keep their size, because segmentation offload needs equal ones.
	maxPaddedSize = 256

	lengthSize     = 2
	sealOverhead   = HeaderSize + lengthSize + chacha20poly1305.Overhead
	maxSealPadding = 32
	// MeanSealOverhead is what a signal gains in size on average.
	MeanSealOverhead = sealOverhead + maxSealPadding/2
	// MaxSealedSize is the size of the largest datagram that can be sealed whatever its content.
	MaxSealedSize = wire.MaxDatagramSize - sealOverhead
)

// Key encodes and decodes the datagrams to and from one relay. It is not safe for concurrent use.
type Key struct {
	relay wire.PublicKey
	block cipher.Block
	aead  cipher.AEAD
	// mask and nonce are arguments of interface methods, which would otherwise be allocated in each call.
	mask  [aes.BlockSize]byte
	nonce [HeaderSize]byte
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
	k.block.Encrypt(k.mask[:], datagram[HeaderSize:])
	subtle.XORBytes(destination, datagram[:HeaderSize], k.mask[:])
}

func appendRandom(buffer []byte, byteCount int, random *rand.Rand) []byte {
	for ; byteCount > 0; byteCount -= 8 {
		buffer = wire.AppendUint(buffer, random.Uint64(), min(byteCount, 8))
	}
	return buffer
}

// Encode returns the masked form of datagram in buffer, which must be empty and may start where datagram does.
// It returns nil for an empty datagram, and for a signal with more than MaxSealedSize bytes before its trailing zeros.
func (k *Key) Encode(buffer, datagram []byte, random *rand.Rand) []byte {
	if len(datagram) == 0 {
		return nil
	}
	// Only a data packet is unique and looks random after its header. A handshake is resent unchanged.
	datagramType := wire.Type(datagram[0])
	if (datagramType != wire.TypeData || len(datagram) < minSize) && len(bytes.TrimRight(datagram, "\x00")) <= MaxSealedSize {
		return k.seal(buffer, datagram, random)
	}
	if !datagramType.IsForwarded() {
		return nil
	}
	if buffer = append(buffer, datagram...); len(buffer) < maxPaddedSize {
		unitCount := random.IntN(1 << (8 - typeBitCount))
		buffer = appendRandom(buffer, unitCount*paddingUnit, random)
		buffer[0] |= byte(unitCount) << typeBitCount
	}
	k.maskHeader(buffer, buffer)
	return buffer
}

// seal gives a full-size signal its own size, by omitting its last zeros.
func (k *Key) seal(buffer, datagram []byte, random *rand.Rand) []byte {
	const contentIndex = HeaderSize + lengthSize
	end := contentIndex + min(len(datagram)+random.IntN(maxSealPadding+1), MaxSealedSize)
	buffer = buffer[:end]
	clear(buffer[contentIndex+copy(buffer[contentIndex:], datagram):])
	binary.BigEndian.PutUint16(appendRandom(buffer[:0], HeaderSize, random)[HeaderSize:contentIndex], uint16(len(datagram)))
	buffer[0] = buffer[0]&^typeBits | sealedType
	buffer = k.aead.Seal(buffer[:HeaderSize], buffer[:HeaderSize], buffer[HeaderSize:], nil)
	k.maskHeader(buffer, buffer)
	return buffer
}

// ReadHeader returns the header of a datagram that is not sealed, without changing datagram. The result is valid until k's next use.
func (k *Key) ReadHeader(datagram []byte) (header []byte, isSealed bool) {
	if len(datagram) < minSize {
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
	if len(datagram) < minSize || len(datagram) > wire.MaxDatagramSize {
		return nil, 0
	}
	k.maskHeader(datagram, datagram)
	if datagram[0]&typeBits != sealedType {
		size := len(datagram) - paddingUnit*int(datagram[0]>>typeBitCount)
		if datagram[0] &= typeBits; size < minSize {
			return nil, 0
		}
		return datagram[:size], 0
	}
	nonce = max(binary.BigEndian.Uint64(datagram[HeaderSize-8:]), 1)
	plaintext, err := k.aead.Open(datagram[HeaderSize:HeaderSize], datagram[:HeaderSize], datagram[HeaderSize:], nil)
	reader := wire.NewReader(plaintext)
	size := int(reader.ReadUint(lengthSize))
	// A request must not claim more bytes than it has, because its size bounds that of its answer.
	if err != nil || size == 0 || size > len(datagram) {
		return nil, 0
	}
	clear(datagram[copy(datagram, reader.ReadRest()):])
	return datagram[:size], nonce
}
