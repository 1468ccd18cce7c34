package checker

import (
	"math"
	"slices"
)

const (
	// bucketsPerLogUnit makes buckets 1% wide, so a bucket's midpoint is within 0.5% of its samples.
	bucketsPerLogUnit = 100
	// coarseStepsPerLogUnit is the resolution of Query.IsCoarse.
	coarseStepsPerLogUnit = 20
	// histogramResolution is the value below which samples count as zero in quantiles.
	histogramResolution = 1e-4
)

// Histogram is a mergeable distribution of non-negative samples, including
// infinite ones. Its sum and maximum are exact. The zero value is empty.
type Histogram struct {
	Count         int64 `json:"count"`
	ZeroCount     int64 `json:"zero_count,omitempty"`
	InfiniteCount int64 `json:"infinite_count,omitempty"`
	// FiniteSum and FiniteMax exclude the infinite samples.
	FiniteSum   float64 `json:"sum,omitempty"`
	FiniteMax   float64 `json:"max,omitempty"`
	FirstBucket int16   `json:"first_bucket,omitempty"`
	Buckets     []int64 `json:"buckets,omitempty"`
}

// Add records one sample.
func (h *Histogram) Add(value float64) {
	h.Count++
	if math.IsInf(value, 1) {
		h.InfiniteCount++
		return
	}
	h.FiniteSum, h.FiniteMax = h.FiniteSum+value, max(h.FiniteMax, value)
	if value < histogramResolution {
		h.ZeroCount++
		return
	}
	h.addToBucket(int(math.Round(math.Log(value)*bucketsPerLogUnit)), 1)
}

func (h *Histogram) addToBucket(bucket int, count int64) {
	if len(h.Buckets) == 0 {
		h.FirstBucket = int16(bucket)
	}
	index := bucket - int(h.FirstBucket)
	if index < 0 {
		h.Buckets, h.FirstBucket, index = slices.Concat(make([]int64, -index), h.Buckets), int16(bucket), 0
	} else if index >= len(h.Buckets) {
		h.Buckets = append(h.Buckets, make([]int64, index+1-len(h.Buckets))...)
	}
	h.Buckets[index] += count
}

// Merge adds the samples of other.
func (h *Histogram) Merge(other Histogram) {
	h.Count += other.Count
	h.ZeroCount += other.ZeroCount
	h.InfiniteCount += other.InfiniteCount
	h.FiniteSum, h.FiniteMax = h.FiniteSum+other.FiniteSum, max(h.FiniteMax, other.FiniteMax)
	for index, count := range other.Buckets {
		h.addToBucket(int(other.FirstBucket)+index, count)
	}
}

// GetSum returns the sum of all samples.
func (h *Histogram) GetSum() float64 {
	if h.InfiniteCount > 0 {
		return math.Inf(1)
	}
	return h.FiniteSum
}

// GetMean returns the mean, or 0 without samples.
func (h *Histogram) GetMean() float64 { return h.GetSum() / float64(max(h.Count, 1)) }

// GetRank returns the one-based nearest rank of a quantile among count sorted samples.
func GetRank(probability float64, count int64) int64 {
	return max(int64(math.Ceil(probability*float64(count)-1e-9)), 1)
}

// GetQuantile returns the nearest-rank quantile, or 0 without samples. A
// probability of 1 gives the exact maximum.
func (h *Histogram) GetQuantile(probability float64) float64 {
	rank, finiteCount := GetRank(probability, h.Count), h.Count-h.InfiniteCount
	switch {
	case h.Count == 0 || rank == finiteCount:
		return h.FiniteMax
	case rank > finiteCount:
		return math.Inf(1)
	case rank <= h.ZeroCount:
		return 0
	}
	rank -= h.ZeroCount
	for index, count := range h.Buckets {
		if rank -= count; rank <= 0 {
			return min(math.Exp(float64(int(h.FirstBucket)+index)/bucketsPerLogUnit), h.FiniteMax)
		}
	}
	return h.FiniteMax
}
