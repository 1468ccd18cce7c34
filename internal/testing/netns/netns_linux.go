// Package netns isolates a test's thread in a network namespace.
package netns

import (
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// EnterNamespace moves the calling goroutine to a new network namespace for good, and configures
// that with a shell script. It skips the test without the privilege or without ip(8).
func EnterNamespace(t *testing.T, script string) {
	t.Helper()
	if _, err := exec.LookPath("ip"); err != nil {
		t.Skip(err)
	}
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		t.Skipf("cannot create a network namespace: %v", err)
	}
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", "ip link set lo up\n"+script).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}
