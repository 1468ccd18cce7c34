//go:build !portable

package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// clockStepVariable makes the test binary a gateway's processes. Its value is a step of the wall clock after the main process's start.
const clockStepVariable = "_LIRRA_TEST_CLOCK_STEP"

func TestMain(m *testing.M) {
	step, err := time.ParseDuration(os.Getenv(clockStepVariable))
	if err != nil {
		os.Exit(m.Run())
	}
	if os.Getenv(roleVariable) == "" {
		// This equals a start before the step, and leaves the machine's clock alone.
		netio.SetBootTime(netio.GetBootTime().Add(-step))
		printClock()
		defer printClock()
	}
	if err := Run(context.Background(), slog.Default(), "", printClockAndCrashOnce); err != nil {
		panic(err)
	}
}

func printClock() { fmt.Println(int64(netio.Now())) }

func printClockAndCrashOnce(_ context.Context, inheritance *Inheritance) error {
	inheritance.ReportStart()
	if printClock(); inheritance.CrashCount == 0 {
		return syscall.Kill(os.Getpid(), syscall.SIGKILL)
	}
	return nil
}

func TestServingProcessesShareOneClockDespiteWallClockSteps(t *testing.T) {
	// A process reads two clocks to find its offset, and the scheduler may interrupt it between them.
	const tolerance = time.Minute
	for _, step := range []time.Duration{-24 * time.Hour, 24 * time.Hour} {
		command := exec.CommandContext(t.Context(), os.Args[0])
		command.Env, command.Stderr = append(os.Environ(), fmt.Sprint(clockStepVariable, "=", step)), t.Output()
		output, err := command.Output()
		if err != nil {
			t.Fatalf("run the main process with a step of %v: %v", step, err)
		}
		var start, first, second, end machine.Time
		if _, err := fmt.Fscan(strings.NewReader(string(output)), &start, &first, &second, &end); err != nil {
			t.Fatalf("parse the output %q: %v", output, err)
		}
		if min(first.Sub(start), second.Sub(first), end.Sub(second)) < -tolerance {
			t.Errorf("after a step of %v, the serving processes read %v and %v since the main process's start, expected ascending times within %v",
				step, first.Sub(start), second.Sub(start), end.Sub(start))
		}
	}
}
