package placement

import (
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const startTime = machine.Time(time.Hour)

// weightFixture updates an estimator as often as a gateway does.
type weightFixture struct {
	estimator WeightEstimator
	elapsed   time.Duration
}

func (f *weightFixture) runFor(duration time.Duration, usage Usage, peers *Peers) (weight float64) {
	for end := f.elapsed + duration; f.elapsed < end; f.elapsed += 250 * time.Millisecond {
		weight = f.estimator.Update(startTime.Add(f.elapsed), usage, peers)
	}
	return weight
}

func TestWeightAfterALastingUsage(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		usage    Usage
		peers    *Peers
		expected float64
	}{
		"healthy":                        {Usage{Delay: 5 * ms, LimitShare: lowLimitShare}, &Peers{}, 1},
		"slower than its region":         {Usage{Delay: 16 * ms}, &Peers{}, minDelayWeight},
		"as slow as the fleet":           {Usage{Delay: 90 * ms}, &Peers{RegionMedian: 90 * ms, FleetMedian: 90 * ms}, 1},
		"in a slightly slow region":      {Usage{Delay: 16 * ms}, &Peers{RegionMedian: 16 * ms}, 1},
		"in a very slow region":          {Usage{Delay: 40 * ms}, &Peers{RegionMedian: 40 * ms}, minDelayWeight},
		"slower than a slow fleet":       {Usage{Delay: 35 * ms}, &Peers{RegionMedian: 10 * ms, FleetMedian: 10 * ms}, 1},
		"behind too many slower ones":    {Usage{Delay: 12 * ms}, &Peers{SlowerCount: 10, Count: 80}, 1},
		"starved behind as many":         {Usage{Delay: 90 * ms}, &Peers{SlowerCount: 19, Count: 80}, minDelayWeight},
		"starved behind a quarter":       {Usage{Delay: 900 * ms}, &Peers{SlowerCount: 20, Count: 80}, 1},
		"slow without a directory":       {Usage{Delay: 90 * ms}, nil, 1},
		"halfway to a limit":             {Usage{LimitShare: (lowLimitShare + fullLimitShare) / 2}, &Peers{}, 0.5},
		"at a limit without a directory": {Usage{LimitShare: 1}, nil, 0},
	} {
		if actual := new(weightFixture).runFor(44*time.Second, c.usage, c.peers); math.Abs(actual-c.expected) > 1e-9 {
			t.Errorf("%s: weight = %v, expected %v", name, actual, c.expected)
		}
		if early := new(weightFixture).runFor(30*time.Second, c.usage, c.peers); early < 1 != (c.expected < 1) {
			t.Errorf("%s: weight = %v after 30 s, on the way to %v", name, early, c.expected)
		}
	}
}

func TestOnlyAStarvedGatewayLosesWeightEarly(t *testing.T) {
	peers := &Peers{RegionMedian: time.Millisecond, FleetMedian: time.Millisecond}
	if weight := new(weightFixture).runFor(24*time.Second, Usage{Delay: 26 * time.Millisecond}, peers); weight != 1 {
		t.Errorf("weight = %v after 24 s with a rate in force, expected 1", weight)
	}
	if weight := new(weightFixture).runFor(21*time.Second, Usage{Delay: 45 * time.Millisecond}, peers); weight != minDelayWeight {
		t.Errorf("weight = %v after 21 s with a rate and a late event loop, expected %v", weight, minDelayWeight)
	}
}

func TestWeightStopsFallingWhenTheDelayEnds(t *testing.T) {
	var f weightFixture
	lowered := f.runFor(13*time.Second, Usage{Delay: 60 * time.Millisecond}, &Peers{})
	if held := f.runFor(minHoldTime-time.Second, Usage{}, &Peers{}); lowered < 0.4 || lowered > 0.6 || held != lowered {
		t.Errorf("the weight is %v at the end of the delay and %v later, expected about 0.5 for both", lowered, held)
	}
}

func TestCheckpointKeepsALoweredWeightForTheHoldTime(t *testing.T) {
	for delay, expected := range map[time.Duration]float64{0: 1, 60 * time.Millisecond: minDelayWeight} {
		var previous, next weightFixture
		previous.runFor(time.Minute, Usage{Delay: delay}, &Peers{})
		next.estimator.RestoreCheckpoint(new(wire.NewReader(previous.estimator.AppendCheckpoint(nil))))
		if before, after := next.runFor(minHoldTime-time.Second, Usage{}, &Peers{}), next.runFor(2*time.Second, Usage{}, &Peers{}); before != expected || after != 1 {
			t.Errorf("delay %v: the restored weight is %v within minHoldTime and %v after it, expected %v and 1", delay, before, after, expected)
		}
	}
}

func TestWeightRecoversGraduallyFromALimit(t *testing.T) {
	var f weightFixture
	f.runFor(time.Minute, Usage{LimitShare: 1}, &Peers{})
	if weight := f.runFor(2*time.Second, Usage{}, &Peers{}); weight <= 0 || weight >= SlowWeight {
		t.Errorf("weight = %v after 2 s, expected between 0 and %v", weight, SlowWeight)
	}
	if weight := f.runFor(time.Minute, Usage{}, &Peers{}); weight != 1 {
		t.Errorf("weight = %v after a minute, expected 1", weight)
	}
}

func TestGatewayThatIsSlowAgainWaitsTwiceAsLong(t *testing.T) {
	var f weightFixture
	for _, holdTime := range []time.Duration{minHoldTime, 2 * minHoldTime, 4 * minHoldTime, maxHoldTime, maxHoldTime} {
		f.runFor(time.Minute, Usage{Delay: 20 * time.Millisecond}, &Peers{})
		if before, after := f.runFor(holdTime-time.Second, Usage{}, &Peers{}), f.runFor(2*time.Second, Usage{}, &Peers{}); before != minDelayWeight || after != 1 {
			t.Errorf("the weight is %v just before %v and %v just after, expected %v and 1", before, holdTime, after, minDelayWeight)
		}
	}
}

// replayDelays gives each gateway one delay per 2 s, of which a negative one means that it is down. It returns how many cells' worth of
// weight was lost in total, which is the number of users who moved away, and the most gateways that were slow at once.
func replayDelays(delays [][]time.Duration) (lostWeight float64, maxSlowCount int) {
	fixtures, weights := make([]weightFixture, len(delays)), slices.Repeat([]float64{1}, len(delays))
	for step := range delays[0] {
		var live []Peer
		for index, series := range delays {
			if series[step] >= 0 {
				live = append(live, Peer{Cell{Gateway: wire.GatewayID(index), Weight: weights[index]}, series[step]})
			} else {
				fixtures[index], weights[index] = weightFixture{}, 1
			}
		}
		slowCount := 0
		for position, own := range live {
			weight := fixtures[own.Gateway].runFor(2*time.Second, Usage{Delay: own.Delay}, ComparePeers(own, slices.Concat(live[:position], live[position+1:])))
			if lostWeight, weights[own.Gateway] = lostWeight+max(own.Weight-weight, 0), weight; weight < SlowWeight {
				slowCount++
			}
		}
		maxSlowCount = max(maxSlowCount, slowCount)
	}
	return lostWeight, maxSlowCount
}

// Each line of a file has the delays of one real gateway, in units of 0.1 ms (journal/stable-weights.md).
func TestRecordedDelaysMoveFewUsers(t *testing.T) {
	for name, maxLostWeight := range map[string]float64{"delays-6-gateways.txt": 0, "delays-114-gateways.txt": 114.0 / 5} {
		content, err := os.ReadFile(filepath.Join("testdata", name))
		if err != nil {
			t.Fatal(err)
		}
		var delays [][]time.Duration
		for line := range strings.Lines(string(content)) {
			var series []time.Duration
			for field := range strings.FieldsSeq(line) {
				value, err := strconv.Atoi(field)
				if err != nil {
					t.Fatal(err)
				}
				series = append(series, time.Duration(value)*100*time.Microsecond)
			}
			delays = append(delays, series)
		}
		lostWeight, maxSlowCount := replayDelays(delays)
		if t.Logf("%s: %.1f cells moved, up to %d at once", name, lostWeight, maxSlowCount); lostWeight > maxLostWeight || maxSlowCount > len(delays)/8 {
			t.Errorf("expected at most %.1f cells, and an eighth of the gateways at once", maxLostWeight)
		}
	}
}

func TestOnlyAnEighthOfTheGatewaysGiveUpTheirUsers(t *testing.T) {
	slow, healthy := slices.Repeat([]time.Duration{12 * time.Millisecond}, 60), make([]time.Duration, 60)
	if _, slowCount := replayDelays(slices.Concat(slices.Repeat([][]time.Duration{slow}, 30), slices.Repeat([][]time.Duration{healthy}, 50))); slowCount != 10 {
		t.Errorf("%d of 80 gateways are slow, expected 10", slowCount)
	}
}

func TestWeightNeverRisesWithUsage(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var lighter, heavier weightFixture
	for range 10_000 {
		usage, peers := Usage{time.Duration(random.ExpFloat64() * 2e6), random.Float64()}, &Peers{}
		lighterWeight := lighter.runFor(time.Second, usage, peers)
		usage.Delay, usage.LimitShare = usage.Delay+time.Duration(random.Int64N(1e6)), usage.LimitShare+random.Float64()/10
		if heavierWeight := heavier.runFor(time.Second, usage, peers); heavierWeight < 0 || heavierWeight > lighterWeight || lighterWeight > 1 {
			t.Fatalf("the weights are %v and %v, expected in ascending order between 0 and 1", heavierWeight, lighterWeight)
		}
	}
}
