package relay

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/wire"
)

const (
	maxTraversalCount = 6
	// maxAttestationAge covers the way from the directory to the sender, to the relay and back on slow links.
	maxAttestationAge    = 15 * time.Second
	maxClockRequestCount = 4
	probeBatchSize       = 8
	// probeRateShare is the fraction of the relay's rate that the probes of all traversals may use.
	probeRateShare = 2.0 / 3
	// NATs assign natPortCount ports from firstNATPort on. portStride has no common divisor with that count.
	firstNATPort = 1024
	natPortCount = 1<<16 - firstNATPort
	portStride   = 7919
)

// hostProbeLimit bounds what one address can draw to itself.
var hostProbeLimit = machine.RateLimit{PerSecond: 10, Burst: nat.TraversalProbeCount}

// traversal probes the ports of a sender behind a symmetric NAT, which has opened many toward the relay.
type traversal struct {
	attestation nat.Attestation
	// directory is the attestation's signer. It is zero once its clock has shown that the attestation is fresh.
	directory         netip.AddrPort
	clockToken        wire.AttachToken
	probesNearPorts   bool
	transmissionCount int
	transmitTime      machine.Time
}

type traversalTable struct {
	active     []*traversal
	hostProbes [replyBucketCount]machine.TokenBucket
	// batchTime is when probeRateShare allows the next batch.
	batchTime machine.Time
}

// verifyTraversal returns nil unless a directory has attested the introduced sender for this relay. It is goroutine-safe.
func verifyTraversal(introduction identity.Introduction, manifest *identity.Manifest, relay wire.RelayID) *traversal {
	attestation, err := nat.ParseAttestation(introduction.Attestation)
	if err != nil || attestation.Relay != relay || attestation.Token != introduction.Token || attestation.Address != introduction.Sender {
		return nil
	}
	signer := attestation.FindSigner(manifest)
	if signer == nil {
		return nil
	}
	directory := wire.GetIPVersion(attestation.Address).FindAddress(signer.Addresses)
	if !directory.IsValid() {
		return nil
	}
	return &traversal{attestation: attestation, directory: directory, probesNearPorts: introduction.ProbesNearPorts}
}

func (r *Relay) startTraversal(now machine.Time, t *traversal) {
	r.endTraversal(t.attestation.Token)
	if t.clockToken = wire.AttachToken(r.random.Uint64()); r.getTraversalRoom(now) > 0 {
		r.traversals.active = append(r.traversals.active, t)
		r.link.isHeartbeatRequested = true
	}
}

func (r *Relay) endTraversal(token wire.AttachToken) {
	r.traversals.active = slices.DeleteFunc(r.traversals.active, func(t *traversal) bool { return t.attestation.Token == token })
}

// handleClock starts the probes if the attestation is fresh. A relay's own clock is too unreliable for that check.
func (r *Relay) handleClock(now machine.Time, answer wire.Signal) bool {
	index := slices.IndexFunc(r.traversals.active, func(t *traversal) bool { return t.directory.IsValid() && t.clockToken == answer.Token })
	if index < 0 {
		return false
	}
	if t := r.traversals.active[index]; machine.Time(answer.Clock).Sub(t.attestation.Time).Abs() <= maxAttestationAge {
		t.directory, t.transmissionCount, t.transmitTime = netip.AddrPort{}, 0, now
	} else {
		r.endTraversal(t.attestation.Token)
	}
	return true
}

func (r *Relay) advanceTraversals(now machine.Time) machine.Time {
	deadline := machine.Never
	r.traversals.active = slices.DeleteFunc(r.traversals.active, func(t *traversal) bool {
		if r.link == nil || now >= t.transmitTime && !r.transmitTraversal(now, t) {
			return true
		}
		deadline = min(deadline, t.transmitTime)
		return false
	})
	return deadline
}

// transmitTraversal sends a clock request or a batch of probes, and reports whether t continues.
func (r *Relay) transmitTraversal(now machine.Time, t *traversal) bool {
	if t.directory.IsValid() {
		r.sendSignal(now, t.directory, wire.Signal{Type: wire.TypeClockRequest, Token: t.clockToken})
		t.transmissionCount, t.transmitTime = t.transmissionCount+1, now.Add(r.rtt.duration+retransmitInterval)
		return t.transmissionCount <= maxClockRequestCount
	}
	if now < r.traversals.batchTime {
		t.transmitTime = r.traversals.batchTime
		return true
	}
	r.traversals.batchTime = now
	ip := t.attestation.Address.Addr()
	hostBucket := &r.traversals.hostProbes[r.mac.ComputeForHost(ip)%replyBucketCount]
	for range probeBatchSize {
		if !hostBucket.Take(now, hostProbeLimit, 1) || r.countFreeNATEntries(now) <= t.countProtectedEntries() {
			return false
		}
		r.natEntries.addEntry(now)
		t.transmissionCount++
		r.counters.TraversalProbeCount++
		destination := netip.AddrPortFrom(ip, t.getProbePort())
		probe := wire.Signal{Type: wire.TypeTraversalProbe, Token: t.attestation.Token}.Append(r.host.GetSendBuffer())
		if r.shaper.rate > 0 {
			seconds := float64(mask.GetMeanEncodedSize(probe)+wire.IPOverhead) / (probeRateShare * float64(r.shaper.rate))
			r.traversals.batchTime = r.traversals.batchTime.Add(time.Duration(seconds * float64(time.Second)))
		}
		r.sendUnqueued(now, destination, probe)
	}
	t.transmitTime = now.Add(probeBatchSize * nat.TraversalProbeInterval)
	if t.transmissionCount == nat.LeadingProbeCount {
		t.transmitTime = now.Add(nat.TraversalPause)
	}
	return t.transmissionCount < nat.TraversalProbeCount
}

// countProtectedEntries returns the free NAT entries that t must leave. A probe after the pause succeeds far less often than a leading one.
func (t *traversal) countProtectedEntries() int {
	if t.transmissionCount < nat.LeadingProbeCount {
		return 0
	}
	return 2 * nat.LeadingProbeCount
}

// getProbePort returns a distinct port for each transmissionCount: alternately above and below the attested one, or spread over all.
func (t *traversal) getProbePort() uint16 {
	offset := int(t.clockToken%natPortCount) + t.transmissionCount*portStride
	if t.probesNearPorts {
		if offset = (t.transmissionCount + 1) / 2; t.transmissionCount%2 == 0 {
			offset = -offset
		}
	}
	return uint16(firstNATPort + (int(t.attestation.Address.Port())-firstNATPort+offset+natPortCount)%natPortCount)
}
