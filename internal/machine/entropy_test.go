package machine

import "testing"

func TestOnlyNonzeroSeedRepeatsEntropy(t *testing.T) {
	for seed, isRepeated := range map[[32]byte]bool{{}: false, {1}: true} {
		if first, second := NewEntropy(seed).DrawSeed(), NewEntropy(seed).DrawSeed(); (first == second) != isRepeated {
			t.Errorf("seed %x gave %x and %x", seed, first, second)
		}
	}
}
