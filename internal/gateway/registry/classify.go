package registry

import (
	"cmp"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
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

func (r *Relay) getReachability() wire.Reachability { return wire.Reachability(r.reachability.Load()) }

// GetReachability returns the NAT class of the relay registered as id, or ReachabilityUnknown
// if there is none. An unclassified relay counts as cone. It is goroutine-safe.
func (r *Registry) GetReachability(id wire.RelayID) wire.Reachability {
	if relay := r.FindByID(id); relay != nil {
		return cmp.Or(relay.getReachability(), wire.ReachabilityCone)
	}
	return wire.ReachabilityUnknown
}

func (r *Registry) setReachability(relay *Relay, reachability wire.Reachability) {
	relay.reachability.Store(uint32(reachability))
	r.sendMessage(relay, relaywire.Message{Kind: relaywire.KindClassified, Reachability: reachability})
}

// getListedReachability returns ReachabilityUnknown for a relay that is not yet a candidate.
func (r *Registry) getListedReachability(now machine.Time, relay *Relay) wire.Reachability {
	isUntestable := r.config.ProbePort == 0 || now.Sub(relay.acceptTime) >= classificationTimeout
	if relay.getReachability() == wire.ReachabilityUnknown && relay.isConfirmed && isUntestable {
		return wire.ReachabilityCone
	}
	return relay.getReachability()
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
		r.setReachability(relay, relay.getReachability())
	case source == relay.Address:
		r.setReachability(relay, wire.ReachabilityCone)
	default:
		r.setReachability(relay, wire.ReachabilitySymmetric)
	}
	relay.isMappingTested = true
}

func (probeMachine) Advance(machine.Time) machine.Time { return machine.Never }
