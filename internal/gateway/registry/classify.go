package registry

import (
	"cmp"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// observationLifetime covers a relay's retransmissions of a claim on a slow link.
	observationLifetime = time.Minute
	// maxClockDifference is far above any plausible one between a gateway and a directory.
	maxClockDifference = 24 * time.Hour
)

// attestationCheckLimit bounds the CPU time of the signature checks at about 3% of the event loop.
var attestationCheckLimit = machine.RateLimit{PerSecond: 400, Burst: 400}

// handleObservationRequest tells a relay its address, and probes that address from a port to which the
// relay has never sent. It keeps no state, and both answers together are smaller than the request.
func (r *Registry) handleObservationRequest(now machine.Time, source netip.AddrPort, request relaywire.Packet) bool {
	if !r.observationLimiter.takeToken(now, uint64(r.getGroup(source))) {
		return false
	}
	if request.RequestsProbe && r.config.ProbeHost != nil {
		target := netip.AddrPortFrom(source.Addr(), cmp.Or(request.MappedPort, source.Port()))
		r.sendObservation(now, r.config.ProbeHost, relaywire.Observation{Token: request.Token, Address: target, IsProbe: true})
	}
	r.sendObservation(now, r.host, relaywire.Observation{Token: request.Token, Address: source})
	return true
}

func (r *Registry) sendObservation(now machine.Time, host machine.Host, observation relaywire.Observation) {
	observation.Cookie = r.computeObservationCookie(getCookieTime(now), observation)
	sendPacket(host, observation.Address, relaywire.Packet{Type: relaywire.TypeObservation, Observation: observation})
}

// computeObservationCookie separates probes, other observations and registration cookies by the bits above issueTime.
func (r *Registry) computeObservationCookie(issueTime uint32, observation relaywire.Observation) relaywire.Cookie {
	domain := uint64(1) << 32
	if observation.IsProbe {
		domain <<= 1
	}
	return relaywire.Cookie{IssueTime: issueTime, MAC: r.mac.Compute(observation.Address, uint64(observation.Token), domain|uint64(issueTime))}
}

// handleClaim lists an endpoint at which the relay has recently received an observation, and as public only if that was a probe.
func (r *Registry) handleClaim(now machine.Time, relay *Relay, claim relaywire.Claim) bool {
	isProven := getCookieAge(now, claim.Cookie) <= observationLifetime && claim.IsProbe == (claim.Reachability == wire.ReachabilityPublic) &&
		claim.Cookie == r.computeObservationCookie(claim.Cookie.IssueTime, claim.Observation)
	if claim.Address.IsValid() && !isProven || !relay.requests.Take(now, requestLimit, 1) {
		return false
	}
	r.setEndpoint(relay, claim)
	return true
}

// handleAttestedClaim lists, as filtered, an IPv6 address at which a directory has observed the relay.
// An IPv4 attestation that names the relay is that of a user, from a traversal.
func (r *Registry) handleAttestedClaim(now machine.Time, relay *Relay, encoded []byte) bool {
	attestation, err := nat.ParseAttestation(encoded)
	if err != nil || attestation.Relay != relay.ID || wire.GetIPVersion(attestation.Address) != wire.IPv6 || now.Sub(attestation.Time).Abs() > maxClockDifference ||
		!relay.requests.Take(now, requestLimit, 1) || !r.attestationChecks.Take(now, attestationCheckLimit, 1) || attestation.FindSigner(r.config.Manifest) == nil {
		return false
	}
	r.setEndpoint(relay, relaywire.Claim{
		Family: wire.IPv6, Reachability: wire.ReachabilityCone, Observation: relaywire.Observation{Address: attestation.Address},
	})
	return true
}

func (r *Registry) setEndpoint(relay *Relay, claim relaywire.Claim) {
	relay.endpoints[claim.Family] = claim.GetEndpoint()
	first, _ := relay.listEndpoints()
	relay.reachability.Store(uint32(first.Reachability))
	r.sendMessage(relay, relaywire.Message{Kind: relaywire.KindClassified, Claim: claim})
}

// listEndpoints returns the IPv4 endpoint first if there is one. Either result may be zero.
func (r *Relay) listEndpoints() (first, alternate wire.Endpoint) {
	if !r.endpoints[wire.IPv4].Address.IsValid() {
		return r.endpoints[wire.IPv6], wire.Endpoint{}
	}
	return r.endpoints[wire.IPv4], r.endpoints[wire.IPv6]
}

func (r *Relay) getReachability() wire.Reachability { return wire.Reachability(r.reachability.Load()) }
