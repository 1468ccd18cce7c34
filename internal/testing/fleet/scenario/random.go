package scenario

import (
	"math/rand/v2"
)

// NewRandom returns the random stream of one entity. It depends only on the
// seed, purpose and indexes, never on the process that asks.
func (s *Scenario) NewRandom(purpose string, indexes ...int) *rand.Rand {
	state := mixBits(uint64(s.Seed))
	for _, character := range []byte(purpose) {
		state = mixBits(state ^ uint64(character))
	}
	for _, index := range indexes {
		state = mixBits(mixBits(state) ^ uint64(index))
	}
	return rand.New(rand.NewPCG(state, mixBits(state)))
}

// mixBits is one step of the SplitMix64 generator.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// pickWeighted returns the index of the item at the cumulative weight
// probability, or 0 if all weights are zero.
func pickWeighted[T any](items []T, getWeight func(*T) float64, probability float64) int {
	var total float64
	for index := range items {
		total += getWeight(&items[index])
	}
	remaining, picked := probability*total, 0
	for index := 0; index < len(items) && remaining >= 0; index++ {
		if weight := getWeight(&items[index]); weight > 0 {
			remaining, picked = remaining-weight, index
		}
	}
	return picked
}
