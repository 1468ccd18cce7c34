package relaywire

import (
	"crypto/cipher"
	"encoding/binary"
	"errors"

	"golang.org/x/crypto/chacha20poly1305"

	"lirra.example/lirra/internal/wire"
)

const (
	channelIDSize    = 4
	counterSize      = 5
	sealedHeaderSize = 1 + channelIDSize + counterSize
	minSealedSize    = sealedHeaderSize + 1 + chacha20poly1305.Overhead
	// maxForgeryCount is the integrity limit of ChaCha20-Poly1305 (RFC 9001, section 6.6).
	maxForgeryCount = 1 << 36
)

// ErrRejected reports a sealed datagram that is forged, corrupt, replayed or reordered.
var ErrRejected = errors.New("sealed control datagram failed authentication or is not the newest")

// ChannelID identifies one completed handshake. It is never zero.
type ChannelID uint32

// Channel is one end of an encrypted, replay-proof control channel.
type Channel struct {
	id                          ChannelID
	sendCipher, receiveCipher   cipher.AEAD
	sendCounter, receiveCounter uint64
	forgeryCount                uint64
	nonce                       [chacha20poly1305.NonceSize]byte
	// keys are those of sendCipher and receiveCipher.
	keys [2][32]byte
}

func newChannel(handshakeHash []byte, sendKey, receiveKey [32]byte) (*Channel, error) {
	sendCipher, sendErr := chacha20poly1305.New(sendKey[:])
	receiveCipher, receiveErr := chacha20poly1305.New(receiveKey[:])
	if err := errors.Join(sendErr, receiveErr); err != nil {
		return nil, err
	}
	id := max(1, ChannelID(binary.BigEndian.Uint32(handshakeHash)))
	return &Channel{id: id, sendCipher: sendCipher, receiveCipher: receiveCipher, keys: [2][32]byte{sendKey, receiveKey}}, nil
}

// GetID returns the identifier that both ends derived.
func (c *Channel) GetID() ChannelID { return c.id }

// ParseChannelID returns the channel of a sealed datagram, or zero for any other datagram.
func ParseChannelID(datagram []byte) ChannelID {
	if len(datagram) < minSealedSize || wire.Type(datagram[0]) != TypeSealed {
		return 0
	}
	return ChannelID(binary.BigEndian.Uint32(datagram[1:]))
}

// buildNonce uses all 64 bits of counter, so an overflow of the 40-bit field in
// the header makes the channel fail and never reuses a nonce.
func (c *Channel) buildNonce(counter uint64) []byte {
	binary.LittleEndian.PutUint64(c.nonce[4:], counter)
	return c.nonce[:]
}

// Seal appends message to buffer as a TypeSealed datagram.
func (c *Channel) Seal(buffer []byte, message Message) []byte {
	c.sendCounter++
	start := len(buffer)
	buffer = wire.AppendUint(append(buffer, byte(TypeSealed)), uint64(c.id), channelIDSize)
	buffer = message.append(wire.AppendUint(buffer, c.sendCounter, counterSize))
	body := start + sealedHeaderSize
	return c.sendCipher.Seal(buffer[:body], c.buildNonce(c.sendCounter), buffer[body:], buffer[start:body])
}

// Open decrypts datagram in place. It accepts only increasing counters. After maxForgeryCount failed
// authentications it accepts nothing, so the registration times out and the next one has new keys.
func (c *Channel) Open(datagram []byte) (Message, error) {
	if ParseChannelID(datagram) != c.id || c.forgeryCount >= maxForgeryCount {
		return Message{}, ErrRejected
	}
	header, body := datagram[:sealedHeaderSize], datagram[sealedHeaderSize:]
	reader := wire.NewReader(header[1+channelIDSize:])
	counter := reader.ReadUint(counterSize)
	if counter <= c.receiveCounter {
		return Message{}, ErrRejected
	}
	plaintext, err := c.receiveCipher.Open(body[:0], c.buildNonce(counter), body, header)
	if err != nil {
		c.forgeryCount++
		return Message{}, ErrRejected
	}
	c.receiveCounter = counter
	return parseMessage(plaintext)
}
