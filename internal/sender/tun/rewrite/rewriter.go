// Package rewrite turns the TCP connections that enter a TUN device into connections to a local
// listener, by translating addresses and writing the packets back. The kernel thus implements TCP.
package rewrite

import (
	"bytes"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/sender/tun/packet"
)

// Endpoints identifies one direction of a connection.
type Endpoints struct{ Source, Destination netip.AddrPort }

// GetEndpoints returns the endpoints of p.
func GetEndpoints(p packet.Packet) Endpoints { return Endpoints{p.Source, p.Destination} }

func (e Endpoints) reverse() Endpoints { return Endpoints{e.Destination, e.Source} }

// Mapping pairs a connection as the application sees it with the same as the listener sees it.
type Mapping struct{ Original, Translated Endpoints }

// Rewriter translates the packets of one device. It is safe for concurrent use.
type Rewriter struct {
	// HandleResetCompleted, which may be set before the first call, follows the end of each ResetConnection. It must not block.
	HandleResetCompleted func(original Endpoints)

	device       Device
	mutex        sync.Mutex
	translations map[Endpoints]Endpoints
	// mappings and resets are keyed by the application's endpoints.
	mappings map[Endpoints]Mapping
	resets   map[Endpoints]*pendingReset
}

// NewRewriter returns a rewriter without mappings.
func NewRewriter(device Device) *Rewriter {
	return &Rewriter{device: device, translations: map[Endpoints]Endpoints{}, mappings: map[Endpoints]Mapping{}, resets: map[Endpoints]*pendingReset{}}
}

// AddMapping starts translating both directions, and passes the application's syn, unless it is empty, to the listener.
func (r *Rewriter) AddMapping(mapping Mapping, syn []byte) {
	r.mutex.Lock()
	r.translations[mapping.Original], r.translations[mapping.Translated.reverse()] = mapping.Translated, mapping.Original.reverse()
	r.mappings[mapping.Original] = mapping
	r.completeReset(mapping.Original)
	r.mutex.Unlock()
	if p, isValid := packet.Parse(bytes.Clone(syn)); isValid {
		p.RewriteTCP(mapping.Translated.Source, mapping.Translated.Destination, false)
		// From the echoed timestamp, the application's TCP would take the wait for the origin as its round-trip time.
		p.ClearTimestamp()
		p.ComputeChecksum()
		r.device.WritePacket(p.Bytes)
	}
}

// RemoveMapping undoes AddMapping.
func (r *Rewriter) RemoveMapping(mapping Mapping) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.mappings, mapping.Original)
	delete(r.translations, mapping.Original)
	delete(r.translations, mapping.Translated.reverse())
}

// findTranslation omits an application's SYN, which may start a new connection on the same endpoints.
func (r *Rewriter) findTranslation(p packet.Packet) (translated Endpoints, found bool) {
	if p.Protocol != packet.TCP || p.HasFlag(packet.FlagSYN) && !p.HasFlag(packet.FlagACK) {
		return translated, false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	translated, found = r.translations[GetEndpoints(p)]
	return translated, found
}

// translateTooBig reports whether p is an ICMP error about the size of a segment, and passes it to the listener's
// socket. Path MTU discovery needs that if this machine forwards the connection through a link with a smaller MTU.
func (r *Rewriter) translateTooBig(p packet.Packet) bool {
	segment, isTooBig := p.ParseTooBig()
	if !isTooBig {
		return false
	}
	r.mutex.Lock()
	mapping, found := r.mappings[GetEndpoints(segment).reverse()]
	r.mutex.Unlock()
	if found {
		segment.RewriteTCP(mapping.Translated.Destination, mapping.Translated.Source, false)
		r.device.WritePacket(p.ReplaceQuote(segment))
	}
	return true
}

// Run translates packets until reading the device fails. It lends all other packets to handleUnmapped.
func (r *Rewriter) Run(handleUnmapped func(packet.Packet)) error {
	headerSize := int(r.device.Framing)
	for frame := make([]byte, headerSize+packet.MaxSize); ; {
		size, err := r.device.File.Read(frame)
		if err != nil {
			return err
		}
		p, isValid := packet.Parse(frame[headerSize:max(size, headerSize)])
		if translated, found := r.findTranslation(p); found {
			p.RewriteTCP(translated.Source, translated.Destination, r.device.hasPartialChecksum(frame))
			_, _ = r.device.File.Write(frame[:size]) // TCP retransmits a lost packet.
		} else if isValid && !r.handleProbeResponse(p) && !r.translateTooBig(p) {
			handleUnmapped(p)
		}
	}
}
