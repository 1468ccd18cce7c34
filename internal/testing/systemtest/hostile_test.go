package systemtest

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// ackHeaderSize covers an acknowledgment frame's type, timestamp and block count.
const ackHeaderSize = 6

// expectEffect fails the test unless the misbehavior has reached its target within 10 s.
func (f *forger) expectEffect(description string, condition func() bool) {
	f.process.Schedule(10*time.Second, func(machine.Time) { f.network.require(condition(), "expected %s", description) })
}

func (n *network) getGatewayStatus() gateway.Status {
	return n.deployment.Gateways[0].Machine.GetStatus()
}

func (f *forger) editAcks(minEditCount int, edit func(frames []byte) []byte) {
	editCount := 0
	f.editFrames = func(frames []byte) []byte {
		if len(frames) <= ackHeaderSize || wire.FrameType(frames[0]) != wire.FrameAck {
			return frames
		}
		editCount++
		return edit(frames)
	}
	f.expectEffect(fmt.Sprint("over ", minEditCount, " acknowledgments"), func() bool { return editCount > minEditCount })
}

func (f *forger) withholdAcks() {
	f.editAcks(100, func(frames []byte) []byte {
		if f.network.drawChance(0.8) {
			return append(frames[:0], byte(wire.FramePing))
		}
		return frames
	})
}

// acknowledgeOptimistically hides all loss by claiming every packet number up to the highest.
func (f *forger) acknowledgeOptimistically() {
	f.expectEffect("a closed session", func() bool { return f.session.GetCloseReason() == wire.ReasonProtocolViolation })
	f.editAcks(0, func(frames []byte) []byte {
		reader := wire.NewReader(frames[1:])
		header := reader.ReadAckHeader()
		edited := header.Append(nil)
		for range header.BlockCount {
			var block wire.AckBlock
			reader.ReadAckBlock(&block)
			block.Ranges[0].First, block.RangeCount = 1, 1
			edited = block.Append(edited)
		}
		return append(edited, frames[len(frames)-reader.Len():]...)
	})
}

func (f *forger) editTimestamps(edit func(wire.Ticks) wire.Ticks) {
	f.editAcks(100, func(frames []byte) []byte {
		binary.BigEndian.PutUint32(frames[1:], uint32(edit(wire.Ticks(binary.BigEndian.Uint32(frames[1:])))))
		return frames
	})
}

func (f *forger) falsifyTimestamps() {
	f.editTimestamps(func(ticks wire.Ticks) wire.Ticks {
		return ticks + wire.Ticks(drawBetween(f.network, 0, 500*time.Millisecond)/wire.TickDuration)
	})
}

// slowTimestamps hides every queue, because each one-way delay is a new minimum.
func (f *forger) slowTimestamps() {
	f.editTimestamps(func(ticks wire.Ticks) wire.Ticks { return ticks / 2 })
}

// floodPadding sends authentic full-size packets on every path, without regard to windows and rate hints.
func (f *forger) floodPadding() {
	f.expectEffect("10 MB of accepted packets", func() bool { return f.network.getGatewayStatus().Transport.ReceivedBytes > 10e6 })
	f.isSessionStopped = true
	number := uint64(1 << 16)
	f.repeatAction(4*time.Millisecond, func(machine.Time) {
		number++
		for _, path := range f.session.GetPaths() {
			header := wire.Route{Type: wire.TypeData, Attachment: path.Attachment, Session: f.session.ID}.Append(f.host.GetSendBuffer())
			header = wire.AppendUint(wire.AppendUint(header, uint64(path.ID), 2), number, 3)
			nonce := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(nil, uint32(path.ID)), uint64(path.Relay)^number)
			f.masks.Send(path.Address, f.Seal(header, nonce, append([]byte{byte(wire.FramePing)}, make([]byte, wire.MaxPayloadSize-1)...), header[wire.SessionIndex:]))
		}
	})
}

func (f *forger) floodHandshakes() {
	f.expectEffect("5,000 rejected handshakes", func() bool { return f.network.getGatewayStatus().Transport.RejectedPackets > 5000 })
	f.repeatAction(10*time.Millisecond, func(now machine.Time) {
		f.window.SendHandshake(now, wire.SessionID(f.network.random.Uint32()), f.newInitiator().GetRequest(), transport.MaxPathCount)
	})
}

func (n *network) buildTable() discovery.CellTable {
	return n.deployment.Gateways[0].Machine.BuildTable(n.deployment.Gateways[0].Process.Now())
}

func (f *forger) floodAttaches() {
	n := f.network
	entries := n.buildTable().Entries
	f.expectEffect("3 attachments at every relay", func() bool {
		return !slices.ContainsFunc(n.relays, func(r *relayNode) bool { return r.getStatus().AttachmentCount < 3 })
	})
	f.repeatAction(10*time.Millisecond, func(machine.Time) {
		for _, entry := range entries {
			attach := wire.Signal{Type: wire.TypeAttach, Token: wire.AttachToken(n.random.Uint64()), Gateway: n.deployment.Gateways[0].ID}
			f.window.SendToRelay(entry.Address, entry.Key, attach)
		}
	})
}

// measureProbeP99 returns the p99 of other users' 50 kB downloads while a forger downloads and misbehaves.
func measureProbeP99(t *testing.T, seed uint64, misbehave func(*forger)) time.Duration {
	const relayCount, userCount, probeCount, maxSessionCount, maxBufferedBytes = 40, 10, 300, 200, 16 << 20
	n, config := newNetwork(t, networkConfig{seed: seed}), link.Config{Delay: 15 * time.Millisecond}
	for range relayCount {
		n.addRelay(config, 2*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	for range userCount {
		n.addUser(config)
	}
	f := n.addForger(config)
	f.repeatAction(2*time.Second, func(now machine.Time) { f.openDownload(now, 5_000_000) })
	misbehave(f)
	var probes []*flow
	for index := range probeCount {
		n.world.RunFor(40 * time.Millisecond)
		probes = append(probes, n.users[index%userCount].openFlow(planDownload(50_000)))
		status := n.getGatewayStatus()
		n.require(status.SessionCount <= maxSessionCount && status.BufferedBytes <= maxBufferedBytes, "unbounded gateway state: %+v", status)
	}
	var durations []time.Duration
	for _, probe := range probes {
		durations = append(durations, probe.expectSuccess(maxStall).client.lastReadTime.Sub(probe.startTime))
	}
	for _, user := range n.users {
		user.expectNoEviction()
	}
	slices.Sort(durations)
	return durations[probeCount*99/100-1]
}

func TestHostileUserDoesNotDelayOthers(t *testing.T) {
	strategies := map[string]func(*forger){
		"withheld acknowledgments": (*forger).withholdAcks, "random timestamps": (*forger).falsifyTimestamps,
		"slow timestamps": (*forger).slowTimestamps, "handshake flood": (*forger).floodHandshakes, "attach flood": (*forger).floodAttaches,
		"upload flood": (*forger).floodPadding, "optimistic acknowledgments": (*forger).acknowledgeOptimistically,
	}
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		baseline := measureProbeP99(t, seed, func(*forger) {})
		for name, misbehave := range strategies {
			t.Run(name, func(t *testing.T) {
				p99 := measureProbeP99(t, seed, misbehave)
				if t.Logf("p99 = %v, and %v beside an honest user", p99, baseline); p99 > baseline*11/10 {
					t.Error("expected an increase of at most 10%")
				}
			})
		}
	})
}

// The users of TestHostileUserDoesNotDelayOthers attach before the flood, so they need no free attachment.
func TestUserJoinsDuringAttachFlood(t *testing.T) {
	n, config := newNetwork(t, networkConfig{}), link.Config{Delay: 15 * time.Millisecond}
	for range 12 {
		n.addRelay(config, 2*wire.Mbit, hostile.Config{})
	}
	n.world.RunFor(3 * time.Second)
	n.addForger(config).floodAttaches()
	for range 4 {
		n.world.RunFor(4 * time.Second)
		n.addUser(config).openFlow(planDownload(50_000)).expectSuccess(2 * time.Second)
	}
}

func TestRelayThatPassesOnlyProbesIsEvicted(t *testing.T) {
	c := cluster{relayCount: 8, relayRate: wire.Mbit, behavior: hostile.Config{Behavior: "drop_bursts", AffectedFraction: 1}}
	c.runTransferTest(t, 25_000_000, func(n *network, f *flow) {
		n.world.RunFor(time.Second)
		dropper := n.findBusiestRelay()
		dropper.isHostile = true
		start := n.world.Now()
		n.waitUntil(maxEviction, "the eviction", func() bool { return !slices.Contains(f.user.listWindowRelays(), dropper) })
		n.logEvent("evicted after %v", n.world.Now().Sub(start))
	})
}

func TestImitatedPausesDoNotPreventExclusion(t *testing.T) {
	for _, gap := range []time.Duration{800 * time.Millisecond, 2 * time.Second} {
		t.Run(gap.String(), func(t *testing.T) {
			n, config := newNetwork(t, networkConfig{}), link.Config{Delay: 2 * time.Millisecond}
			for range 7 {
				n.addRelay(config, 2*wire.Mbit, hostile.Config{})
			}
			n.addRelay(config, 2*wire.Mbit, hostile.Config{Behavior: "drop", AffectedFraction: 1, MinAffectedSize: 500, HeartbeatGap: gap}).isHostile = true
			n.world.RunFor(6 * time.Second)
			n.addUser(config)
			n.world.RunFor(4 * time.Second)
			for n.buildTable().Summary.ExcludedRelayCount == 0 {
				n.require(len(n.users) < 20, "the blackhole is not excluded after 20 users in 20 s")
				n.addUser(config).openFlow(planDownload(1_000_000))
				n.world.RunFor(time.Second)
			}
		})
	}
}
