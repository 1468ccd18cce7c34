package wire

import "encoding/binary"

// Type is the first byte of every datagram.
type Type uint8

// End-to-end datagrams, which relays forward unchanged. Each starts with a Route.
const (
	TypeData Type = 1 + iota
	TypeHandshakeRequest
	TypeHandshakeResponse
	// TypeStatelessReset also carries a restart notice, which has another size.
	TypeStatelessReset
)

// Datagrams between a sender and a relay or directory. Each is a Signal.
const (
	TypeAttach Type = 0x10 + iota
	TypeChallenge
	TypeAttached
	TypeDetach
	TypeDetached
	TypeReceiptRequest
	TypeReceipt
	TypeAddressRequest
	TypeAddressResponse
	// TypeDelayedAddressRequest is answered after nat.TestedIdleDuration.
	TypeDelayedAddressRequest
	TypeClockRequest
	TypeClock
	// TypeTraversalProbe goes from a relay to many ports of a sender behind a symmetric NAT.
	TypeTraversalProbe
)

// Datagrams of package nat.
const (
	TypeKeepalive Type = 0x1d + iota
	TypeAttestationRequest
	TypeAttestation
)

// FirstRelayControlType is the lowest type of the datagrams between a relay and its gateway.
const FirstRelayControlType Type = 0x20

// IsForwarded reports whether relays forward datagrams of this type. That includes
// the unassigned types below the signals, which later session protocols may use.
func (t Type) IsForwarded() bool { return t >= TypeData && t < TypeAttach }

const (
	// RouteSize is the encoded size of a Route.
	RouteSize = 7
	// SessionIndex locates the session ID.
	SessionIndex = 3
	// ShardByteIndex locates the low byte of the session ID. A forwarded datagram
	// belongs to the gateway shard numbered by that byte modulo the shard count,
	// and every other datagram to shard 0.
	ShardByteIndex = 6
)

// Route is the cleartext prefix of a forwarded datagram.
type Route struct {
	Type       Type
	Attachment AttachmentID
	// Session is a random value chosen by the sender in handshake datagrams.
	Session SessionID
}

// Append encodes r after buffer.
func (r Route) Append(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint16(append(buffer, byte(r.Type)), uint16(r.Attachment))
	return binary.BigEndian.AppendUint32(buffer, uint32(r.Session))
}

// ParseRoute decodes the prefix of a forwarded datagram.
func ParseRoute(datagram []byte) (Route, error) {
	if len(datagram) < RouteSize || len(datagram) > MaxDatagramSize || !Type(datagram[0]).IsForwarded() {
		return Route{}, ErrMalformed
	}
	return Route{
		Type:       Type(datagram[0]),
		Attachment: AttachmentID(binary.BigEndian.Uint16(datagram[1:])),
		Session:    SessionID(binary.BigEndian.Uint32(datagram[3:])),
	}, nil
}
