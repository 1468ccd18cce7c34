//go:build linux

package lab

import (
	"context"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lirra.example/lirra/internal/audit"
)

const readyTimeout = 30 * time.Second

// node is one host: a network namespace and the process that it runs.
type node struct {
	lab     *lab
	role    audit.Role
	index   int
	ip      netip.Addr
	process *exec.Cmd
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

// createNamespace links a new namespace to the router.
func (n *node) createNamespace() error {
	_, err := runCommand("sh", "-ec", `ip netns add $2
		ip -n $1 link add $3 up type veth peer name wan netns $2
		ip -n $1 address add $4/24 dev $3
		printf 'link set lo up\nlink set wan up\naddress add %s/24 dev wan\nroute add default via %s\n' $5 $4 | ip -n $2 -batch -`,
		"sh", n.lab.router, n.getNamespace(), n.getName(), n.ip.Prev().String(), n.ip.String())
	return err
}

func (n *node) spawnProcess(executable string, arguments ...string) (*exec.Cmd, error) {
	logFile, err := os.OpenFile(filepath.Join(n.lab.OutputDirectory, n.getName()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command := exec.Command("ip", append([]string{"netns", "exec", n.getNamespace(), executable}, arguments...)...)
	command.Stdout, command.Stderr, command.SysProcAttr = logFile, logFile, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	command.Env = []string{"GOMAXPROCS=2"}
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
	if err == nil {
		n.process, err = n.spawnProcess(n.lab.Lirra, append(arguments, n.extraArguments...)...)
	}
	return err
}

func (n *node) startClient(flowsPerSecond int) (*exec.Cmd, error) {
	hosts := n.lab.hosts
	return n.spawnProcess(n.lab.Audit, "client", "--name", n.ip.String(), "--output-dir", n.lab.OutputDirectory, "--rate", fmt.Sprint(flowsPerSecond),
		"--proxy", hosts.GetAddress(n.role, n.index).String(), "--origin", hosts.GetAddress(audit.RoleOrigin, 0).String())
}

func (n *node) waitUntilReady(ctx context.Context) error {
	url := fmt.Sprintf("http://%v/readyz", getLoopbackAddress(n.role, n.index, adminOffset))
	for deadline := time.Now().Add(readyTimeout); ; {
		_, err := runCommand("ip", "netns", "exec", n.getNamespace(), "curl", "-sS", "--fail-with-body", "--max-time", "2", "--noproxy", "*", url)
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
