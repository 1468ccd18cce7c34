package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// parentNamespaceVariable names the network namespace of the process that called repeatInOwnNamespace.
const parentNamespaceVariable = "FLEET_PARENT_NAMESPACE"

var errNoNamespace = errors.New("cannot create a network namespace")

// needsOwnNamespace reports whether a run on one machine has IPv6, which has only one loopback
// address, or NAT traversal, whose probes would reach the ports of other programs.
func needsOwnNamespace(s *scenario.Scenario) bool {
	hasSymmetricNAT := func(class scenario.UserClass) bool { return class.NATShares.Symmetric > 0 }
	return s.HasIPv6() || s.Run.NATFiltering && slices.ContainsFunc(s.UserClasses, hasSymmetricNAT)
}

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
		return ExitInvalid, errors.Join(fmt.Errorf("%w without /proc", errNoNamespace), err)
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
	if err := command.Start(); err != nil {
		return ExitInvalid, fmt.Errorf("%w: %w", errNoNamespace, err)
	}
	if err := command.Wait(); !command.ProcessState.Exited() {
		return ExitInvalid, fmt.Errorf("run in a new network namespace: %w", err)
	}
	return command.ProcessState.ExitCode(), nil
}

// configureOwnNamespace returns the address from which a socket that listens on all addresses sends.
func configureOwnNamespace(hasIPv6 bool) (netip.Addr, error) {
	address := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	loopback, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetUp(loopback)
	}
	if err != nil || !hasIPv6 {
		return address, err
	}
	prefix := &net.IPNet{IP: link.IPv6Prefix.Addr().AsSlice(), Mask: net.CIDRMask(link.IPv6Prefix.Bits(), 8*net.IPv6len)}
	return address, errors.Join(
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(link.GetIPv6Address(address).AsSlice()), Flags: unix.IFA_F_NODAD}),
		netlink.RouteAdd(&netlink.Route{LinkIndex: loopback.Attrs().Index, Dst: prefix, Type: unix.RTN_LOCAL, Table: unix.RT_TABLE_LOCAL}),
		os.WriteFile("/proc/sys/net/ipv6/ip_nonlocal_bind", []byte("1"), 0))
}
