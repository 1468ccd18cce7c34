//go:build linux

package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"lirra.example/lirra/internal/app/admin"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
)

// Addresses inside the testbed's network namespaces.
const (
	testbedGatewayAddress   = "10.3.0.1:7000"
	testbedOriginAddress    = "10.3.0.1:5000"
	testbedDirectoryAddress = "10.4.0.2:7100"
	testbedForwardAddress   = "127.0.0.1:5000"
	testbedAdminAddress     = "127.0.0.1:7200"
)

const (
	// testbedName is the NAME argument of testbed.sh.
	testbedName      = "bench"
	testbedLinkCount = 6
)

// testbed drives testbed.sh, which joins a client, relay and server namespaces by emulated links.
type testbed struct {
	*trial
	scriptPath string
	// workDirectory is short, because it contains a Unix socket. Its unique base name prefixes the namespaces.
	workDirectory string
	environment   []string
}

// runScript runs one subcommand of testbed.sh and returns its standard output.
func (t *testbed) runScript(ctx context.Context, subcommand string, arguments ...string) ([]byte, error) {
	command := exec.CommandContext(ctx, "bash", slices.Concat([]string{t.scriptPath, subcommand, testbedName}, arguments)...)
	command.Env = slices.Concat(os.Environ(), t.environment, []string{"WORK_DIRECTORY=" + t.workDirectory, "NAMESPACE_PREFIX=" + filepath.Base(t.workDirectory)})
	// SIGTERM to the script's own process group also ends its children and runs its exit trap.
	command.SysProcAttr, command.WaitDelay = &syscall.SysProcAttr{Setpgid: true}, processStopTimeout
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGTERM) }
	var diagnostics bytes.Buffer
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("testbed.sh %s: %w: %s", subcommand, err, bytes.TrimSpace(diagnostics.Bytes()))
	}
	return output, err
}

// deleteNamespaces keeps the processes' logs, ends the processes and deletes the namespaces.
func (t *testbed) deleteNamespaces() error {
	logPaths, _ := filepath.Glob(filepath.Join(t.workDirectory, "state", "*", "*.log")) // The pattern is well-formed.
	for _, logPath := range logPaths {
		if content, err := os.ReadFile(logPath); err == nil {
			_ = os.WriteFile(filepath.Join(t.directory, filepath.Base(logPath)), content, 0o600) // The file is only a diagnostic.
		}
	}
	_, err := t.runScript(context.Background(), "delete")
	return err
}

func (t *testbed) fetchStatus(ctx context.Context, namespace string) (status daemon.Status, err error) {
	output, err := t.runScript(ctx, "run", namespace, "curl", "-fsS", "--noproxy", "*", "http://"+testbedAdminAddress+admin.StatusPath)
	if err == nil {
		err = json.Unmarshal(output, &status)
	}
	return status, err
}

func (t *testbed) startNode(ctx context.Context, network *localnet.Network, namespace string, role localnet.Role, index int, flags ...string) error {
	provisioned, err := network.NewNode(role, index)
	if err == nil {
		_, err = t.runScript(ctx, "start", localnet.OverrideArguments([]string{namespace, t.Executable, string(role), "--state-dir", provisioned.StateDirectory, "--admin", testbedAdminAddress}, flags...)...)
	}
	return err
}

// startCell runs the origin, a directory and a gateway in the server namespace, and one relay per link.
// The relays have no configured rate, so Lirra knows as little about the links as MPTCP.
func (t *testbed) startCell(ctx context.Context, network *localnet.Network) error {
	_, err := t.runScript(ctx, "start", "server", t.getTCPBenchPath(), "server", "-address", testbedOriginAddress)
	err = errors.Join(err,
		t.startNode(ctx, network, "server", localnet.RoleDirectory, 0, "--listen", testbedDirectoryAddress),
		t.startNode(ctx, network, "server", localnet.RoleGateway, 0, "--listen", testbedGatewayAddress,
			"--admin", loopbackAddress.String(), "--loops=1", "--egress-allow=10.3.0.1/32"))
	for index := 1; index <= testbedLinkCount && err == nil; index++ {
		err = t.startNode(ctx, network, fmt.Sprint("relay", index), localnet.RoleRelay, index, "--listen", fmt.Sprintf("10.2.%d.1:7300", index))
	}
	if err != nil {
		return err
	}
	return waitForRelayCount(ctx, testbedLinkCount, func() (daemon.Status, error) { return t.fetchStatus(ctx, "server") })
}

// startLirra returns once a sender that forwards testbedForwardAddress to the origin has attached every relay.
func (t *testbed) startLirra(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	network, err := localnet.Provision(localnet.Plan{
		StateDirectory:     t.directory,
		GatewayAddresses:   []netip.AddrPort{netip.MustParseAddrPort(testbedGatewayAddress)},
		DirectoryAddresses: []netip.AddrPort{netip.MustParseAddrPort(testbedDirectoryAddress)},
	})
	if err != nil {
		return err
	}
	invitation, err := network.IssueInvitation(1)
	if err := cmp.Or(err, t.startCell(ctx, network)); err != nil {
		return err
	}
	if err := t.startNode(ctx, network, "client", localnet.RoleSender, 0, "--invitation", invitation, "--forward", testbedForwardAddress+"="+testbedOriginAddress); err != nil {
		return err
	}
	return waitUntil(ctx, func() error {
		status, err := t.fetchStatus(ctx, "client")
		if !status.Ready {
			return cmp.Or(err, errors.New(status.NotReadyReason))
		}
		attachedCount := 0
		for _, member := range status.Sender.Destinations[0].Relays {
			if member.State != "attaching" {
				attachedCount++
			}
		}
		if attachedCount < testbedLinkCount {
			return fmt.Errorf("the sender has attached %d of %d relays", attachedCount, testbedLinkCount)
		}
		return nil
	})
}

func (t *testbed) getTCPBenchPath() string { return filepath.Join(t.workDirectory, "bin", "tcpbench") }

// measureLirra runs the testbed's verifying client through a forwarded port and returns its report.
func (t *testbed) measureLirra(ctx context.Context, clientFlags []string) (report []byte, err error) {
	t.environment = []string{"KERNEL_FORWARDING=0"}
	defer func() { err = errors.Join(err, t.deleteNamespaces()) }()
	if _, err := t.runScript(ctx, "create"); err != nil {
		return nil, err
	}
	if err := t.startLirra(ctx); err != nil {
		return nil, err
	}
	controlPath := filepath.Join(t.workDirectory, "state", testbedName, "control")
	report, err = t.runScript(ctx, "run", append([]string{"client", t.getTCPBenchPath(), "client", "-address", testbedForwardAddress, "-control", controlPath}, clientFlags...)...)
	return report, errors.Join(err, t.saveDiagnostics(ctx))
}

func (t *testbed) saveDiagnostics(ctx context.Context) error {
	counters, countersError := t.runScript(ctx, "control", "counters")
	status, statusError := t.fetchStatus(ctx, "client")
	encoded, encodingError := json.MarshalIndent(status, "", "  ")
	return errors.Join(countersError, statusError, encodingError,
		os.WriteFile(filepath.Join(t.directory, "link-counters.log"), counters, 0o600),
		os.WriteFile(filepath.Join(t.directory, "sender-0.status.json"), encoded, 0o600))
}
