// Package latency holds the histograms of a gateway's connects and responses.
package latency

import (
	"slices"
	"time"
)

// Phase is a part of a request's time. The phases do not overlap.
type Phase uint8

// The phases, in the order in which a request passes them.
const (
	// Connect lasts from the arrival of a TCP flow's open until the origin accepts. It includes the name lookup.
	Connect Phase = iota
	// FirstByte lasts from the arrival of a request, or the connect if that is later, until the origin's first byte.
	FirstByte
	// Delivery lasts from the origin's first byte of a short response until the sender has confirmed the last one.
	Delivery
	PhaseCount
)

const (
	bucketsPerDecade = 10
	// BoundCount is the number of buckets with an upper bound. They end at 50 s.
	BoundCount = 4*bucketsPerDecade + 8
)

// Bounds holds the inclusive upper bounds of the buckets. Each is about 1.26 times its predecessor.
var Bounds = func() (bounds [BoundCount]time.Duration) {
	for index, microseconds := range [bucketsPerDecade]time.Duration{1000, 1250, 1600, 2000, 2500, 3150, 4000, 5000, 6300, 8000} {
		for bound := microseconds * time.Microsecond; index < BoundCount; index, bound = index+bucketsPerDecade, 10*bound {
			bounds[index] = bound
		}
	}
	return bounds
}()

// Histogram counts durations. The zero value is empty.
type Histogram struct {
	// Counts ends with the bucket of the durations above all Bounds.
	Counts     [BoundCount + 1]uint64
	SumSeconds float64
}

// Record adds one duration.
func (h *Histogram) Record(duration time.Duration) {
	index, _ := slices.BinarySearch(Bounds[:], duration)
	h.Counts[index]++
	h.SumSeconds += duration.Seconds()
}

// Histograms has one element per Phase.
type Histograms [PhaseCount]Histogram

// Add adds the samples of other to h.
func (h *Histograms) Add(other *Histograms) {
	for phase := range h {
		h[phase].SumSeconds += other[phase].SumSeconds
		for index, count := range other[phase].Counts {
			h[phase].Counts[index] += count
		}
	}
}

// Percentiles summarizes SampleCount durations. It is zero without samples.
type Percentiles struct {
	SampleCount uint32  `json:"sample_count"`
	P50Seconds  float32 `json:"p50_s"`
	P99Seconds  float32 `json:"p99_s"`
}

// SummarizeSince describes the samples that h has gained since it was equal to earlier.
func (h *Histogram) SummarizeSince(earlier *Histogram) Percentiles {
	var gained Histogram
	var sampleCount uint64
	for index := range h.Counts {
		gained.Counts[index] = h.Counts[index] - earlier.Counts[index]
		sampleCount += gained.Counts[index]
	}
	if sampleCount == 0 {
		return Percentiles{}
	}
	return Percentiles{uint32(sampleCount), gained.interpolateRank(0.5 * float64(sampleCount)), gained.interpolateRank(0.99 * float64(sampleCount))}
}

// interpolateRank returns the seconds that a positive number rank of samples do not exceed, and at most the last of Bounds.
func (h *Histogram) interpolateRank(rank float64) float32 {
	lower := 0.0
	for index, bound := range Bounds {
		count := float64(h.Counts[index])
		if rank <= count {
			return float32(lower + (bound.Seconds()-lower)*rank/count)
		}
		rank, lower = rank-count, bound.Seconds()
	}
	return float32(lower)
}
