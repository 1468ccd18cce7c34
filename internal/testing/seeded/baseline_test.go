package seeded

import (
	"maps"
	"testing"
)

func TestMalformedBaselineIsRejected(t *testing.T) {
	for _, text := range []string{"TestA\t10\t0\n", "TestA\t0\t0\t0\t1\n", "TestA\t10\t6\t5\t1\n", "TestA\t10\t-1\t0\t1\n", "TestA\t9\t0\t0\t1\nTestA\t9\t0\t9\t1\n", "<<<<<<< HEAD\n"} {
		if _, err := parseBaseline(baselineHeader + text); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func FuzzParseBaseline(f *testing.F) {
	f.Add(baselineHeader + "TestA/rtt=1.5s\t1000\t350\t2\t180\nTestB\t12\t0\t0\t44000\n")
	f.Fuzz(func(t *testing.T, text string) {
		baseline, err := parseBaseline(text)
		if err != nil {
			return
		}
		if parsed, err := parseBaseline(baseline.String()); err != nil || !maps.Equal(parsed, baseline) {
			t.Errorf("%v became %v, error %v", baseline, parsed, err)
		}
	})
}
