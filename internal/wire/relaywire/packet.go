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
	// TypeObservation answers TypeObservationRequest.
	TypeObservation
	// TypeObservationRequest asks a gateway for the relay's public address.
	TypeObservationRequest
)

// The padded sizes of requests, which exceed those of their answers together.
const (
	helloSize              = 32
	observationRequestSize = 88
)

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
	// Token identifies a request in its answer. Unregistered and Observation have none.
	Token Token
	// Version (Hello, Cookie) is the transmitter's wire.RelayProtocolVersion.
	Version uint8
	// Cookie (Cookie, Register) validates the relay's address.
	Cookie Cookie
	// Handshake (Register, RegisterReply) aliases the parsed datagram.
	Handshake []byte
	// Channel (Unregistered) is zero in an answer to a forwarded datagram.
	Channel ChannelID
	// RequestsProbe (ObservationRequest) asks for a second answer from the probe
	// port, to MappedPort or, if that is zero, to the request's source port.
	RequestsProbe bool
	MappedPort    uint16
	// Observation (Observation) is the answer.
	Observation Observation
}

func (p Packet) hasToken() bool { return p.Type != TypeUnregistered && p.Type != TypeObservation }

// Append encodes p after buffer.
func (p Packet) Append(buffer []byte) []byte {
	start := len(buffer)
	if buffer = append(buffer, byte(p.Type)); p.hasToken() {
		buffer = wire.AppendUint(buffer, uint64(p.Token), 8)
	}
	switch p.Type {
	case TypeHello:
		return wire.AppendPadding(append(buffer, p.Version), start+helloSize)
	case TypeCookie:
		return p.Cookie.append(append(buffer, p.Version))
	case TypeRegister:
		return append(p.Cookie.append(buffer), p.Handshake...)
	case TypeUnregistered:
		return wire.AppendUint(buffer, uint64(p.Channel), channelIDSize)
	case TypeObservation:
		return p.Observation.append(buffer)
	case TypeObservationRequest:
		return wire.AppendPadding(wire.AppendUint(appendFlag(buffer, p.RequestsProbe), uint64(p.MappedPort), 2), start+observationRequestSize)
	default:
		return append(buffer, p.Handshake...)
	}
}

// ParsePacket decodes a Packet. It ignores trailing bytes.
func ParsePacket(datagram []byte) (Packet, error) {
	reader, minSize := wire.NewReader(datagram), 0
	p := Packet{Type: wire.Type(reader.ReadUint(1))}
	if p.hasToken() {
		p.Token = Token(reader.ReadUint(8))
	}
	switch p.Type {
	case TypeHello:
		p.Version, minSize = uint8(reader.ReadUint(1)), helloSize
	case TypeCookie:
		p.Version, p.Cookie = uint8(reader.ReadUint(1)), readCookie(&reader)
	case TypeRegister:
		p.Cookie = readCookie(&reader)
		p.Handshake = reader.ReadBytes(reader.Len())
	case TypeRegisterReply:
		p.Handshake = reader.ReadBytes(reader.Len())
	case TypeUnregistered:
		p.Channel = ChannelID(reader.ReadUint(channelIDSize))
	case TypeObservation:
		p.Observation = readObservation(&reader)
	case TypeObservationRequest:
		p.RequestsProbe, p.MappedPort, minSize = reader.ReadUint(1) != 0, uint16(reader.ReadUint(2)), observationRequestSize
	default:
		reader.Fail()
	}
	if len(datagram) < minSize {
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
