//go:build linux

package main

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
)

func TestMain(m *testing.M) {
	if slices.Contains(os.Args, "-server") {
		main()
		return
	}
	os.Exit(m.Run())
}

func TestSmallLoadIsServed(t *testing.T) {
	o := identitytest.RequireValue(parseOptions(strings.Fields("-relays 2000 -cores 1 -scale 0.002 -duration 1s -cases reused,new-uncached")))
	for _, measured := range identitytest.RequireValue(runCases(t.Context(), o, io.Discard)) {
		if measured.servedCount == 0 || measured.failedCount+measured.refusedCount > 0 || measured.cpuTime <= 0 {
			t.Errorf("unexpected result %+v", measured)
		}
	}
}

func TestTargetRequiresTheExpectedAnswersInTime(t *testing.T) {
	for _, test := range []struct {
		isOverload bool
		latency    time.Duration
		err        error
		expected   bool
	}{
		{false, 0, nil, true}, {false, targetLatency, nil, false}, {false, 0, errRefused, false}, {false, 0, io.EOF, false},
		{true, 0, errRefused, true}, {true, 0, nil, false}, {true, 0, io.EOF, false},
	} {
		measured := &result{loadCase: loadCase{isOverload: test.isOverload}}
		for range 10 {
			measured.recordLookup(0, 0, nil)
			measured.recordLookup(0, test.latency, test.err)
		}
		if measured.meetsTarget() != test.expected {
			t.Errorf("wrong verdict for %+v", test)
		}
	}
}
