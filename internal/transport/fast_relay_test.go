package transport

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// crowdedFastRelay is a fast relay that has room only in its reserve.
type crowdedFastRelay struct{ *relaystate.Attachment }

func newCrowdedFastRelay(now machine.Time) *crowdedFastRelay {
	return &crowdedFastRelay{relaystate.NewCell().AddRelay(now, 8*wire.Mbit).Attach(&relaystate.User{ID: 1})}
}

func (*crowdedFastRelay) IsAdmitted(machine.Time) bool { return false }
func (*crowdedFastRelay) HasReserve() bool             { return true }
func (*crowdedFastRelay) IsFast() bool                 { return true }
func (*crowdedFastRelay) NeedsShortQueue() bool        { return true }

func TestCrowdedFastRelayPrefersInitialResponses(t *testing.T) {
	now := machine.Time(time.Hour)
	var path Path
	path.setSharedRelay(newCrowdedFastRelay(now))
	for request, expectedLimit := range map[demand]time.Duration{
		{packetCount: 1, isInitial: true}:   congestion.MaxQueueLimit,
		{packetCount: 40, isInitial: true}:  fastInitialQueueLimit,
		{packetCount: 40}:                   fastQueueLimit,
		{packetCount: 1, isOpenEnded: true}: fastQueueLimit,
	} {
		if isAdmitted, limit := path.isAdmitted(now, request), path.selectQueueLimit(request); isAdmitted != request.isInitial || limit != expectedLimit {
			t.Errorf("%+v: isAdmitted = %t with a queue limit of %v, expected %t and %v", request, isAdmitted, limit, request.isInitial, expectedLimit)
		}
	}
}

func TestCrowdedHintDivertsAcknowledgmentsAndUploads(t *testing.T) {
	pair := newIdlePair(t)
	sender, gateway := pair.sender.session, pair.gateway.session
	for range 2 {
		sender.AddPath(pair.now, 1, relayAddress, 0, &RelayBudget{})
	}
	pair.runSteps(100, nil)
	for _, crowded := range sender.paths {
		gateway.FindPath(crowded.ID).setSharedRelay(newCrowdedFastRelay(pair.now))
		sender.sendTracked(pair.now, crowded, append(sender.beginPacket(crowded), byte(wire.FramePing)))
		pair.runSteps(int(2*wire.MaxAckDelay.Milliseconds()), nil)
		if crowded.isAdmitted(pair.now, demand{isOpenEnded: true}) || !crowded.isAdmitted(pair.now, demand{packetCount: 2, isInitial: true}) {
			t.Errorf("path %d: expected the sender to admit an initial request and no upload", crowded.ID)
		}
		nextNumber := crowded.nextNumber
		for range 4 {
			sender.transmitAck(pair.now)
		}
		if crowded.nextNumber != nextNumber {
			t.Errorf("path %d carried %d acknowledgments, expected 0", crowded.ID, crowded.nextNumber-nextNumber)
		}
		crowded.isCrowded = false
	}
}
