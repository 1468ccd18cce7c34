package wire

import (
	"crypto/ed25519"
	"encoding/binary"
)

// PacketTag is the last 8 bytes of a data packet's AEAD tag, which nobody can
// predict without the session's keys.
type PacketTag uint64

// GetPacketTag returns the tag of a data packet of at least TagSize bytes.
func GetPacketTag(packet []byte) PacketTag {
	return PacketTag(binary.BigEndian.Uint64(packet[len(packet)-8:]))
}

func buildResetStatement(session SessionID, tag PacketTag) []byte {
	return AppendUint(AppendUint([]byte("lirra stateless reset"), uint64(session), 4), uint64(tag), 8)
}

// AppendStatelessReset appends a gateway's signed statement that it has no
// session for the packet with the given route and tag.
func AppendStatelessReset(buffer []byte, route Route, tag PacketTag, key ed25519.PrivateKey) []byte {
	route.Type = TypeStatelessReset
	buffer = AppendUint(route.Append(buffer), uint64(tag), 8)
	return append(buffer, ed25519.Sign(key, buildResetStatement(route.Session, tag))...)
}

// VerifyStatelessReset reports whether datagram is a reset signed by key for a
// packet of session that isOutstanding recognizes.
func VerifyStatelessReset(datagram []byte, session SessionID, key ed25519.PublicKey, isOutstanding func(PacketTag) bool) bool {
	reader := NewReader(datagram)
	reader.ReadBytes(RouteSize)
	tag, signature := PacketTag(reader.ReadUint(8)), reader.ReadBytes(ed25519.SignatureSize)
	return reader.Err() == nil && isOutstanding(tag) && ed25519.Verify(key, buildResetStatement(session, tag), signature)
}
