package flatmap

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestMapMatchesBuiltInMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for _, keyCount := range []uint32{1, 3, 12, 200} {
		var actual Map[uint32, int]
		expected := map[uint32]int{}
		for operationIndex := 1; operationIndex < 5000; operationIndex++ {
			key := random.Uint32N(keyCount)
			expected[key] = operationIndex
			if actual.Set(key, operationIndex); random.Uint32N(2*keyCount) == 0 {
				divisor := 1 + random.IntN(4)
				actual.DeleteFunc(func(value int) bool { return value%divisor == 0 })
				maps.DeleteFunc(expected, func(_ uint32, value int) bool { return value%divisor == 0 })
			}
			for key := range keyCount {
				if actual.Get(key) != expected[key] || actual.entryCount != len(expected) {
					t.Fatalf("Get(%d) = %d with %d entries, expected %d with %d", key, actual.Get(key), actual.entryCount, expected[key], len(expected))
				}
			}
		}
	}
}
