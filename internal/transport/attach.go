package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Attacher sends the packets of a sender's path whose relay may lack the attachment, or have it at an old address.
type Attacher interface {
	// SendAttaching sends packet to path's relay. isSilent means that no path of the session answers.
	SendAttaching(now machine.Time, path *Path, packet []byte, isSilent bool)
	// CountAttachedPaths omits the paths whose relays have never answered, and may have exited long ago.
	CountAttachedPaths() int
	// RequestReceipt sends a signal that path's relay answers itself. The session has paid for it.
	RequestReceipt(path *Path)
}

// SetAttacher lets the probes of the session attach and move its paths.
func (s *SenderSession) SetAttacher(attacher Attacher) { s.attacher = attacher }

// getAssociatedData omits the type and the attachment from a packet's header, because the relay writes the
// attachment into a path's first packets. One that writes a wrong ID harms only its own path.
func getAssociatedData(header []byte) []byte { return header[wire.SessionIndex:] }

// sendPacket sends a sealed packet. The gateway's silence shows a new address sooner than an outage does, which takes a round trip.
func (s *Session) sendPacket(now machine.Time, path *Path, packet []byte) {
	if sender, isSender := s.role.(*SenderSession); isSender && sender.attacher != nil {
		isSilent := s.monitor.outageSince != 0 || now.Sub(s.lastReceiveAt) >= linkSilenceTimeout && !s.HasBottleneck()
		if isSilent || path.state != pathActive {
			sender.attacher.SendAttaching(now, path, packet, isSilent)
			return
		}
	}
	s.Host.Send(path.Address, packet)
}

// GetLastSendTime returns when the last data or poll left on the path, or zero.
func (p *Path) GetLastSendTime() machine.Time { return max(p.lastDataAt, p.probes.lastAt) }
