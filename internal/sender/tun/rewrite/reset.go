package rewrite

import (
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"lirra.example/lirra/internal/sender/tun/packet"
)

const (
	// minProbeInterval is the period in which Linux answers one probe of a socket. A random
	// part of the same length spreads the repetitions of a burst that overflowed the device's queue.
	minProbeInterval = 500 * time.Millisecond
	// maxProbeCount ends the attempts for a container or host that has vanished.
	maxProbeCount = 10
	// resetProgressTimeout ends the wait for resets of which none completes.
	resetProgressTimeout = 3 * minProbeInterval
	resetPollInterval    = 10 * time.Millisecond
)

type pendingReset struct {
	timer      *time.Timer
	probeCount int
}

// ResetConnection resets the application's socket of a connection without a mapping, if that socket still exists.
// No kernel retransmits a reset, and a new one needs the sequence number, so it probes the socket until it is gone.
func (r *Rewriter) ResetConnection(original Endpoints) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.resets[original] != nil {
		return
	}
	r.resets[original] = &pendingReset{timer: time.AfterFunc(minProbeInterval, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.sendProbe(original)
	})}
	r.sendProbe(original)
}

// sendProbe runs with the mutex held.
func (r *Rewriter) sendProbe(original Endpoints) {
	reset := r.resets[original]
	if reset == nil || reset.probeCount == maxProbeCount {
		r.completeReset(original)
		return
	}
	reset.probeCount++
	reset.timer.Reset(minProbeInterval + rand.N(minProbeInterval))
	r.device.WritePacket(packet.BuildProbe(original.Destination, original.Source))
}

// completeReset runs with the mutex held.
func (r *Rewriter) completeReset(original Endpoints) {
	if reset := r.resets[original]; reset != nil {
		reset.timer.Stop()
		if delete(r.resets, original); r.HandleResetCompleted != nil {
			r.HandleResetCompleted(original)
		}
	}
}

// handleProbeResponse reports whether it has answered p.
func (r *Rewriter) handleProbeResponse(p packet.Packet) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch original := GetEndpoints(p); {
	case p.Protocol != packet.TCP || r.resets[original] == nil:
		return false
	case p.HasFlag(packet.FlagRST | packet.FlagSYN):
		r.completeReset(original)
		return false
	default:
		r.device.WritePacket(p.BuildReset())
		r.sendProbe(original)
		return true
	}
}

// ResetAllConnections removes every mapping, and waits while resets complete. Run must be active.
func (r *Rewriter) ResetAllConnections() {
	r.mutex.Lock()
	mappings := maps.Clone(r.mappings)
	r.mutex.Unlock()
	for original, mapping := range mappings {
		r.RemoveMapping(mapping)
		r.ResetConnection(original)
	}
	// Counting the sleeps, instead of reading a clock, excludes a pause of this process.
	for count, idleDuration := r.countResets(), time.Duration(0); count > 0 && idleDuration < resetProgressTimeout; idleDuration += resetPollInterval {
		time.Sleep(resetPollInterval)
		if newCount := r.countResets(); newCount < count {
			count, idleDuration = newCount, 0
		}
	}
}

func (r *Rewriter) countResets() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.resets)
}

// ResetConnections resets the applications' sockets through a device that nothing else reads.
func ResetConnections(device Device, originals []Endpoints) {
	rewriter := NewRewriter(device)
	var reader sync.WaitGroup
	reader.Go(func() { _ = rewriter.Run(func(packet.Packet) {}) })
	for _, original := range originals {
		rewriter.ResetConnection(original)
	}
	rewriter.ResetAllConnections()
	_ = device.File.SetReadDeadline(time.Now())
	reader.Wait()
	_ = device.File.SetReadDeadline(time.Time{})
}
