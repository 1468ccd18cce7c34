package cell

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/relaywire"
	"lirra.example/lirra/internal/wire"
)

const (
	// natStateLifetime is how long a NAT is assumed to keep an unused permission.
	natStateLifetime = 5 * time.Minute
	// classificationTimeout is the time after which an unclassified relay is listed as cone.
	classificationTimeout = 5 * time.Second
)

// handleFilteringTest serves the test of whether unsolicited datagrams reach relay.
func (r *Registry) handleFilteringTest(now machine.Time, relay *Relay, message relaywire.Message) bool {
	switch {
	case r.config.ProbePort == 0 || !relay.requests.Take(now, requestLimit, 1):
		return false
	case message.Kind == relaywire.KindProbeRequest:
		if _, isOpened := r.openedAddresses.get(now, relay.Address); !isOpened {
			sendPacket(r.config.ProbeHost, relay.Address, relaywire.Packet{Type: relaywire.TypeProbe, Token: relay.probeToken, Channel: relay.channel.GetID()})
		}
		r.sendMessage(relay, relaywire.Message{Kind: relaywire.KindProbeSent})
	case message.Kind == relaywire.KindProbeEcho && message.Token == relay.probeToken:
		r.setReachability(relay, wire.ReachabilityPublic)
	default:
		return false
	}
	return true
}

func (r *Registry) setReachability(relay *Relay, reachability wire.Reachability) {
	relay.reachability = reachability
	r.sendMessage(relay, relaywire.Message{Kind: relaywire.KindClassified, Reachability: reachability})
}

// getListedReachability returns ReachabilityUnknown for a relay that is not yet a candidate.
func (r *Registry) getListedReachability(now machine.Time, relay *Relay) wire.Reachability {
	isUntestable := r.config.ProbePort == 0 || now.Sub(relay.acceptTime) >= classificationTimeout
	if relay.reachability == wire.ReachabilityUnknown && relay.isConfirmed && isUntestable {
		return wire.ReachabilityCone
	}
	return relay.reachability
}

// GetProbeMachine returns the machine for Config.ProbeHost.
func (r *Registry) GetProbeMachine() machine.Machine { return probeMachine{r} }

// probeMachine serves the test of whether a relay's NAT keeps one mapping for all peers.
type probeMachine struct{ registry *Registry }

func (m probeMachine) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	r := m.registry
	packet, err := relaywire.ParsePacket(datagram)
	relay := r.byID[packet.Relay]
	if err != nil || packet.Type != relaywire.TypeMappingTest || relay == nil || packet.Token != relay.mappingToken || !relay.requests.Take(now, requestLimit, 1) {
		r.counters.RejectedPackets++
		return
	}
	r.openedAddresses.put(now, source, struct{}{})
	switch {
	case relay.isMappingTested:
		// The token is not encrypted, so a copy from another address changes nothing.
		r.setReachability(relay, relay.reachability)
	case source == relay.Address:
		r.setReachability(relay, wire.ReachabilityCone)
	default:
		r.setReachability(relay, wire.ReachabilitySymmetric)
	}
	relay.isMappingTested = true
}

func (probeMachine) Advance(machine.Time) machine.Time { return machine.Never }
