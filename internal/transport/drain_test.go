package transport

import (
	"testing"

	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

func (*testEnd) GetUserID() wire.UserID { return 1 }

func TestWatermarkExcludesUnpolledSocketEvents(t *testing.T) {
	pair := newIdlePair(t)
	drainTime := pair.now
	pair.gateway.session.Resources.RecordDrain(drainTime)
	pair.runSteps(3900, nil)
	if excess := pair.sender.session.role.getWaitStart(pair.now).Sub(drainTime); excess > 0 {
		t.Errorf("the watermark covers %v after the last poll of the origins' sockets", excess)
	}
}

func TestGatewayWritesTheBytesThatItConfirms(t *testing.T) {
	for _, hasProbe := range []bool{false, true} {
		pair := newTestPair(t)
		pair.runSteps(100, nil)
		gateway := pair.gateway.session
		frames := wire.AppendSegmentHeader(nil, wire.FrameStreamTail, gateway.flows.Find(0).GetID(), 0)
		if pair.injectFrames(append(frames, 1)); hasProbe {
			pair.injectFrames([]byte{byte(wire.FrameProbe)})
		} else {
			gateway.Advance(pair.now.Add(flows.ReceiveStallTimeout)) // The download has stalled.
		}
		if count := pair.gateway.socket.writtenBytes; count != 1 {
			t.Errorf("hasProbe = %v: the origin got %d bytes, expected 1", hasProbe, count)
		}
	}
}
