//go:build linux

package bench

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/payload"
)

func TestVerifyStreamDetectsEveryDeviation(t *testing.T) {
	const size = 100_000
	seed, stream := generateSeed(), make([]byte, size+1)
	_, _ = rand.NewChaCha8(seed).Read(stream)
	corrupt := bytes.Clone(stream[:size])
	corrupt[size-1] ^= 1
	for name, test := range map[string]struct {
		input    []byte
		expected error
	}{
		"intact":      {stream[:size], nil},
		"flipped bit": {corrupt, payload.ErrCorrupt},
		"reordered":   {slices.Concat(stream[1000:size], stream[:1000]), payload.ErrCorrupt},
		"extra byte":  {stream, payload.ErrCorrupt},
		"truncated":   {stream[:size-1], io.EOF},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader := net.Pipe()
			defer reader.Close()
			go func() {
				defer writer.Close()
				_, _ = writer.Write(test.input)
			}()
			const stallDuration = 20 * time.Millisecond
			result, err := transfer{size: size, faultOffset: 1, injectFault: func() error { return waitForDuration(t.Context(), stallDuration) }}.verifyStream(reader, seed)
			if !errors.Is(err, test.expected) {
				t.Fatalf("error = %v, expected %v", err, test.expected)
			}
			if err == nil && result.maxGap < stallDuration {
				t.Fatalf("maxGap = %v, expected at least %v", result.maxGap, stallDuration)
			}
		})
	}
}

func TestCheckResetRejectsEOF(t *testing.T) {
	if checkReset("origin", io.EOF) == nil || checkReset("origin", nil) == nil || checkReset("origin", syscall.ECONNRESET) != nil {
		t.Fatal("checkReset must accept only ECONNRESET")
	}
}

func TestOneMissedRunIsReportedDespiteTheMedian(t *testing.T) {
	var results []Result
	for _, value := range []float64{20, 11, 25} {
		result := Result{Case: "bulk", Measurements: []Measurement{{"goodput", value, "Mbit/s", requireAtLeast(12)}}}
		if results = append(results, result); result.HasFailed() != (value == 11) {
			t.Errorf("HasFailed() = %v for %v", result.HasFailed(), value)
		}
	}
	var table strings.Builder
	if err := WriteTable(&table, append(results, Result{Case: "reset", Error: "EOF"})); err != nil {
		t.Fatal(err)
	}
	for _, expected := range []string{" 20 ", "11 to 25", ">= 12", "MISSED in 1 of 3", "FAILED reset: EOF"} {
		if !strings.Contains(table.String(), expected) {
			t.Errorf("the table lacks %q:\n%s", expected, &table)
		}
	}
}

func TestSelectCases(t *testing.T) {
	if selected, err := SelectCases(ListLocalCases(), []string{"bulk-*", "bulk-upload", "overload"}); err != nil || len(selected) != 3 {
		t.Errorf("selected %d cases with error %v, expected 3", len(selected), err)
	}
	for _, pattern := range []string{"unknown", "["} {
		if _, err := SelectCases(ListLocalCases(), []string{"overload", pattern}); err == nil {
			t.Errorf("pattern %q was accepted", pattern)
		}
	}
}

func TestLookupTargetsRequireTheExpectedAnswersInTime(t *testing.T) {
	for _, test := range []struct {
		isOverload bool
		latency    time.Duration
		err        error
		expected   bool
	}{
		{false, 0, nil, true}, {false, 10*time.Millisecond + 1, nil, false}, {false, 0, errLookupRefused, false}, {false, 0, io.EOF, false},
		{true, 0, errLookupRefused, true}, {true, 0, nil, false}, {true, 0, io.EOF, false},
	} {
		var outcomes lookupOutcomes
		for range 10 {
			outcomes.addOutcome(0, 0, nil)
			outcomes.addOutcome(0, test.latency, test.err)
		}
		var recorded trial
		err := outcomes.recordValues(&recorded, test.isOverload, time.Second, time.Second)
		if hasPassed := err == nil && !(Result{Measurements: recorded.measurements}).HasFailed(); hasPassed != test.expected {
			t.Errorf("wrong verdict for %+v", test)
		}
	}
}

func TestValidateNamesTheFlag(t *testing.T) {
	config := newTestConfig(t, "")
	config.Duration = 0
	if err := config.Validate(); err == nil || err.Error() != "--duration is 0, expected a positive value" {
		t.Errorf("Validate returned %v", err)
	}
}
