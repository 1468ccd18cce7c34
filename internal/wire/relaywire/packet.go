// Package relaywire holds the codecs and the cryptography of the control
// protocol between a relay and its gateway. docs/relay-protocol.md describes it.
package relaywire

import "lirra.example/lirra/internal/wire"

// The datagram types. TypeSealed belongs to a Channel; the others are Packets.
const (
	// TypeHello asks a gateway for a cookie.
	TypeHello = wire.FirstRelayControlType + iota
	// TypeCookie answers TypeHello.
	TypeCookie
	// TypeRegister carries the cookie and the first handshake message.
	TypeRegister
	// TypeRegisterReply carries the second handshake message and the sealed verdict.
	TypeRegisterReply
	// TypeSealed carries one encrypted Message.
	TypeSealed
	// TypeUnregistered tells a relay that the gateway does not know its address.
	TypeUnregistered
	// TypeProbe is the unsolicited datagram from the gateway's probe port.
	TypeProbe
	// TypeMappingTest shows the gateway's probe port the relay's source address.
	TypeMappingTest
)

// helloSize is the padded size of TypeHello, which exceeds that of TypeCookie.
const helloSize = 32

// Token is a random value that an off-path attacker cannot guess.
type Token uint64

// Cookie proves to a gateway that a relay receives datagrams at its address.
type Cookie struct {
	// IssueTime is the gateway's clock in milliseconds, modulo 2^32.
	IssueTime uint32
	MAC       uint64
}

// Packet is an unencrypted control datagram. The comment on each field lists its types.
type Packet struct {
	Type wire.Type
	// Token identifies the registration attempt, or the test in Probe and
	// MappingTest. Unregistered has none.
	Token Token
	// Version (Hello, Cookie) is the transmitter's wire.RelayProtocolVersion.
	Version uint8
	// Cookie (Cookie, Register) validates the relay's address.
	Cookie Cookie
	// Handshake (Register, RegisterReply) aliases the parsed datagram.
	Handshake []byte
	// Channel (Unregistered, Probe) is zero in an answer to a forwarded datagram.
	Channel ChannelID
	// Relay (MappingTest) is the transmitter.
	Relay wire.RelayID
}

// Append encodes p after buffer.
func (p Packet) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, byte(p.Type))
	if p.Type != TypeUnregistered {
		buffer = wire.AppendUint(buffer, uint64(p.Token), 8)
	}
	switch p.Type {
	case TypeHello:
		buffer = append(buffer, p.Version)
		return append(buffer, make([]byte, start+helloSize-len(buffer))...)
	case TypeCookie:
		return p.Cookie.append(append(buffer, p.Version))
	case TypeRegister:
		return append(p.Cookie.append(buffer), p.Handshake...)
	case TypeUnregistered, TypeProbe:
		return wire.AppendUint(buffer, uint64(p.Channel), channelIDSize)
	case TypeMappingTest:
		return wire.AppendUint(buffer, uint64(p.Relay), 8)
	default:
		return append(buffer, p.Handshake...)
	}
}

// ParsePacket decodes a Packet.
func ParsePacket(datagram []byte) (Packet, error) {
	reader := wire.NewReader(datagram)
	p := Packet{Type: wire.Type(reader.ReadUint(1))}
	if p.Type != TypeUnregistered {
		p.Token = Token(reader.ReadUint(8))
	}
	switch p.Type {
	case TypeHello:
		if p.Version = uint8(reader.ReadUint(1)); len(datagram) < helloSize {
			reader.Fail()
		}
	case TypeCookie:
		p.Version, p.Cookie = uint8(reader.ReadUint(1)), readCookie(&reader)
	case TypeRegister:
		p.Cookie = readCookie(&reader)
		p.Handshake = reader.ReadBytes(reader.Len())
	case TypeRegisterReply:
		p.Handshake = reader.ReadBytes(reader.Len())
	case TypeUnregistered, TypeProbe:
		p.Channel = ChannelID(reader.ReadUint(channelIDSize))
	case TypeMappingTest:
		p.Relay = wire.RelayID(reader.ReadUint(8))
	default:
		reader.Fail()
	}
	return p, reader.Err()
}

func (c Cookie) append(buffer []byte) []byte {
	return wire.AppendUint(wire.AppendUint(buffer, uint64(c.IssueTime), 4), c.MAC, 8)
}

func readCookie(reader *wire.Reader) Cookie {
	return Cookie{IssueTime: uint32(reader.ReadUint(4)), MAC: reader.ReadUint(8)}
}
