package transport

import (
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// role is the behavior in which the two ends of a session differ. SenderSession and gatewaySession implement it.
type role interface {
	// advanceRole runs the end's own timers and returns their next deadline.
	advanceRole(now machine.Time) machine.Time

	// getWatermark returns the time before which the sender knows of all bytes, FINs and resets that wait at the gateway.
	// controls, unless nil, are in the same packet.
	getWatermark(now machine.Time, controls *controlList) machine.Time
	// applyWatermark receives the peer's result of getWatermark.
	applyWatermark(watermark machine.Time)
	// getWaitStart returns the earliest time from which a gap that appears now may have stalled its flow.
	getWaitStart(now machine.Time) machine.Time
	// recordEvent returns the earliest time of a socket event that is handled now, and holds the watermark back to it.
	recordEvent(now machine.Time) machine.Time

	// acceptPath is openPacket for a packet of the unknown path id.
	acceptPath(now machine.Time, id wire.PathID, source netip.AddrPort, route wire.Route, number wire.PacketNumber, datagram []byte) (*Path, []byte)
	// releasePath is called for each closed path.
	releasePath(now machine.Time, path *Path)
	// getRevalidationTime returns the earliest time of a small probe on a restricted path.
	getRevalidationTime(now machine.Time, path *Path) machine.Time
	// handleEcho receives the answer to a revalidation probe.
	handleEcho(now machine.Time, path *Path, size int32, largeAge wire.Age)
	// getHoldEnd returns until when a silence that begins now may count as a queue.
	getHoldEnd(now machine.Time) machine.Time
	// schedulePoll returns the time of the poll that follows one that was sent now.
	schedulePoll(now machine.Time) machine.Time
}

// roleTraits holds the differences between the two ends that need no state.
type roleTraits struct {
	// initialRate is the first estimate of the user's link in the sending direction.
	initialRate wire.Rate
	flows.Traits
	// measuresLoop is set if the event loop has enough sessions to tell its own delay from theirs.
	measuresLoop bool
	// followsRateHints paces each path at the rate that the peer reports.
	followsRateHints bool
	// probesIdlePaths makes an outage suspect the paths without outstanding packets too.
	probesIdlePaths bool
	// testsOwnLink is set at the end whose flows depend on detecting an outage of its own link.
	testsOwnLink bool
	// alwaysReplies answers a poll even without credit.
	alwaysReplies bool
}

var (
	senderTraits = roleTraits{
		initialRate: congestion.InitialUplinkRate, Traits: flows.SenderTraits,
		followsRateHints: true, probesIdlePaths: true, testsOwnLink: true,
	}
	gatewayTraits = roleTraits{
		initialRate: congestion.InitialDownlinkRate, Traits: flows.GatewayTraits,
		measuresLoop: true, alwaysReplies: true,
	}
)

// SenderSession is a sender's end of a session. It opens paths and flows, and runs the liveness state machine.
type SenderSession struct {
	Session
	liveness liveness
	attacher Attacher
	refresh  refreshSchedule
}

// NewSenderSession returns a session without paths.
func NewSenderSession(now machine.Time, config Config) *SenderSession {
	s := &SenderSession{refresh: refreshSchedule{dueAt: machine.Never}, liveness: liveness{watermark: now, resumedAt: now}}
	s.initialize(now, config, s, &senderTraits)
	s.loop.pollAt = now.Add(s.drawJitter(maxPollInterval))
	return s
}

func (*SenderSession) recordEvent(now machine.Time) machine.Time { return now }

func (*SenderSession) acceptPath(machine.Time, wire.PathID, netip.AddrPort, wire.Route, wire.PacketNumber, []byte) (*Path, []byte) {
	return nil, nil
}

// gatewaySession is a gateway's end of a session. It accepts paths and flows, and reports the watermark.
// It leaves periodic polls and revalidation to the sender.
type gatewaySession struct {
	Session
	watermark watermarkCache
	// watermarkRepeatAt is the time of the acknowledgment that replaces a watermark which a pause held back, or zero.
	watermarkRepeatAt machine.Time
}

// NewGatewaySession returns a session without paths. config must have an Acceptor.
func NewGatewaySession(now machine.Time, config Config) *Session {
	s := &gatewaySession{}
	s.initialize(now, config, s, &gatewayTraits)
	return &s.Session
}

func (*gatewaySession) applyWatermark(machine.Time)                          {}
func (*gatewaySession) getWaitStart(now machine.Time) machine.Time           { return now }
func (*gatewaySession) releasePath(machine.Time, *Path)                      {}
func (*gatewaySession) getRevalidationTime(machine.Time, *Path) machine.Time { return machine.Never }
func (*gatewaySession) handleEcho(machine.Time, *Path, int32, wire.Age)      {}
func (*gatewaySession) schedulePoll(machine.Time) machine.Time               { return machine.Never }
