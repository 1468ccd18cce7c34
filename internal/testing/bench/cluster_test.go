//go:build linux

package bench

import (
	"strings"
	"testing"

	"golang.org/x/net/nettest"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

// TestRealProcesses runs `lirra up`. It checks promises and ignores speeds.
func TestRealProcesses(t *testing.T) {
	if testing.Short() {
		t.Skip("builds lirra and starts hundreds of processes")
	}
	executable := clienttest.RequireValue(localnet.FindExecutable(t.Context(), t.TempDir()))
	t.Run("clients", func(t *testing.T) {
		t.Parallel()
		testClients(t, executable)
	})
	t.Run("cases", func(t *testing.T) {
		t.Parallel()
		// The other cases wait for long timeouts, which the simulation covers in virtual time.
		patterns := strings.Fields("kill-all-download blackhole-upload idle-push kill-gateway reset-* half-close-* kill-directory overload")
		if nettest.SupportsIPv6() {
			patterns = append(patterns, "tcp-fallback-download")
		}
		config := Config{Executable: executable, OutputDirectory: t.TempDir(), RunCount: 1, ParallelCount: 3}
		for _, result := range RunCases(t.Context(), config, clienttest.RequireValue(SelectCases(ListLocalCases(), patterns))) {
			if result.Error != "" || len(result.Measurements) == 0 {
				t.Errorf("%s has %d measurements and the error %q", result.Case, len(result.Measurements), result.Error)
			}
		}
	})
}
