//go:build linux

package bench

import (
	"context"
	"math"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/nettest"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/wire"
)

func newTestConfig(t *testing.T, executable string) Config {
	return Config{Executable: executable, OutputDirectory: t.TempDir(), RunCount: 1, ParallelCount: 3, LoadConfig: LoadConfig{
		UserCount: 40, RelayCount: 12, LoopCount: 1, OfferedRate: 50 * wire.Mbit, Duration: 600 * time.Millisecond,
		DirectoryRelayCount: 2000, DirectoryCoreCount: 1, DirectoryUserCount: 100, LookupScale: 0.002,
	}}
}

// TestRealProcesses checks promises and ignores speeds.
func TestRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("builds lirra and starts hundreds of processes")
	}
	executable := clienttest.RequireValue(localnet.FindExecutable(t.Context(), t.TempDir()))
	t.Run("clients", func(t *testing.T) {
		t.Parallel()
		clients := trial{Config: newTestConfig(t, executable), directory: t.TempDir()}
		if err := clients.runCluster(t.Context(), clusterSize{relayCount: 8, relayRate: standardSize.relayRate}, func(_ context.Context, c *cluster) error {
			testClients(t, c)
			return nil
		}); err != nil {
			t.Fatal(err)
		}
	})
	// The other cases wait for long timeouts, which the simulation covers in virtual time.
	patterns := strings.Fields("kill-all-download blackhole-upload idle-push kill-gateway reset-* half-close-* kill-directory")
	// cost-scaling would saturate every core while other packages' tests run.
	patterns = append(patterns, strings.Fields("cost-gateway cost-idle cost-relay cost-flow cost-sender directory-reused directory-first-start")...)
	if nettest.SupportsIPv6() {
		patterns = append(patterns, "tcp-fallback-download")
	}
	// The exclusive cases would wait two minutes for the end of overload.
	for name, patterns := range map[string][]string{"cases": patterns, "overload": {"overload"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expectCasesToPass(t, newTestConfig(t, executable), patterns)
		})
	}
}

func expectCasesToPass(t *testing.T, config Config, patterns []string) {
	for _, result := range RunCases(t.Context(), config, clienttest.RequireValue(SelectCases(ListLocalCases(), patterns))) {
		if result.Error != "" || len(result.Measurements) == 0 {
			t.Errorf("%s has %d measurements and the error %q", result.Case, len(result.Measurements), result.Error)
		}
		for _, m := range result.Measurements {
			if math.IsNaN(m.Value) || math.IsInf(m.Value, 0) || m.Unit == "Gbit/s" && m.Value <= 0 || m.Name == "refused lookups" && m.Value > 0 ||
				m.Name == "longest wait for a reply or data" && !m.Target.acceptsValue(m.Value) {
				t.Errorf("%s has the unexpected measurement %+v", result.Case, m)
			}
		}
	}
}
