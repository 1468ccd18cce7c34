package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// testHolder keeps the record of a session's only path.
type testHolder struct{ record *PathRecord }

func (h *testHolder) AddPathRecord(content PathRecord) *PathRecord {
	h.record = &content
	return h.record
}

func (h *testHolder) RemovePathRecord(*PathRecord) { h.record = nil }

func (*testHolder) TakeHeldFlow(machine.Time, *flows.Flow, wire.Resume) flows.HeldFlow {
	return flows.LostFlow
}

// The relay drops the gateway's last large packet, and the path may be closed for that before the crash.
func TestRestoredSessionReportsTheUnvalidatedPacketsOfItsPredecessor(t *testing.T) {
	for _, isClosed := range []bool{false, true} {
		pair, holder := newTestPair(t), &testHolder{}
		previous := pair.gateway.session
		previous.Holder, pair.gateway.socket.isSource = holder, false
		pair.runSteps(100, nil)
		path, sentAt := previous.paths[0], pair.now
		previous.sendControl(sentAt, controlPacket{path: path, request: wire.FrameProbe, size: congestion.PacketSize})
		now := sentAt.Add(leaseDuration / 2)
		if isClosed {
			previous.ClosePath(now, path, wire.PathBlackhole)
		}

		restored := NewGatewaySession(now, previous.Config)
		restored.Restore(now, previous.BuildRecord(), []*PathRecord{holder.record})
		if listed := restored.buildPathReport(now).Listed; len(listed) != 1 || listed[0].Age.GetDuration() < now.Sub(sentAt) {
			t.Errorf("closed %t: the report lists %+v, expected an age of at least %v", isClosed, listed, now.Sub(sentAt))
		}
		if !isClosed && restored.paths[0].lease.loss.size != congestion.PacketSize {
			t.Errorf("the restored path has the loss %+v, which a small packet would resolve", restored.paths[0].lease.loss)
		}
		if restored.Close(now, wire.ReasonShutdown, false); holder.record != nil {
			t.Errorf("closed %t: the record outlives its session", isClosed)
		}
	}
}

// The gateway's answer rewinds the upload, and could then confirm bytes that the sender counts as unsent.
func TestResumingFlowAddsNoDataToAPoll(t *testing.T) {
	pair := newIdlePair(t)
	sender := pair.sender.session.role.(*SenderSession)
	pair.sender.socket.isSource = true
	sender.flows.Find(0).HandleSocketEvents(pair.now, machine.Readable)
	sender.flows.ProcessEvents(pair.now)
	if sender.scheduler.getWaitingCount() != 1 {
		t.Fatal("the flow has no data to send")
	}
	now := pair.now.Add(time.Millisecond)
	sender.HandleRestart(now, &handshake.Secret{2}, &handshake.Secret{3})
	if _, flow, data := sender.appendPollSegment(now, make([]byte, 0, wire.MaxDatagramSize), 0); flow != nil {
		t.Errorf("the poll has the bytes %+v", data)
	}
}

// The notice has waited in the socket, so it precedes the first Advance after the pause.
func TestResumptionAfterAPauseGetsTheRecoveryDelay(t *testing.T) {
	pair := newIdlePair(t)
	sender, now := pair.sender.session.role.(*SenderSession), pair.now.Add(20*time.Second)
	pair.sender.pause = machine.Pause{Start: pair.now, End: now}
	sender.HandleRestart(now, &handshake.Secret{2}, &handshake.Secret{3})
	for _, delay := range []time.Duration{0, recoveryDelay - time.Second, recoveryDelay} {
		if sender.Advance(now.Add(delay)); pair.sender.socket.isReset != (delay == recoveryDelay) {
			t.Fatalf("%v after the pause, the flow is reset: %t", delay, pair.sender.socket.isReset)
		}
	}
}
