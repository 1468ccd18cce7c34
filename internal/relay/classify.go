package relay

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// missedProbeThreshold is the number of probes that must be missing although
	// the datagram sent right after each arrived. One loss burst cannot cause that.
	missedProbeThreshold = 3
	// Probe requests go out in trains, with one spare request for loss.
	probeTrainLength   = missedProbeThreshold + 1
	probeTrainInterval = 10 * time.Millisecond
	// maxClassificationTransmissionCount applies to each phase.
	maxClassificationTransmissionCount = 32
	// portMappingTimeout bounds the wait for RepeatClassification.
	portMappingTimeout = 15 * time.Second
	// natStateLifetime is how long a NAT is assumed to keep an unused permission.
	natStateLifetime = 5 * time.Minute
)

type classificationPhase uint8

const (
	phaseDone classificationPhase = iota
	phaseRequestingProbes
	phaseEchoingProbe
	phaseAwaitingPortMapping
	phaseTestingMapping
)

// classification is the relay's side of the gateway's NAT tests. The filtering
// test comes first, because the mapping test opens the NAT to the probe port.
type classification struct {
	phase                               classificationPhase
	result                              wire.Reachability
	probeAddress                        netip.AddrPort
	probeToken, mappingToken            relaywire.Token
	transmissionCount, missedProbeCount int
	transmitTime                        machine.Time
	rtt                                 time.Duration
}

// natHistory records the gateways to whose probe ports the NAT has been opened.
// A probe from one of them would arrive without the relay being public.
type natHistory struct {
	publicIP     netip.Addr
	gateways     []wire.GatewayID
	lastOpenTime machine.Time
}

func (c *classification) enterPhase(transmitTime machine.Time, phase classificationPhase) {
	c.phase, c.transmitTime, c.transmissionCount = phase, transmitTime, 0
}

func (c *classification) finish(result wire.Reachability) { c.phase, c.result = phaseDone, result }

func (c *classification) handleProbe(now machine.Time, token relaywire.Token) {
	if c.phase == phaseRequestingProbes || c.phase == phaseAwaitingPortMapping {
		c.probeToken = token
		c.enterPhase(now, phaseEchoingProbe)
	}
}

// RepeatClassification registers again, so that the gateway observes the effect
// of a port mapping that has been added, refused or lost.
func (r *Relay) RepeatClassification(now machine.Time) {
	if now.Sub(r.nat.lastOpenTime) >= natStateLifetime {
		r.nat.gateways = nil
	}
	if r.link != nil && r.search == nil {
		r.startSearch(now, r.placement)
		r.host.Wake()
	}
}

func (r *Relay) startClassification(now machine.Time, link *gatewayLink, verdict relaywire.Message, rtt time.Duration) {
	c := &link.classification
	c.probeAddress, c.mappingToken, c.rtt = netip.AddrPortFrom(link.address.Addr(), verdict.ProbePort), verdict.Token, rtt
	if publicIP := verdict.ObservedAddress.Addr(); publicIP != r.nat.publicIP {
		r.nat = natHistory{publicIP: publicIP}
	}
	switch {
	case verdict.ProbePort == 0:
	case slices.Contains(r.nat.gateways, link.gateway.ID):
		c.enterPhase(now, phaseTestingMapping)
	default:
		c.enterPhase(now, phaseRequestingProbes)
	}
}

func (c *classification) handleProbeSent(now machine.Time) {
	if c.phase == phaseRequestingProbes {
		if c.missedProbeCount++; c.missedProbeCount == missedProbeThreshold {
			// The probes leave through another socket and may arrive slightly later.
			c.transmitTime = now.Add(2 * probeTrainInterval)
		}
	}
}

// concludeFilteringTest runs after the probes have failed to arrive.
func (r *Relay) concludeFilteringTest(now machine.Time, c *classification) {
	onFiltered := r.config.OnFiltered
	if onFiltered == nil {
		c.enterPhase(now, phaseTestingMapping)
		return
	}
	r.config.OnFiltered = nil
	c.enterPhase(now.Add(portMappingTimeout), phaseAwaitingPortMapping)
	onFiltered()
}

func (r *Relay) advanceClassification(now machine.Time, link *gatewayLink) machine.Time {
	c := &link.classification
	for c.phase != phaseDone && now >= c.transmitTime {
		c.transmissionCount++
		c.transmitTime = now.Add(c.rtt + retransmitInterval)
		switch {
		case c.transmissionCount > maxClassificationTransmissionCount:
			c.phase = phaseDone
		case c.phase == phaseEchoingProbe:
			r.sendMessage(now, link, relaywire.Message{Kind: relaywire.KindProbeEcho, Token: c.probeToken})
		case c.phase == phaseTestingMapping:
			if r.nat.lastOpenTime = now; !slices.Contains(r.nat.gateways, link.gateway.ID) {
				r.nat.gateways = append(r.nat.gateways, link.gateway.ID)
			}
			r.sendPacket(now, c.probeAddress, relaywire.Packet{Type: relaywire.TypeMappingTest, Token: c.mappingToken, Relay: r.id})
		case c.missedProbeCount >= missedProbeThreshold:
			r.concludeFilteringTest(now, c)
		default:
			r.sendMessage(now, link, relaywire.Message{Kind: relaywire.KindProbeRequest})
			if trainCount := c.transmissionCount / probeTrainLength; c.transmissionCount%probeTrainLength == 0 {
				c.transmitTime = now.Add(c.rtt + time.Duration(trainCount)*retransmitInterval)
			} else {
				c.transmitTime = now.Add(probeTrainInterval)
			}
		}
	}
	if c.phase == phaseDone {
		return machine.Never
	}
	return c.transmitTime
}
