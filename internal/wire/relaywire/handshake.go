package relaywire

import (
	"fmt"
	"io"

	"github.com/flynn/noise"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

const (
	// MaxUnavailableCount bounds Registration.Unavailable.
	MaxUnavailableCount = 8
	// responseSize is the size of the second Noise message: an ephemeral key and a tag.
	responseSize   = 48
	maxVersionSize = 48
)

// Registration is the encrypted payload of the first handshake message.
type Registration struct {
	// Instance changes whenever the relay has discarded its attachments.
	Instance Token
	// Cookie repeats that of TypeRegister, so that a recorded handshake is useless with another
	// one. Its issue time orders a relay's registrations, whatever the relay's own clock does.
	Cookie Cookie
	// Rate is the configured rate limit, or zero.
	Rate wire.Rate
	// Ticket is the proof of placement from an earlier verdict, or empty.
	Ticket []byte
	// Unavailable lists gateways that did not answer or refused the relay.
	Unavailable []wire.GatewayID
	// Version is that of the relay's program. Only its first maxVersionSize bytes are sent.
	Version string
	// Preference is the relay's order of regions. It is never strict.
	Preference placement.Preference
}

// The optional fields of a Registration. A released tag is never reused.
const (
	registrationRate       wire.OptionTag = 1
	registrationTicket     wire.OptionTag = 2
	registrationVersion    wire.OptionTag = 48
	registrationPreference wire.OptionTag = 32
)

func (r Registration) append(buffer []byte) []byte {
	buffer = r.Cookie.append(wire.AppendUint(buffer, uint64(r.Instance), 8))
	buffer = append(buffer, byte(len(r.Unavailable)))
	for _, gateway := range r.Unavailable {
		buffer = wire.AppendUint(buffer, uint64(gateway), 4)
	}
	buffer = wire.AppendUintOption(buffer, registrationRate, uint64(max(r.Rate, 0)))
	buffer = wire.AppendBytesOption(buffer, registrationTicket, r.Ticket)
	buffer = wire.AppendBytesOption(buffer, registrationVersion, []byte(r.Version[:min(len(r.Version), maxVersionSize)]))
	buffer = wire.AppendBytesOption(buffer, registrationPreference, r.Preference.Append(nil))
	return buffer
}

func parseRegistration(payload []byte) (Registration, error) {
	reader := wire.NewReader(payload)
	r := Registration{Instance: Token(reader.ReadUint(8)), Cookie: readCookie(&reader)}
	count := reader.ReadUint(1)
	if count > MaxUnavailableCount {
		return Registration{}, wire.ErrMalformed
	}
	for range count {
		r.Unavailable = append(r.Unavailable, wire.GatewayID(reader.ReadUint(4)))
	}
	for tag, value := reader.ReadOption(); tag != 0; tag, value = reader.ReadOption() {
		switch tag {
		case registrationRate:
			r.Rate = readRate(&value)
		case registrationPreference:
			r.Preference.Ranks = placement.ReadPreference(&value).Ranks
		case registrationTicket:
			r.Ticket = value.ReadRest()
		case registrationVersion:
			r.Version = string(value.ReadBytes(min(value.Len(), maxVersionSize)))
		default:
		}
	}
	return r, reader.Err()
}

// newHandshakeState returns an initiator if peer is not nil. The prologue
// separates this handshake from the senders', which uses the same gateway key.
func newHandshakeState(key identity.KeyPair, peer []byte, random io.Reader) (*noise.HandshakeState, error) {
	return noise.NewHandshakeState(noise.Config{
		CipherSuite:   noise.NewCipherSuite(noise.DH25519, noise.CipherChaChaPoly, noise.HashSHA256),
		Pattern:       noise.HandshakeIK,
		Prologue:      append([]byte("lirra relay registration"), wire.RelayProtocolVersion),
		Initiator:     peer != nil,
		StaticKeypair: noise.DHKey{Private: key.Private[:], Public: key.Public[:]},
		PeerStatic:    peer,
		Random:        random,
	})
}

// Initiator is the relay's side of a Noise IK handshake.
type Initiator struct {
	state   *noise.HandshakeState
	channel *Channel
	// Request is the Handshake field of TypeRegister.
	Request []byte
}

// NewInitiator starts a handshake with the gateway that owns gatewayKey.
func NewInitiator(key identity.KeyPair, gatewayKey wire.PublicKey, registration Registration, random io.Reader) (*Initiator, error) {
	state, err := newHandshakeState(key, gatewayKey[:], random)
	if err != nil {
		return nil, fmt.Errorf("start registration handshake: %w", err)
	}
	request, _, _, err := state.WriteMessage(nil, registration.append(nil))
	if err != nil {
		return nil, fmt.Errorf("write registration request: %w", err)
	}
	return &Initiator{state: state, Request: request}, nil
}

// Finish authenticates the Handshake field of TypeRegisterReply and returns the
// channel and the gateway's verdict. A corrupt reply leaves i usable.
func (i *Initiator) Finish(reply []byte) (*Channel, Message, error) {
	if len(reply) < responseSize+minSealedSize {
		return nil, Message{}, wire.ErrMalformed
	}
	if i.channel == nil {
		_, send, receive, err := i.state.ReadMessage(nil, reply[:responseSize])
		if err != nil {
			return nil, Message{}, fmt.Errorf("read registration reply: %w", err)
		}
		if i.channel, err = newChannel(i.state.ChannelBinding(), send.UnsafeKey(), receive.UnsafeKey()); err != nil {
			return nil, Message{}, err
		}
	}
	verdict, err := i.channel.Open(reply[responseSize:])
	return i.channel, verdict, err
}

// Responder is the gateway's side of a completed key exchange.
type Responder struct {
	RelayKey     wire.PublicKey
	Registration Registration
	Channel      *Channel
	response     []byte
}

// NewResponder performs all public-key operations for request. It is goroutine-safe.
func NewResponder(key identity.KeyPair, request []byte, random io.Reader) (*Responder, error) {
	state, err := newHandshakeState(key, nil, random)
	if err != nil {
		return nil, fmt.Errorf("start registration handshake: %w", err)
	}
	payload, _, _, err := state.ReadMessage(nil, request)
	if err != nil {
		return nil, fmt.Errorf("read registration request: %w", err)
	}
	registration, err := parseRegistration(payload)
	if err != nil {
		return nil, err
	}
	response, receive, send, err := state.WriteMessage(nil, nil)
	if err != nil {
		return nil, fmt.Errorf("write registration reply: %w", err)
	}
	channel, err := newChannel(state.ChannelBinding(), send.UnsafeKey(), receive.UnsafeKey())
	if err != nil {
		return nil, err
	}
	return &Responder{wire.PublicKey(state.PeerStatic()), registration, channel, response}, nil
}

// BuildReply returns the Handshake field of TypeRegisterReply.
func (r *Responder) BuildReply(verdict Message) []byte {
	return r.Channel.Seal(r.response[:responseSize:responseSize], verdict)
}
