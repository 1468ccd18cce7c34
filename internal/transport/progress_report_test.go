package transport

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func TestProgressReportEndsResendsOfReceivedBytes(t *testing.T) {
	s, scripted := newAcceptedFlow(t)
	gateway, flow := s.gateway.session, scripted.ends[1]
	scripted.sockets[1].availableBytes = 4 * wire.MaxSegmentSize
	scripted.sockets[1].sendEvents(s.now)
	gateway.Advance(s.now)
	s.deliver(&s.gateway, &s.sender, nil)
	// The gateway forgets its packets, as after a long timeout.
	for _, path := range gateway.paths {
		gateway.discardOlderThan(s.now, path, machine.Never)
	}
	if !flow.HasResend() {
		t.Fatal("the gateway has nothing to resend")
	}
	s.now = s.now.Add(flows.MinProgressAge)
	gateway.transmitPoll(s.now)
	s.deliver(&s.gateway, &s.sender, nil)
	s.deliver(&s.sender, &s.gateway, nil)
	if flow.HasResend() || s.gateway.session.Resources.GetBufferedBytes() != 0 {
		t.Errorf("the gateway holds %d bytes for a resend, although the sender has all", gateway.Resources.GetBufferedBytes())
	}
}

func TestSmallPacketsCarryEveryRequestedReport(t *testing.T) {
	const requestCount, packetCount = 12, 3
	s, now := newUnmeasuredSession(t)
	s.loop.credit.add(now, -maxCredit)
	for id := range wire.FlowID(packetCount * requestCount) {
		// Several polls arrive before the credit allows an answer.
		s.progress.reports = append(s.progress.reports, wire.ProgressReport{Flow: id})
		s.progress.replaceReports(len(s.progress.reports) - 1)
	}
	reported := map[wire.FlowID]bool{}
	for s.progress.reports != nil {
		for reader := wire.NewReader(s.appendProgressReports(now, nil, getFrameRoom(smallPacketSize)-minAckSize, true)); reader.Len() > 0; {
			reader.ReadUint(1)
			reported[reader.ReadProgressReport().Flow] = true
		}
	}
	if len(reported) != packetCount*requestCount {
		t.Errorf("%d flows were reported, expected %d", len(reported), packetCount*requestCount)
	}
}

func TestUnsentReportsAreBounded(t *testing.T) {
	var progress progressState
	for range 10 * maxReportCount {
		progress.reports = append(progress.reports, wire.ProgressReport{})
		progress.replaceReports(len(progress.reports) - 1)
	}
	if len(progress.reports) != maxReportCount {
		t.Errorf("%d reports wait, expected %d", len(progress.reports), maxReportCount)
	}
}
