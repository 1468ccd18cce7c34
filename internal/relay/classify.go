package relay

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// missedProbeThreshold is the number of consecutive probes that must be missing although
	// the datagram sent right after each arrived. One loss burst cannot cause that.
	missedProbeThreshold = 3
	// Probe requests go out in trains, with one spare request for loss.
	probeTrainLength   = missedProbeThreshold + 1
	probeTrainInterval = 10 * time.Millisecond
	// absenceThreshold is the number of consecutive unanswered requests after which the relay lacks a family.
	absenceThreshold = 3 * probeTrainLength
	// maxMappingRequestCount is the number of requests after which a NAT without a second observer counts as cone.
	maxMappingRequestCount = 6
	// maxRoundCount bounds the round trips of one check.
	maxRoundCount = 10
	// checkInterval separates the checks of a result. A check that confirms it takes one request.
	checkInterval       = 15 * time.Second
	mappingTestInterval = 10 * time.Minute
)

// classification finds the relay's endpoint in one address family, reports it to the gateway and keeps checking it.
// An unsolicited probe arrives only at a public endpoint, and a second observer sees the same address only behind a cone NAT.
type classification struct {
	family wire.IPVersion
	// gatewayAddress is zero if the gateway lacks the family.
	gatewayAddress netip.AddrPort

	// observed is the newest answer from the gateway's main port, and probed the newest probe.
	observed, probed relaywire.Observation
	// missedProbeCount counts the answers since the last probe, and unansweredCount the requests since the last answer.
	missedProbeCount, unansweredCount int
	// secondAddress is the relay's address as another node of the operator saw it at secondTime.
	secondAddress       netip.AddrPort
	secondTime          machine.Time
	mappingRequestCount int

	// listed is the endpoint that the gateway has confirmed. isListed is set if it did so for this registration.
	listed   wire.Endpoint
	isListed bool

	roundCount, pendingRequestCount int
	transmitTime, checkTime         machine.Time
}

// getClaim returns the endpoint that the answers so far show, if they suffice.
func (c *classification) getClaim() (claim relaywire.Claim, isDecided bool) {
	switch {
	case c.unansweredCount >= absenceThreshold:
		return relaywire.Claim{Family: c.family}, true
	case c.missedProbeCount < missedProbeThreshold:
		return relaywire.Claim{Family: c.family, Reachability: wire.ReachabilityPublic, Observation: c.probed}, c.probed.Address.IsValid()
	case c.secondAddress.IsValid() && c.secondAddress != c.observed.Address:
		return relaywire.Claim{Family: c.family, Reachability: wire.ReachabilitySymmetric, Observation: c.observed}, true
	default:
		isDecided = c.secondAddress.IsValid() || c.mappingRequestCount >= maxMappingRequestCount
		return relaywire.Claim{Family: c.family, Reachability: wire.ReachabilityCone, Observation: c.observed}, isDecided
	}
}

func (c *classification) needsReport() bool {
	claim, isDecided := c.getClaim()
	return isDecided && (!c.isListed || claim.GetEndpoint() != c.listed)
}

// needsEvidence reports whether there is no result yet, or the last request has not confirmed it.
func (c *classification) needsEvidence() bool {
	claim, isDecided := c.getClaim()
	return !isDecided || claim.Address.IsValid() && c.unansweredCount > 0 || claim.Reachability == wire.ReachabilityPublic && c.missedProbeCount > 0
}

// isGatewayLate reports whether a whole train is unanswered although the registration shows that the
// relay has this family. A queue is the likely cause, and the further trains of all relays would lengthen it.
func (c *classification) isGatewayLate(link *gatewayLink) bool {
	return c.isListed && c.gatewayAddress == link.address && c.unansweredCount > probeTrainLength
}

func (c *classification) isFiltered() bool {
	return c.listed.Address.IsValid() && c.listed.Reachability != wire.ReachabilityPublic
}

func (c *classification) handleObservation(now machine.Time, observation relaywire.Observation) {
	if c.unansweredCount = 0; observation.IsProbe {
		c.probed, c.missedProbeCount = observation, 0
	} else {
		if c.observed.Address.IsValid() && observation.Address != c.observed.Address {
			c.secondAddress, c.secondTime, c.mappingRequestCount = netip.AddrPort{}, 0, 0
		}
		if observation.Token != c.probed.Token && observation.Token != c.observed.Token {
			c.missedProbeCount++
		}
		c.observed = observation
	}
	c.scheduleReport(now)
}

// scheduleReport leaves time for the probes, which leave through another socket and may arrive slightly later.
func (c *classification) scheduleReport(now machine.Time) {
	if c.needsReport() && c.roundCount < maxRoundCount/2 {
		c.transmitTime = min(c.transmitTime, now.Add(2*probeTrainInterval))
	}
}

// startClassifications keeps the results of the previous registration, if there is one, until there are new ones.
func startClassifications(link, previous *gatewayLink) {
	for family := range wire.IPVersionCount {
		c := &link.classifications[family]
		if c.family, c.gatewayAddress = family, family.FindAddress(link.gateway.Addresses); previous != nil {
			c.listed = previous.classifications[family].listed
		}
	}
	link.classifications[wire.GetIPVersion(link.address)].gatewayAddress = link.address
}

// SetMappedPort makes the gateway probe the external port of an IPv4 port mapping. Zero means none.
func (r *Relay) SetMappedPort(now machine.Time, port uint16) {
	if r.mappedPort = port; r.link != nil {
		c := &r.link.classifications[wire.IPv4]
		c.transmitTime, c.checkTime = now, now
		r.host.Wake()
	}
}

func (r *Relay) handleObservation(now machine.Time, source netip.AddrPort, observation relaywire.Observation) bool {
	link := r.getNewestLink()
	rtt, isValid := r.gatewayTokens.GetAge(now, uint64(observation.Token))
	if !isValid || link == nil {
		return false
	}
	r.recordRegionSample(now, source, rtt)
	// A probe's source depends on the gateway's routes, so only its token identifies it.
	if c := &link.classifications[wire.GetIPVersion(observation.Address)]; observation.IsProbe || source == c.gatewayAddress {
		r.recordAnswer(now, observation.Token)
		c.handleObservation(now, observation)
	} else {
		r.handleSecondAddress(now, observation.Address)
	}
	return true
}

func (r *Relay) handleSecondAddress(now machine.Time, address netip.AddrPort) {
	if link := r.getNewestLink(); link != nil {
		c := &link.classifications[wire.GetIPVersion(address)]
		c.secondAddress, c.secondTime = address, now
		c.scheduleReport(now)
	}
}

func (r *Relay) handleClassified(now machine.Time, link *gatewayLink, claim relaywire.Claim) {
	c := &link.classifications[claim.Family]
	previous := c.listed
	c.listed, c.isListed = claim.GetEndpoint(), true
	if c.family == wire.IPv6 {
		link.attested = attestedEndpoint{requestTime: now.Add(attestationInterval)}
	}
	if r.config.OnFiltered != nil && c.family == wire.IPv4 && c.isFiltered() && c.listed != previous {
		r.config.OnFiltered()
	}
}

// advanceClassifications runs the tests of the newest registration while its gateway answers.
func (r *Relay) advanceClassifications(now machine.Time) machine.Time {
	link, deadline := r.getNewestLink(), machine.Never
	if link == nil || now.Sub(link.lastHeardTime) >= replyOverdueTimeout+r.rtt.duration {
		return deadline
	}
	if !link.classifications[wire.IPv6].gatewayAddress.IsValid() {
		r.requestAttestation(now, link)
	}
	for family := range link.classifications {
		if c := &link.classifications[family]; c.gatewayAddress.IsValid() {
			if now >= c.transmitTime {
				c.transmitTime = r.transmitClassification(now, link, c)
			}
			// A regular check leaves with a heartbeat, and needs no wake-up of its own.
			if c.transmitTime < c.checkTime && (c.pendingRequestCount > 0 || c.needsReport() || c.needsEvidence()) {
				deadline = min(deadline, c.transmitTime)
			}
		}
	}
	return deadline
}

// transmitClassification sends what c needs next, and returns the time of the following step.
func (r *Relay) transmitClassification(now machine.Time, link *gatewayLink, c *classification) machine.Time {
	isReporting := c.needsReport()
	switch {
	case c.pendingRequestCount > 0 && !isReporting:
	case now >= c.checkTime:
		c.roundCount, c.pendingRequestCount, c.checkTime = 0, 1, now.Add(r.getCheckInterval(now, link, c))
		r.startRound(now, link, c)
	case c.roundCount < maxRoundCount && (isReporting || c.needsEvidence() && !c.isGatewayLate(link)):
		c.pendingRequestCount = 0
		r.startRound(now, link, c)
	default:
		return c.checkTime
	}
	if c.pendingRequestCount > 0 {
		r.sendProbeRequest(now, c)
	}
	if c.pendingRequestCount > 0 {
		return now.Add(probeTrainInterval)
	}
	return now.Add(r.rtt.duration + retransmitInterval)
}

// getCheckInterval is short where the checks are all that keeps a mapping that may expire early.
func (r *Relay) getCheckInterval(now machine.Time, link *gatewayLink, c *classification) time.Duration {
	if c.gatewayAddress != link.address && (c.isFiltered() || !c.isListed) && r.keepalives.tests[c.family].NeedsKeepalives(now) {
		return nat.KeepaliveInterval
	}
	return checkInterval
}

func (r *Relay) startRound(now machine.Time, link *gatewayLink, c *classification) {
	if c.roundCount++; c.needsReport() {
		claim, _ := c.getClaim()
		r.sendMessage(now, link, relaywire.Message{Kind: relaywire.KindClaim, Claim: claim})
		if c.roundCount > maxRoundCount/2 {
			c.pendingRequestCount = 1 // The observation may have been corrupted.
		}
		return
	}
	if c.needsEvidence() {
		c.pendingRequestCount = probeTrainLength
	}
	if claim, isDecided := c.getClaim(); now.Sub(c.secondTime) >= mappingTestInterval && (!isDecided || claim.Reachability > wire.ReachabilityPublic) {
		r.sendMappingRequests(now, link, c)
	}
}

func (r *Relay) sendProbeRequest(now machine.Time, c *classification) {
	r.requestObservation(now, c.gatewayAddress)
	c.pendingRequestCount--
	c.unansweredCount++
	if c.gatewayAddress == r.getNewestLink().address {
		// The registration shows that the relay has this family.
		c.unansweredCount = min(c.unansweredCount, absenceThreshold-1)
	}
}

// sendMappingRequests asks a directory for the relay's address. Retries also ask another gateway, because the directories may be down.
func (r *Relay) sendMappingRequests(now machine.Time, link *gatewayLink, c *classification) {
	manifest := r.config.Manifest
	if directory := nat.DrawDirectory(manifest, c.family, r.random); directory.IsValid() {
		r.keepalives.tests[c.family].Postpone(now)
		r.sendSignal(now, directory, wire.Signal{Type: wire.TypeAddressRequest, Token: wire.AttachToken(r.directoryTokens.Build(now))})
	}
	if c.mappingRequestCount++; c.mappingRequestCount == 1 {
		return
	}
	for _, index := range r.random.Perm(len(manifest.Gateways)) {
		if other := c.family.FindAddress(manifest.Gateways[index].Addresses); other.IsValid() && manifest.Gateways[index].ID != link.gateway.ID {
			r.requestObservation(now, other)
			return
		}
	}
}

// requestObservation asks a gateway for the relay's address. An answer of its own gateway without a probe would count as filtered.
func (r *Relay) requestObservation(now machine.Time, gateway netip.AddrPort) {
	request := relaywire.Packet{Type: relaywire.TypeObservationRequest, Token: relaywire.Token(r.gatewayTokens.Build(now))}
	family := wire.GetIPVersion(gateway)
	if request.RequestsProbe = gateway == r.getNewestLink().classifications[family].gatewayAddress; request.RequestsProbe && family == wire.IPv4 {
		request.MappedPort = r.mappedPort
	}
	r.sendPacket(now, gateway, request)
}
