package wire

import (
	"hash/crc32"
	"net/netip"
)

// RelayProtocolVersion covers the masks, the signals, the Route and the datagrams of package relaywire: all
// that a relay parses. It is independent of the session protocol, and a new optional field,
// message kind or forwarded type does not change it.
const RelayProtocolVersion = 3

type (
	// AttachToken is a secret that a sender draws for one attachment. Only that
	// relay learns it, so it authenticates signals against off-path forgery.
	AttachToken uint64
	// Cookie proves to a relay that a sender receives datagrams at its address.
	Cookie uint64
)

// DetachCause tells a sender why a relay refused or ended an attachment.
type DetachCause uint8

// The detach causes.
const (
	// DetachUnknown answers a token for which the relay has no attachment.
	DetachUnknown DetachCause = iota
	// DetachFull reports the relay's admission limit.
	DetachFull
	// DetachLeaving reports an exit, a pause, a data cap or a move to another cell.
	DetachLeaving
	// DetachWrongGateway reports that the relay does not serve the requested gateway.
	DetachWrongGateway
)

// signalRequestSize is the padded size of the signals that a node answers
// without having verified their source address. No answer is larger.
// addressRequestSize has room for an IPv6 address and the padding of a relay's mask.
const signalRequestSize, addressRequestSize = 32, 42

const (
	// MaxAttachPacketSize is the size of the largest Signal.Packet. It covers a handshake request and a small probe.
	MaxAttachPacketSize = 400
	// packetAttachSize is the least size of an Attach with a Packet, so that a Challenge and the answer to a small probe together
	// are no larger, whatever the padding of their masks.
	packetAttachSize = 176
	// attachTrailerSize zeros follow a Packet.
	attachTrailerSize = 6
)

// Signal is a datagram between a sender and a relay or directory.
// Every type carries Token; the comment on each other field lists its types.
type Signal struct {
	Type  Type
	Token AttachToken
	// Gateway (Attach) is the gateway that the sender wants to reach.
	Gateway GatewayID
	// Cookie (Challenge, Attach) is zero in a first Attach.
	Cookie Cookie
	// Packet (Attach) is empty, or a datagram that the relay forwards to the gateway with the ID of the attachment.
	Packet string
	// Attachment (Attached, Challenge with IsProvisional) goes into the Route of forwarded datagrams.
	Attachment AttachmentID
	// IsProvisional (Challenge) means that the relay has forwarded the request's Packet, and passes on the gateway's answer.
	IsProvisional bool
	// ObservedAddress (Attached, AddressResponse) is the request's source address.
	ObservedAddress netip.AddrPort
	// Cause (Detached) explains the detachment.
	Cause DetachCause
	// ReceivedBytes (Receipt) counts the UDP payload bytes that the relay has
	// received for forwarding on this attachment, in both directions.
	ReceivedBytes uint64
	// Clock (Clock) is the directory's machine.Time.
	Clock int64
}

// IsRequest reports whether the receiver of a signal of type t answers it.
func (t Type) IsRequest() bool {
	return t == TypeAttach || t == TypeReceiptRequest || t == TypeAddressRequest || t == TypeDelayedAddressRequest || t == TypeClockRequest
}

// hasChecksum is set for the signals with an ObservedAddress. A sender puts that address in
// its introductions, so a corrupted one would direct the relays' challenges to a third party.
func (t Type) hasChecksum() bool { return t == TypeAttached || t == TypeAddressResponse }

// computeChecksum returns 16 bits, because more would make an answer larger than its request.
func computeChecksum(data []byte) uint64 { return uint64(uint16(crc32.ChecksumIEEE(data))) }

// Append encodes s after buffer.
func (s Signal) Append(buffer []byte) []byte {
	start := len(buffer)
	buffer = AppendUint(append(buffer, byte(s.Type)), uint64(s.Token), 8)
	switch s.Type {
	case TypeAttach:
		buffer = AppendUint(AppendUint(buffer, uint64(s.Gateway), 4), uint64(s.Cookie), 8)
		if buffer = append(AppendUint(buffer, uint64(len(s.Packet)), 2), s.Packet...); s.Packet != "" {
			buffer = AppendPadding(buffer, max(start+packetAttachSize, len(buffer)+attachTrailerSize))
		}
	case TypeChallenge:
		if buffer = AppendUint(buffer, uint64(s.Cookie), 8); s.IsProvisional {
			buffer = AppendUint(append(buffer, 1), uint64(s.Attachment), 2)
		}
	case TypeAttached:
		buffer = AppendAddress(AppendUint(buffer, uint64(s.Attachment), 2), s.ObservedAddress)
	case TypeDetached:
		buffer = append(buffer, byte(s.Cause))
	case TypeReceipt:
		buffer = AppendUint(buffer, s.ReceivedBytes, 8)
	case TypeAddressRequest:
		buffer = AppendPadding(buffer, start+addressRequestSize)
	case TypeAddressResponse:
		buffer = AppendAddress(buffer, s.ObservedAddress)
	case TypeClock:
		buffer = AppendUint(buffer, uint64(s.Clock), 8)
	default:
	}
	if s.Type.hasChecksum() {
		buffer = AppendUint(buffer, computeChecksum(buffer[start:]), 2)
	}
	if s.Type.IsRequest() {
		buffer = AppendPadding(buffer, start+signalRequestSize)
	}
	return buffer
}

// ParseSignal decodes a Signal.
func ParseSignal(datagram []byte) (Signal, error) {
	reader := NewReader(datagram)
	s := Signal{Type: Type(reader.ReadUint(1)), Token: AttachToken(reader.ReadUint(8))}
	switch s.Type {
	case TypeAttach:
		s.Gateway, s.Cookie = GatewayID(reader.ReadUint(4)), Cookie(reader.ReadUint(8))
		if s.Packet = string(reader.ReadBytes(int(reader.ReadUint(2)))); len(s.Packet) > MaxAttachPacketSize {
			reader.Fail()
		}
	case TypeChallenge:
		if s.Cookie = Cookie(reader.ReadUint(8)); reader.Len() > 0 && reader.ReadUint(1) == 1 {
			s.IsProvisional, s.Attachment = true, AttachmentID(reader.ReadUint(2))
		}
	case TypeAttached:
		s.Attachment, s.ObservedAddress = AttachmentID(reader.ReadUint(2)), reader.ReadAddress()
	case TypeDetached:
		s.Cause = DetachCause(reader.ReadUint(1))
	case TypeReceipt:
		s.ReceivedBytes = reader.ReadUint(8)
	case TypeAddressResponse:
		s.ObservedAddress = reader.ReadAddress()
	case TypeClock:
		s.Clock = int64(reader.ReadUint(8))
	case TypeDetach, TypeReceiptRequest, TypeAddressRequest, TypeDelayedAddressRequest, TypeClockRequest, TypeTraversalProbe:
	default:
		reader.Fail()
	}
	if covered := datagram[:len(datagram)-reader.Len()]; s.Type.hasChecksum() && reader.ReadUint(2) != computeChecksum(covered) {
		reader.Fail()
	}
	if s.Type.IsRequest() && len(datagram) < signalRequestSize {
		reader.Fail()
	}
	return s, reader.Err()
}
