package nat

import (
	"crypto/ed25519"
	"crypto/sha256"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// maxDelayedAnswerCount serves 13,000 tests per second. A refused test only costs its node keepalives.
	maxDelayedAnswerCount = 1 << 18
	// delayedAnswerInterval is the least time between two timers of delayed answers, because waking an idle process costs more than sending one.
	delayedAnswerInterval  = 100 * time.Millisecond
	attestationBucketCount = 1 << 14
)

var (
	// signatureLimit bounds the CPU time of the signatures at about 10% of a core.
	signatureLimit = machine.RateLimit{PerSecond: 4000, Burst: 400}
	// addressAttestationLimit bounds the traversals, by all relays together, that one IP address can draw to itself.
	addressAttestationLimit = machine.RateLimit{PerSecond: 0.5, Burst: 16}
)

type delayedAnswer struct {
	sendTime    machine.Time
	destination netip.AddrPort
	token       wire.AttachToken
}

// Responder is the machine.Machine of a directory's UDP port. It tells
// nodes their public addresses. An answer is never larger than its request.
type Responder struct {
	host machine.Host
	key  ed25519.PrivateKey
	mac  *relaywire.AddressMAC
	// delayed is in order of sendTime.
	delayed []delayedAnswer
	// batchTime is the send time of the last delayed answer.
	batchTime    machine.Time
	signatures   machine.TokenBucket
	attestations [attestationBucketCount]machine.TokenBucket
}

// NewResponder returns a Responder that signs with the directory's key.
func NewResponder(host machine.Host, key ed25519.PrivateKey) *Responder {
	macKey := sha256.Sum256(append([]byte("lirra attestation buckets"), key...))
	return &Responder{host: host, key: key, mac: relaywire.NewAddressMAC(macKey)}
}

// HandleDatagram implements machine.Machine.
func (r *Responder) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if request, err := parseAttestationRequest(datagram); err == nil {
		r.sendAttestation(now, source, request)
		return
	}
	switch request, err := wire.ParseSignal(datagram); {
	case err != nil:
	case request.Type == wire.TypeAddressRequest:
		r.sendSignal(source, wire.Signal{Type: wire.TypeAddressResponse, Token: request.Token, ObservedAddress: source})
	case request.Type == wire.TypeDelayedAddressRequest && len(r.delayed) < maxDelayedAnswerCount:
		r.delayed = append(r.delayed, delayedAnswer{now.Add(TestedIdleDuration), source, request.Token})
	case request.Type == wire.TypeClockRequest:
		r.sendSignal(source, wire.Signal{Type: wire.TypeClock, Token: request.Token, Clock: int64(now)})
	}
}

func (r *Responder) sendAttestation(now machine.Time, source netip.AddrPort, request AttestationRequest) {
	bucket := &r.attestations[r.mac.ComputeForHost(source.Addr())%attestationBucketCount]
	if bucket.Take(now, addressAttestationLimit, 1) && r.signatures.Take(now, signatureLimit, 1) {
		attestation := Attestation{AttestationRequest: request, Address: source, Time: now}
		attestation.sign(r.key)
		r.host.Send(source, attestation.Append(r.host.GetSendBuffer()))
	}
}

func (r *Responder) sendSignal(destination netip.AddrPort, signal wire.Signal) {
	r.host.Send(destination, signal.Append(r.host.GetSendBuffer()))
}

// Advance implements machine.Machine.
func (r *Responder) Advance(now machine.Time) machine.Time {
	for ; len(r.delayed) > 0; r.delayed = r.delayed[1:] {
		answer := r.delayed[0]
		if now < answer.sendTime {
			return max(answer.sendTime, r.batchTime.Add(delayedAnswerInterval))
		}
		r.sendSignal(answer.destination, wire.Signal{Type: wire.TypeAddressResponse, Token: answer.token, ObservedAddress: answer.destination})
		r.batchTime = now
	}
	return machine.Never
}
