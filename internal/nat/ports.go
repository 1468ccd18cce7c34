package nat

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// After minUnansweredCount requests to the operator's nodes, each further one is repeated from a trial port.
	minUnansweredCount = 5
	// trialTimeout is the time without an answer after which another port is tried.
	trialTimeout = 5 * time.Second
	// minTrialAnswerCount answers at the trial port, without one at the default port, are no coincidence of losses.
	minTrialAnswerCount = 4
	// staleEntryLifetime is the time after which a NAT has forgotten an unused entry. Linux takes 30 to 180 s.
	staleEntryLifetime = 200 * time.Second
)

// PortSet sits between a machine and its host, and chooses the local port of each datagram.
//
// It replaces the default port if only another one gets answers: a NAT that has created a
// broken entry, for example while it reloaded its rules, keeps it for as long as retries refresh it.
// It also holds the ports of traversals, each of which reaches one peer, and a spare port against filters.
type PortSet struct {
	machine.Host
	// ReturnsToFirstPort ends each replacement once the broken entries have expired. A relay needs that
	// because port mappings and its TCP listener are at the host's own port; it costs an address change.
	ReturnsToFirstPort bool

	opener machine.PortOpener
	inner  machine.Machine

	// replacement is the default port, or nil for the host's own.
	replacement, trial                machine.Port
	now, replacementTime, trialTime   machine.Time
	unansweredCount, trialAnswerCount int

	// spare was last used at spareTime. previous is the replacement before the current one.
	spare, previous machine.Port
	spareTime       machine.Time

	// traversalPorts wait for the first datagram from traversalPeer.
	traversalPorts []machine.Port
	traversalPeer  netip.AddrPort
	portsByPeer    map[netip.AddrPort]machine.Port
}

// NewPortSet wraps host. Create the machine on the PortSet, call SetMachine, and start the PortSet on host.
func NewPortSet(host machine.Host, opener machine.PortOpener) *PortSet {
	return &PortSet{Host: host, opener: opener}
}

// SetMachine binds the wrapped machine.
func (s *PortSet) SetMachine(inner machine.Machine) { s.inner = inner }

// Send implements machine.Host.
func (s *PortSet) Send(destination netip.AddrPort, datagram []byte) {
	if datagramType := wire.Type(datagram[0]); datagramType == relaywire.TypeHello || datagramType == wire.TypeAddressRequest {
		if s.unansweredCount++; s.unansweredCount >= minUnansweredCount {
			datagram = append([]byte(nil), datagram...) // The first Send invalidates the host's send buffer.
			defer s.sendFromTrialPort(destination, datagram)
		}
	}
	if port := s.portsByPeer[destination]; port != nil {
		port.Send(destination, datagram)
	} else if s.replacement != nil {
		s.replacement.Send(destination, datagram)
	} else {
		s.Host.Send(destination, datagram)
	}
}

func closePort(port *machine.Port) {
	if *port != nil {
		(*port).Close()
		*port = nil
	}
}

func (s *PortSet) sendFromTrialPort(destination netip.AddrPort, request []byte) {
	if s.trial == nil || s.now.Sub(s.trialTime) >= trialTimeout && s.trialAnswerCount == 0 {
		s.trialTime = s.now
		closePort(&s.trial)
		s.trial, _ = s.opener.OpenPort(s.handleTrialDatagram) // The next trial tries again.
	}
	if s.trial != nil {
		s.trial.Send(destination, request)
	}
}

func isOperatorAnswer(datagram []byte) bool {
	return len(datagram) > 0 && (wire.Type(datagram[0]) == wire.TypeAddressResponse || wire.Type(datagram[0]) == relaywire.TypeCookie)
}

func (s *PortSet) handleTrialDatagram(now machine.Time, _ netip.AddrPort, datagram []byte) {
	if !isOperatorAnswer(datagram) {
		return
	}
	if s.trialAnswerCount++; s.trialAnswerCount < minTrialAnswerCount {
		return
	}
	if opened, err := s.opener.OpenPort(s.HandleDatagram); err == nil {
		closePort(&s.replacement)
		s.replacement, s.replacementTime = opened, now
	}
	s.endTrial()
}

// SendFromSparePort sends datagram from a port that has carried little else. Its answers arrive like all others.
func (s *PortSet) SendFromSparePort(destination netip.AddrPort, datagram []byte) {
	if s.spareTime = s.now; s.spare == nil {
		s.spare, _ = s.opener.OpenPort(s.HandleDatagram) // Without a port, the request counts as lost.
	}
	if s.spare != nil {
		s.spare.Send(destination, datagram)
	}
}

// UseSparePort makes the spare port, if there is one, the default port. The previous one still receives.
func (s *PortSet) UseSparePort() {
	if s.spare != nil {
		closePort(&s.previous)
		s.previous, s.replacement, s.replacementTime, s.spare = s.replacement, s.spare, s.now, nil
	}
}

func (s *PortSet) endTrial() {
	closePort(&s.trial)
	s.unansweredCount, s.trialAnswerCount = 0, 0
}

// HandleDatagram implements machine.Machine.
func (s *PortSet) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if s.unansweredCount > 0 && isOperatorAnswer(datagram) {
		s.endTrial()
	}
	s.inner.HandleDatagram(now, source, datagram)
}

// Advance implements machine.Machine.
func (s *PortSet) Advance(now machine.Time) machine.Time {
	if s.now = now; s.replacement != nil && s.ReturnsToFirstPort && now.Sub(s.replacementTime) >= staleEntryLifetime {
		closePort(&s.replacement)
	}
	if now.Sub(s.spareTime) >= trialTimeout {
		closePort(&s.spare)
	}
	return s.inner.Advance(now)
}

// StartTraversal sends datagram to peer from up to portCount new ports, which replace those of the previous
// call and any that peer has. The first that receives a datagram from peer carries all of peer's datagrams until ReleasePeer.
func (s *PortSet) StartTraversal(peer netip.AddrPort, portCount int, datagram []byte) {
	s.ReleasePeer(peer)
	s.closeTraversalPorts()
	s.traversalPeer = peer
	for index := range portCount {
		opened, err := s.opener.OpenPort(func(now machine.Time, source netip.AddrPort, datagram []byte) {
			if source != peer {
				return
			}
			if s.traversalPeer == peer {
				s.finishTraversal(index)
			}
			s.inner.HandleDatagram(now, source, datagram)
		})
		if err != nil {
			return // Fewer ports only lower the chance of success.
		}
		s.traversalPorts = append(s.traversalPorts, opened)
		opened.Send(peer, datagram)
	}
}

func (s *PortSet) finishTraversal(portIndex int) {
	if s.portsByPeer == nil {
		s.portsByPeer = map[netip.AddrPort]machine.Port{}
	}
	s.portsByPeer[s.traversalPeer], s.traversalPorts[portIndex] = s.traversalPorts[portIndex], nil
	s.closeTraversalPorts()
}

func (s *PortSet) closeTraversalPorts() {
	for index := range s.traversalPorts {
		closePort(&s.traversalPorts[index])
	}
	s.traversalPorts, s.traversalPeer = nil, netip.AddrPort{}
}

// HasPeer reports whether a traversal has found a port for peer. s may be nil.
func (s *PortSet) HasPeer(peer netip.AddrPort) bool { return s != nil && s.portsByPeer[peer] != nil }

// ReleasePeer closes the ports of a finished or unfinished traversal to peer. s may be nil.
func (s *PortSet) ReleasePeer(peer netip.AddrPort) {
	if s.HasPeer(peer) {
		s.portsByPeer[peer].Close()
		delete(s.portsByPeer, peer)
	} else if s != nil && s.traversalPeer == peer {
		s.closeTraversalPorts()
	}
}
