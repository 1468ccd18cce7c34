package flows

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestOnlyASendersWindowGrowsBehindAGap(t *testing.T) {
	for _, test := range []struct {
		name           string
		traits         *Traits
		isWritable     bool
		offset         wire.Offset
		expectedCredit wire.Offset
	}{
		{"long gap", &SenderTraits, true, InitialWindow / 2, 2 * InitialWindow},
		{"short gap", &SenderTraits, true, InitialWindow / 4, InitialWindow},
		{"blocked reader", &SenderTraits, false, InitialWindow / 2, InitialWindow},
		{"gateway", &GatewayTraits, true, InitialWindow / 2, InitialWindow},
	} {
		table, flow := newTestTable(test.traits), NewFlow(testTime, wire.Target{}, nil, &Counters{})
		table.session = roundTripSession{}
		table.AddFlow(testTime, flow)
		flow.receive.isWritable = test.isWritable
		if !flow.storeSegment(testTime, wire.Segment{Offset: test.offset, Data: []byte{1}}) {
			t.Fatalf("%s: the segment was not stored", test.name)
		}
		for range 3 {
			flow.grantCredit(testTime)
		}
		if credit := flow.receive.creditOffset; credit != test.expectedCredit {
			t.Errorf("%s: creditOffset = %d, expected %d", test.name, credit, test.expectedCredit)
		}
	}
}

type roundTripSession struct{ stubSession }

func (roundTripSession) GetMaxRTT() time.Duration { return 100 * time.Millisecond }
