package relay

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	attestationInterval        = 2 * time.Minute
	maxAttestationRequestCount = 4
)

// attestedEndpoint lists a relay's IPv6 address with a gateway that has none, by a directory's attestation.
// Nothing can probe that address, so it counts as filtered.
type attestedEndpoint struct {
	requestTime machine.Time
	// requestCount counts the requests since the gateway's last confirmation.
	requestCount int
}

// requestAttestation needs no timer of its own, because heartbeats are frequent enough.
func (r *Relay) requestAttestation(now machine.Time, link *gatewayLink) {
	a := &link.attested
	if now < a.requestTime {
		return
	}
	a.requestTime = now.Add(r.rtt.duration + retransmitInterval)
	if a.requestCount++; a.requestCount > maxAttestationRequestCount {
		if a.requestTime = now.Add(attestationInterval); link.classifications[wire.IPv6].listed.Address.IsValid() {
			r.sendMessage(now, link, relaywire.Message{Kind: relaywire.KindClaim, Claim: relaywire.Claim{Family: wire.IPv6}})
		}
	}
	if directory := nat.DrawDirectory(r.config.Manifest, wire.IPv6, r.random); directory.IsValid() {
		r.keepalives.tests[wire.IPv6].Postpone(now)
		request := nat.AttestationRequest{Token: wire.AttachToken(r.directoryTokens.Build(now)), Relay: r.id}
		r.sendUnqueued(now, directory, request.Append(r.host.GetSendBuffer()))
	}
}

// forwardAttestation reports whether datagram answers requestAttestation.
func (r *Relay) forwardAttestation(now machine.Time, datagram []byte) bool {
	attestation, err := nat.ParseAttestation(datagram)
	link := r.getNewestLink()
	if _, isValid := r.directoryTokens.GetAge(now, uint64(attestation.Token)); err != nil || !isValid || link == nil {
		return false
	}
	r.sendMessage(now, link, relaywire.Message{Kind: relaywire.KindAttestedClaim, Attestation: attestation.Append(nil)})
	return true
}
