package checker

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// Relay slots of peak.toml.
const (
	blackholeRelay    = 970
	intermittentRelay = 995
)

func loadPeak(t testing.TB) *scenario.Scenario {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/peak.toml")
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func getTime(seconds float64) machine.Time { return machine.Time(seconds * 1e9) }

func TestEvictionTime(t *testing.T) {
	blackhole := func(int) Pair { return Pair{Relay: blackholeRelay} }
	for name, testCase := range map[string]struct {
		getPair                        func(second int) Pair
		intervalS, lastSecond, maximum int
	}{
		"traffic continues for 20 s":  {blackhole, 1, 20, 20},
		"traffic within the burst":    {blackhole, 1, 2, 0},
		"probes within the allowance": {blackhole, 8, 170, 0},
		"probes above the allowance":  {blackhole, 4, 20, 20},
		"user restarts every 10 s":    {func(second int) Pair { return Pair{UserGeneration: second / 10, Relay: blackholeRelay} }, 1, 59, 9},
		"relay changes identity":      {func(second int) Pair { return Pair{Relay: blackholeRelay, RelayGeneration: second / 10} }, 1, 59, 9},
		"each cycle starts again":     {func(int) Pair { return Pair{Relay: intermittentRelay} }, 1, 170, 24},
	} {
		s := loadPeak(t)
		recorder := NewRecorder(s, 0)
		for second := 0; second <= testCase.lastSecond; second += testCase.intervalS {
			pair := testCase.getPair(second)
			if _, active := s.GetRelay(pair.Relay).Group.GetCycle(float64(second)); active {
				recorder.RecordHostileDrop(getTime(float64(second)), pair, Drop{WireBytes: 1200})
			}
		}
		if actual := recorder.Finish().GetHistogram(NewRunQuery(s, EvictionSeconds)).GetQuantile(1); actual != float64(testCase.maximum) {
			t.Errorf("%s: eviction time = %v s, expected %d s", name, actual, testCase.maximum)
		}
	}
}

func TestStallExcludesIdleTimeBlockedReaderAndLinkOutage(t *testing.T) {
	s := loadPeak(t)
	recorder := NewRecorder(s, 0)
	user := recorder.AddUser(0)
	flow := user.NewFlow(0, 0, 1, 2)
	flow.RecordAccept(0)
	download := &flow.Download
	download.RecordSend(getTime(20), 3)
	download.RecordReceive(getTime(21), download.Payload.GetBytes(0, 1))
	download.SetReaderBlocked(getTime(21), true)
	download.SetReaderBlocked(getTime(50), false)
	user.SetLinkDown(getTime(52), true)
	user.SetLinkDown(getTime(82), false)
	download.RecordReceive(getTime(85), download.Payload.GetBytes(1, 2))
	flow.RecordEnd(getTime(170), "")
	if actual := recorder.Finish().GetHistogram(NewRunQuery(s, StallSeconds)).GetQuantile(1); actual != 5 {
		t.Errorf("stall = %v s, expected 5 s", actual)
	}
}

func TestPayloadWrapsAroundItsTable(t *testing.T) {
	payload := newTaggedPayload(payloadPeriod-10, 0x01020304)
	table := make([]byte, payloadPeriod)
	_, _ = rand.NewChaCha8([32]byte{}).Read(table)
	expected := slices.Concat([]byte{1, 2, 3, 4}, table[payloadPeriod-6:], table[:30])
	if !payload.matchesAt(0, expected) || !payload.matchesAt(2, expected[2:]) || !payload.matchesAt(20, expected[20:]) ||
		payload.matchesAt(1, expected) || payload.matchesAt(5, expected[4:]) {
		t.Error("the payload must match only at the bytes' own offset")
	}
}

func TestMergedHistogramMatchesSortedSamples(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var merged Histogram
	var samples []float64
	for part := range 7 {
		var histogram Histogram
		for range 1000 {
			value := math.Exp(random.NormFloat64() + float64(part*5%7) - 2)
			if draw := random.Float64(); draw < 0.005 {
				value = math.Inf(1)
			} else if draw < 0.05 {
				value = 0
			}
			histogram.Add(value)
			samples = append(samples, value)
		}
		merged.Merge(histogram)
	}
	slices.Sort(samples)
	for permille := 1; permille <= 1000; permille++ {
		actual, expected := merged.GetQuantile(float64(permille)/1000), samples[permille*7-1]
		if actual < expected*0.994 || actual > expected*1.006 {
			t.Fatalf("quantile %d/1000 = %v, expected %v", permille, actual, expected)
		}
	}
}

func TestOutputOfLongRunIsSmallAndDecodes(t *testing.T) {
	s := loadPeak(t)
	s.Run.MeasureEndS, s.Run.DrainEndS = 1170, 1200
	recorder, random := NewRecorder(s, 0), rand.New(rand.NewPCG(1, 2))
	user := recorder.AddUser(0)
	drawDuration := func() time.Duration { return scenario.ConvertSeconds(math.Exp(random.NormFloat64()*1.5 - 1)) }
	for step := range 120_000 {
		now, relay, size := getTime(float64(step)/100), step%1000, random.IntN(1_000_000)
		recorder.RecordRelayInput(now, random.IntN(1000), 0, size)
		recorder.RecordRelayUplink(now, relay, size)
		recorder.RecordRelayInterval(now.Add(-time.Second), now, relay, random.Float64()*1e6, false)
		recorder.RecordHostileDrop(now, Pair{User: random.IntN(3750), Relay: blackholeRelay, RelayGeneration: step / 1000}, Drop{WireBytes: random.IntN(10_000)})
		recorder.RecordLinkLag(now, drawDuration())
		recorder.RecordGeneratorLag(now, drawDuration())
		recorder.addAmount(GoodputBytes, fleetScopes, 0, recorder.getSeconds(now), random.Float64()*1e6)
		user.RecordOffered(now, step%9, random.Int64N(1_000_000))
		phases := Phases{drawDuration(), drawDuration(), drawDuration()}
		user.RecordRequest(RequestOutcome{ClassIndex: step % 9, Scheduled: now, Actual: phases, Ideal: phases})
	}
	output := recorder.Finish()
	encoded, err := EncodeCompressed(output)
	if err != nil || len(encoded) > 60<<10 {
		t.Fatalf("encoded output has %d bytes (error %v), expected at most 60 KiB", len(encoded), err)
	}
	t.Logf("encoded output: %d bytes", len(encoded))
	if DecodeCompressed(encoded[:len(encoded)-1], &Output{}) == nil {
		t.Error("a truncated output was accepted")
	}
	decoded := &Output{}
	if err := DecodeCompressed(encoded, decoded); err != nil {
		t.Fatal(err)
	}
	if decoded.Merge(&Output{}); !reflect.DeepEqual(decoded, output) {
		t.Error("the decoded output differs")
	}
}

func TestDatagramObservationsDoNotAllocate(t *testing.T) {
	recorder := NewRecorder(loadPeak(t), 0)
	flow, now := recorder.AddUser(7).NewFlow(0, 0, 0, 0), getTime(60)
	flow.RecordAccept(0)
	flow.Download.RecordSend(0, 1e9)
	if count := testing.AllocsPerRun(100, func() {
		recorder.RecordRelayInput(now, blackholeRelay, 7, 1200)
		recorder.RecordRelayUplink(now, 3, 1200)
		recorder.RecordAccessBytes(now, 7, 1200)
		recorder.RecordHostileDrop(now, Pair{User: 7, Relay: blackholeRelay}, Drop{WireBytes: 1200})
		recorder.RecordLinkLag(now, time.Millisecond)
		flow.Download.RecordReceive(now, flow.Download.Payload.GetBytes(flow.Download.GetReceivedBytes(), 1200))
	}); count > 0 {
		t.Errorf("%v allocations for each datagram", count)
	}
}

func FuzzDecodeOutput(f *testing.F) {
	encoded, err := EncodeCompressed(NewRecorder(loadPeak(f), 0).Finish())
	if err != nil {
		f.Fatal(err)
	}
	f.Add(encoded)
	f.Fuzz(func(_ *testing.T, data []byte) {
		var output Output
		if DecodeCompressed(data, &output) == nil {
			(&Output{}).Merge(&output)
		}
	})
}
