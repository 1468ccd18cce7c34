package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"

	"lirra.example/lirra/internal/testing/link"
)

// IPv6 has only one loopback address. A run with IPv6 on one machine therefore takes place
// in a new network namespace, in which all of link.IPv6Prefix is local.

// parentNamespaceVariable names the network namespace of the process that called repeatInOwnNamespace.
const parentNamespaceVariable = "FLEET_PARENT_NAMESPACE"

func readNamespaceID() string {
	id, _ := os.Readlink("/proc/self/ns/net") // An empty ID fails repeatInOwnNamespace.
	return id
}

func isInOwnNamespace() bool {
	parent := os.Getenv(parentNamespaceVariable)
	return parent != "" && parent != readNamespaceID()
}

// repeatInOwnNamespace executes this command again in a new network namespace, and returns its exit status.
func repeatInOwnNamespace(ctx context.Context, options *Options) (int, error) {
	executable, err := os.Executable()
	if err != nil || readNamespaceID() == "" {
		return ExitInvalid, errors.Join(errors.New("ipv6_share needs /proc and network namespaces"), err)
	}
	command := exec.CommandContext(ctx, executable, os.Args[1:]...)
	command.Env = append(os.Environ(), parentNamespaceVariable+"="+readNamespaceID())
	command.Stdout, command.Stderr = options.Stdout, options.Stderr
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) }
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if attributes := command.SysProcAttr; os.Geteuid() != 0 {
		attributes.Cloneflags |= syscall.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	if err := command.Run(); command.ProcessState == nil || !command.ProcessState.Exited() {
		return ExitInvalid, fmt.Errorf("run in a new network namespace, which ipv6_share needs: %w", err)
	}
	return command.ProcessState.ExitCode(), nil
}

// configureOwnNamespace returns the address from which a socket that listens on all addresses sends.
func configureOwnNamespace(ctx context.Context) (netip.Addr, error) {
	address := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	command := exec.CommandContext(ctx, "sh", "-c", `PATH=$PATH:/usr/sbin:/sbin ip -batch -`)
	command.Stdin = strings.NewReader(fmt.Sprintf("link set lo up\naddress add %v dev lo nodad\nroute add local %v dev lo\n",
		link.GetIPv6Address(address), link.IPv6Prefix))
	if output, err := command.CombinedOutput(); err != nil {
		return address, fmt.Errorf("configure IPv6 with ip, from iproute2: %w: %s", err, output)
	}
	return address, os.WriteFile("/proc/sys/net/ipv6/ip_nonlocal_bind", []byte("1"), 0)
}

// checkIPv6Address verifies that a machine of a run on several has the IPv6 address that belongs to its IPv4 address.
func checkIPv6Address(address netip.Addr) error {
	address = link.GetIPv6Address(address)
	socket, err := net.ListenUDP("udp6", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		return fmt.Errorf("ipv6_share with --hosts needs the address %v on this machine, and a route to %v: %w", address, link.IPv6Prefix, err)
	}
	return socket.Close()
}
