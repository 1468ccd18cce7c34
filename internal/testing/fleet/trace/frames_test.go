package trace

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func buildAck() []byte {
	block, report := wire.AckBlock{RangeCount: 1}, wire.PathReport{Listed: []wire.PathAge{{Path: 1}}}
	return report.Append(block.Append(wire.AckHeader{BlockCount: 1, HasPathReport: true}.Append(nil)))
}

func buildSegment(prefix []byte) []byte {
	return append(wire.AppendSegmentHeader(prefix, wire.FrameStream, 7, 100), "data"...)
}

func TestPacketHasTheHighestPurposeOfItsFrames(t *testing.T) {
	for _, test := range []struct {
		frames   []byte
		expected purpose
	}{
		{buildAck(), purposeAck},
		{wire.FlowState{Flow: 3}.Append(buildAck()), purposeState},
		{wire.Repair{Flow: 7, End: 9, Symbol: []byte{1}}.Append(buildAck()), purposeRepair},
		{buildSegment(wire.Open{Flow: 7}.Append(buildAck())), purposeData},
		{append(buildAck(), 0xff), purposeUnknownFrame},
		{buildAck()[:5], purposeUnknownFrame},
	} {
		if content := new(frameParser).parseFrames(test.frames); content.purpose != test.expected {
			t.Errorf("frames %x: purpose is %q, expected %q", test.frames, purposeNames[content.purpose], purposeNames[test.expected])
		}
	}
	if content := new(frameParser).parseFrames(buildSegment(buildAck())); content.flow != 7 || content.start != 100 || content.end != 104 {
		t.Errorf("content is %+v, expected bytes 100 to 104 of flow 7", content)
	}
}

func FuzzParseFrames(f *testing.F) {
	f.Add(buildSegment(buildAck()))
	f.Fuzz(func(t *testing.T, frames []byte) {
		if content := new(frameParser).parseFrames(frames); content.purpose == purposeData && content.end-content.start != int64(len(content.data)) {
			t.Errorf("bytes %d to %d have length %d", content.start, content.end, len(content.data))
		}
	})
}
