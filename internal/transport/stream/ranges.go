package stream

import (
	"slices"

	"lirra.example/lirra/internal/wire"
)

// maxIdleRangeCapacity is the largest capacity that an empty RangeSet retains.
const maxIdleRangeCapacity = 16

// Range is the half-open interval [Start, End) of a stream.
type Range struct{ Start, End wire.Offset }

// Len returns the number of bytes in r.
func (r Range) Len() int { return int(r.End - r.Start) }

// RangeSet is a set of offsets, stored as sorted ranges that neither overlap nor
// touch. The zero value is empty.
type RangeSet struct{ ranges []Range }

// IsEmpty reports whether the set has no offset.
func (s *RangeSet) IsEmpty() bool { return len(s.ranges) == 0 }

// Len returns the number of disjoint ranges.
func (s *RangeSet) Len() int { return len(s.ranges) }

// First returns the lowest range, or the zero Range if the set is empty.
func (s *RangeSet) First() Range {
	if s.IsEmpty() {
		return Range{}
	}
	return s.ranges[0]
}

// Clear removes every offset.
func (s *RangeSet) Clear() {
	s.ranges = s.ranges[:0]
	if cap(s.ranges) > maxIdleRangeCapacity {
		s.ranges = nil
	}
}

// AcquireStorage gives a set without capacity the storage that another set has released, if any.
func (s *RangeSet) AcquireStorage(pool *Pool) {
	if s.ranges == nil {
		s.ranges, _ = pool.ranges.pop()
	}
}

// ReleaseStorage removes every offset and moves the set's storage to pool.
func (s *RangeSet) ReleaseStorage(pool *Pool) {
	if s.Clear(); s.ranges != nil {
		pool.ranges.push(s.ranges)
		s.ranges = nil
	}
}

// findIndex returns the index of the first range whose End is at least offset.
func (s *RangeSet) findIndex(offset wire.Offset) int {
	low, high := 0, len(s.ranges)
	for low < high {
		if middle := (low + high) / 2; s.ranges[middle].End < offset {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Contains reports whether every offset of r is in the set.
func (s *RangeSet) Contains(r Range) bool {
	index := s.findIndex(r.End)
	return r.Start >= r.End || index < len(s.ranges) && s.ranges[index].Start <= r.Start
}

// canMerge reports whether r overlaps or touches a range of the set.
func (s *RangeSet) canMerge(r Range) bool {
	index := s.findIndex(r.Start)
	return index < len(s.ranges) && s.ranges[index].Start <= r.End
}

// Add inserts the offsets of r.
func (s *RangeSet) Add(r Range) {
	if r.Start >= r.End {
		return
	}
	first := s.findIndex(r.Start)
	end := first
	for ; end < len(s.ranges) && s.ranges[end].Start <= r.End; end++ {
		r = Range{min(r.Start, s.ranges[end].Start), max(r.End, s.ranges[end].End)}
	}
	s.ranges = slices.Replace(s.ranges, first, end, r)
}

// Remove deletes the offsets of r.
func (s *RangeSet) Remove(r Range) {
	if r.Start >= r.End {
		return
	}
	first := s.findIndex(r.Start + 1)
	end := first
	for end < len(s.ranges) && s.ranges[end].Start < r.End {
		end++
	}
	if first == end {
		return
	}
	remainders := make([]Range, 0, 2)
	if start := s.ranges[first].Start; start < r.Start {
		remainders = append(remainders, Range{start, r.Start})
	}
	if last := s.ranges[end-1]; last.End > r.End {
		remainders = append(remainders, Range{r.End, last.End})
	}
	if s.ranges = slices.Replace(s.ranges, first, end, remainders...); s.IsEmpty() {
		s.Clear()
	}
}

// appendGaps appends the parts of r that are not in the set, up to the capacity
// of gaps, and reports whether all of them fitted.
func (s *RangeSet) appendGaps(gaps []Range, r Range) ([]Range, bool) {
	for index := s.findIndex(r.Start + 1); r.Start < r.End; index++ {
		next := Range{r.End, r.End}
		if index < len(s.ranges) {
			next = s.ranges[index]
		}
		if next.Start > r.Start {
			if len(gaps) == cap(gaps) {
				return gaps, false
			}
			gaps = append(gaps, Range{r.Start, min(next.Start, r.End)})
		}
		r.Start = next.End
	}
	return gaps, true
}
