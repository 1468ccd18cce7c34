// Package flows implements the byte streams of a session: their opens, buffers, credits, stall timers and endings.
// It decides what is sent. The session decides when and on which path, and is reached only through Session.
package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Session is what a Table needs of its session.
type Session interface {
	// Wake requests a call of Table.Advance.
	Wake()
	// Close ends the session, and GetCloseReason returns ReasonNone until then.
	Close(now machine.Time, reason wire.Reason, notifyPeer bool)
	GetCloseReason() wire.Reason

	// AdmitFlow reports whether a sender's session has room for another flow.
	AdmitFlow(now machine.Time) bool
	// AcceptOpen receives each of a gateway's flows once.
	AcceptOpen(now machine.Time, flow *Flow, target wire.Target)
	// TakeHeldFlow returns the flow of a previous process that request names, at most once. flow continues it.
	TakeHeldFlow(now machine.Time, flow *Flow, request wire.Resume) HeldFlow

	// QueueData gives flow turns for as long as HasPacketToSend holds.
	QueueData(now machine.Time, flow *Flow)
	// CountQueuedFlows returns the number of flows that wait for a turn.
	CountQueuedFlows() int
	// SendMessage queues message for reliable delivery.
	SendMessage(now machine.Time, message wire.Message)
	// ScheduleControl requests calls of Table.AppendState by deadline.
	ScheduleControl(deadline machine.Time)
	// ScheduleProgressRound requests a call of Table.AppendProgressRequests by deadline.
	ScheduleProgressRound(deadline machine.Time)

	// RecordEvent returns the earliest time of a socket event that is handled now, and holds the watermark back to it.
	RecordEvent(now machine.Time) machine.Time
	// GetWaitStart returns the earliest time from which a gap that appears now may have stalled its flow.
	GetWaitStart(now machine.Time) machine.Time
	// GetRecoveryEnd returns the end of the time that a sender gets after its own outage or pause.
	GetRecoveryEnd(now machine.Time) machine.Time

	// GetLastReceiveTime returns the arrival of the last authentic packet.
	GetLastReceiveTime() machine.Time
	// GetDeliveryRate returns the rate at which the peer confirms data.
	GetDeliveryRate() wire.Rate
	// GetMaxRTT returns the round-trip time of the slowest healthy path.
	GetMaxRTT() time.Duration
}

// Traits holds the differences between the flows of a sender and those of a gateway.
type Traits struct {
	// SendsResponses selects the priority and redundancy of responses instead of requests.
	SendsResponses bool
	// maxUserBytes bounds one user's flow buffers.
	maxUserBytes int64
	// acceptsFlows is set at the end that answers opens.
	acceptsFlows bool
	// reportsDelivery measures the delivered offset continually, instead of once after the FIN.
	reportsDelivery bool
	// batchesWrites postpones the small socket writes of a long transfer.
	batchesWrites bool
	// withholdsFin gives a half-closed socket no EOF before its own bytes are delivered.
	withholdsFin bool
	// announcesMessages tells the peer of bytes that it does not expect.
	announcesMessages bool
}

// The traits of the two ends of a session.
var (
	SenderTraits  = Traits{maxUserBytes: maxSenderUserBytes, withholdsFin: true}
	GatewayTraits = Traits{
		SendsResponses: true, maxUserBytes: maxGatewayUserBytes,
		acceptsFlows: true, reportsDelivery: true, batchesWrites: true, announcesMessages: true,
	}
)
