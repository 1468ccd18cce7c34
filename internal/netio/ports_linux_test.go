//go:build !portable

package netio

import (
	"errors"
	"net/netip"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/testing/netns"
)

func startHandshake(ports portRange, address string) error {
	destination := netip.MustParseAddrPort(address)
	fd, family, err := openSocket(destination.Addr(), unix.SOCK_STREAM)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	return ports.connectSocket(fd, family, destination)
}

func TestConnectSkipsReservedPorts(t *testing.T) {
	netns.EnterNamespace(t, "cd /proc/sys/net/ipv4; echo 20000 50000 > ip_local_port_range; echo 80,20010-30000,30002-49990 > ip_local_reserved_ports")
	if count := len(ListEphemeralPorts()); count != 21 {
		t.Errorf("len(ListEphemeralPorts()) = %d, expected 21", count)
	}
	for range 100 {
		if err := startHandshake(portRange{20000, 50000}, "127.0.0.1:9"); errors.Is(err, unix.EADDRNOTAVAIL) {
			t.Fatal(err)
		}
	}
}

func TestDisabledIPv6IsAnUnreachableNetwork(t *testing.T) {
	netns.EnterNamespace(t, "echo 1 > /proc/sys/net/ipv6/conf/all/disable_ipv6")
	if err := startHandshake(portRange{}, "[2001:db8::1]:80"); !errors.Is(err, unix.ENETUNREACH) {
		t.Errorf("the error is %v, expected ENETUNREACH", err)
	}
}

func FuzzListUnreserved(f *testing.F) {
	f.Add("5,100-110,150,190-300\n")
	f.Add("\n")
	f.Fuzz(func(t *testing.T, reservedPorts string) {
		if ports := (portRange{100, 200}).listUnreserved(reservedPorts); !slices.IsSorted(ports) || len(ports) > 0 && (ports[0] < 100 || slices.Max(ports) > 200) {
			t.Errorf("%q gave %v", reservedPorts, ports)
		}
	})
}
