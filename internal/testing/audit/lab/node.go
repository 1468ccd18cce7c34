//go:build linux

package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/testing/audit"
)

const readyTimeout = 30 * time.Second

// nodeEnvironment has no proxy settings and none of lirra.
var nodeEnvironment = []string{"GOMAXPROCS=2", "PATH=" + os.Getenv("PATH")}

// node is one host: a network namespace and the process that it runs.
type node struct {
	lab     *lab
	role    audit.Role
	index   int
	ip      netip.Addr
	process *exec.Cmd
	// client generates a sender's random load.
	client *exec.Cmd
	// hasAlternateAddress is set while the node has the address after ip.
	hasAlternateAddress bool
	// extraArguments override those of the provisioner.
	extraArguments []string
}

func (n *node) getName() string      { return fmt.Sprint(n.role, "-", n.index) }
func (n *node) getNamespace() string { return n.lab.router + "-" + n.getName() }
func (n *node) getStateDirectory() string {
	return filepath.Join(n.lab.OutputDirectory, "state", n.getName())
}

func runCommand(arguments ...string) (string, error) {
	var errorOutput strings.Builder
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s%s", strings.Join(arguments, " "), err, output, &errorOutput)
	}
	return string(output), nil
}

func (n *node) spawnProcess(arguments ...string) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(filepath.Join(n.lab.OutputDirectory, n.getName()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command("ip", append([]string{"netns", "exec", n.getNamespace()}, arguments...)...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = nodeEnvironment
	if err := command.Start(); err != nil {
		return nil, err
	}
	return command, nil
}

// stopProcess sends signal to a process that has not been waited for, and returns its exit error.
func stopProcess(process *exec.Cmd, signal syscall.Signal) error {
	if process == nil || process.ProcessState != nil {
		return nil
	}
	_ = process.Process.Signal(signal) // Wait reports an earlier exit.
	return process.Wait()
}

func (n *node) startLirra() error {
	arguments, err := n.lab.provisioner.PrepareNode(n.role, n.index, n.getStateDirectory())
	if n.role == audit.RoleRelay {
		// As with the default --listen, the relay then works behind a NAT and after changeAddress.
		arguments = localnet.OverrideArguments(arguments, "--listen", fmt.Sprint(":", getPort(n.role, n.index, 0)))
	}
	if n.role == audit.RoleSender && n.lab.UsesTUN {
		arguments = append(arguments, "--tun")
	}
	if err == nil {
		n.process, err = n.spawnProcess(slices.Concat(n.lab.wrapper, []string{n.lab.Lirra}, localnet.OverrideArguments(arguments, n.extraArguments...))...)
	}
	return err
}

func (n *node) startClient(workloadArguments ...string) (*exec.Cmd, error) {
	hosts := n.lab.hosts
	if !n.lab.UsesTUN {
		workloadArguments = append(workloadArguments, "--proxy", hosts.GetAddress(n.role, n.index).String())
	}
	return n.spawnProcess(append([]string{
		n.lab.Audit, "client", "--name", n.ip.String(), "--output-dir", n.lab.OutputDirectory, fmt.Sprint("--http=", n.lab.UsesHTTP),
		"--origin", hosts.GetAddress(audit.RoleOrigin, 0).String(),
	}, workloadArguments...)...)
}

func (n *node) startLoad() (err error) {
	n.client, err = n.startClient("--rate", fmt.Sprint(n.lab.getFlowsPerSecond()))
	return err
}

// stopLoad waits for the open flows.
func (n *node) stopLoad(context.Context) error { return stopProcess(n.client, syscall.SIGTERM) }

func (n *node) fetchAdminPath(path string) (string, error) {
	url := fmt.Sprint("http://", getLoopbackAddress(n.role, n.index, adminOffset), path)
	return runCommand("ip", "netns", "exec", n.getNamespace(), "curl", "-sS", "--fail-with-body", "--max-time", "2", "--noproxy", "*", url)
}

// nodeStatus is the part of /status that identifies the relays of a window.
type nodeStatus struct {
	Relay struct {
		ID string `json:"relay_id"`
	}
	Sender struct {
		Destinations []struct{ Relays []struct{ Relay string } }
	}
}

func (n *node) fetchStatus() (status nodeStatus, err error) {
	body, err := n.fetchAdminPath("/status")
	if err == nil {
		err = json.Unmarshal([]byte(body), &status)
	}
	return status, err
}

func (n *node) waitUntilReady(ctx context.Context) error {
	for deadline := time.Now().Add(readyTimeout); ; {
		_, err := n.fetchAdminPath("/readyz")
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || sleepFor(ctx, 200*time.Millisecond) != nil {
			return fmt.Errorf("%s is not ready: %w", n.getName(), err)
		}
	}
}

// saveState keeps the copy that ActionRestartOld restores.
func (n *node) saveState() error {
	_, err := runCommand("cp", "-a", n.getStateDirectory(), n.getStateDirectory()+".old")
	return err
}

func (n *node) replaceState(action audit.Action) (err error) {
	if action != audit.ActionKill {
		err = os.RemoveAll(n.getStateDirectory())
	}
	if err == nil && action == audit.ActionRestartOld {
		_, err = runCommand("cp", "-a", n.getStateDirectory()+".old", n.getStateDirectory())
	}
	return err
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err()
}
