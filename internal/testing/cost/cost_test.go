//go:build linux

package cost

import (
	"io"
	"math"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/wire"
)

var testConfig = Config{UserCount: 40, RelayCount: 12, LoopCount: 1, OfferedRate: 50 * wire.Mbit, Duration: 600 * time.Millisecond}

func TestBenchmarksProduceResults(t *testing.T) {
	if testing.Short() {
		t.Skip("starts node processes")
	}
	config := testConfig
	var err error
	if config.Executable, err = localnet.FindExecutable(t.Context(), t.TempDir()); err != nil {
		t.Fatal(err)
	}
	// The scaling benchmark would saturate every core while other packages' tests run.
	results, err := Run(t.Context(), config, []string{"gateway", "idle", "relay", "flow", "sender"}, t.Output())
	if err != nil {
		t.Fatal(err)
	}
	for _, result := range results {
		if math.IsNaN(result.Value) || math.IsInf(result.Value, 0) || result.Unit == "Gbit/s" && result.Value <= 0 {
			t.Errorf("result %+v is not a measurement", result)
		}
	}
}

func TestRunRejectsBadInput(t *testing.T) {
	for expected, config := range map[string]Config{"must be positive": {}, `unknown benchmark "other"`: testConfig} {
		if _, err := Run(t.Context(), config, []string{"other"}, io.Discard); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Run returned %v, expected %q", err, expected)
		}
	}
}
