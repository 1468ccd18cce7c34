package registry

import (
	"crypto/ed25519"
	"encoding/binary"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// A ticket is a gateway's signed statement that a relay belongs in a cell. It
// consists of the issuer's ID (4 bytes), the expiry time (8) and the signature.
const (
	ticketHeaderSize = 12
	// ticketLifetime is far above any plausible clock difference between gateways.
	ticketLifetime = 24 * time.Hour
)

// cellTicket is a gateway and the ticket for it.
type cellTicket struct {
	gateway wire.GatewayID
	ticket  []byte
}

func (p cellTicket) buildRedirect() relaywire.Message {
	return relaywire.Message{Kind: relaywire.KindRedirect, Gateway: p.gateway, Ticket: p.ticket}
}

// ticketSubject is signed but not transmitted. Only the prefix of ip counts,
// because a NAT may show each gateway another port or address of its pool.
type ticketSubject struct {
	relay   wire.RelayID
	ip      netip.Addr
	gateway wire.GatewayID
}

func (s ticketSubject) buildSignedMessage(header []byte) []byte {
	message := append([]byte("lirra relay placement"), header...)
	message = binary.BigEndian.AppendUint64(message, uint64(s.relay))
	message = binary.BigEndian.AppendUint64(message, uint64(getPrefixGroup(s.ip)))
	return binary.BigEndian.AppendUint32(message, uint32(s.gateway))
}

func (r *Registry) issueTicket(now machine.Time, subject ticketSubject) []byte {
	header := binary.BigEndian.AppendUint32(nil, uint32(r.config.Gateway))
	header = binary.BigEndian.AppendUint64(header, uint64(now.Add(ticketLifetime)))
	return append(header, ed25519.Sign(r.config.Key.Signing, subject.buildSignedMessage(header))...)
}

// verifyTicket checks the signature, but not the expiry time.
func verifyTicket(manifest *identity.Manifest, ticket []byte, subject ticketSubject) bool {
	if len(ticket) != ticketHeaderSize+ed25519.SignatureSize {
		return false
	}
	issuer := manifest.FindGateway(wire.GatewayID(binary.BigEndian.Uint32(ticket)))
	return issuer != nil && len(issuer.SigningKey) == ed25519.PublicKeySize &&
		ed25519.Verify(issuer.SigningKey, subject.buildSignedMessage(ticket[:ticketHeaderSize]), ticket[ticketHeaderSize:])
}

// getTicketExpiryTime reads a verified ticket.
func getTicketExpiryTime(ticket []byte) machine.Time {
	return machine.Time(binary.BigEndian.Uint64(ticket[4:]))
}
