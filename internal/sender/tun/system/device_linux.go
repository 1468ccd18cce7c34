package system

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

const (
	deviceName = "lirra0"
	devicePath = "/dev/net/tun"
	// deviceMTU lets every datagram pass unfragmented.
	deviceMTU = 65535
	// deviceQueueLength holds the resets of many flows that end at once. A lost reset is not retransmitted.
	deviceQueueLength = 16384
)

// createDevice waits for the supervisor of a killed sender to release the name.
func createDevice() (rewrite.Device, error) {
	const privilegeHint = "it needs root or CAP_NET_ADMIN"
	fd, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return rewrite.Device{}, fmt.Errorf("open %s (%s): %w", devicePath, privilegeHint, err)
	}
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR | unix.IFF_TUN_EXCL)
	for deadline := time.Now().Add(4 * supervisorLinger); ; time.Sleep(supervisorLinger / 10) {
		if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		_ = unix.Close(fd)
		if errors.Is(err, unix.EBUSY) {
			return rewrite.Device{}, fmt.Errorf("a running sender has the device %s: stop it first", deviceName)
		}
		return rewrite.Device{}, fmt.Errorf("create the device %s (%s): %w", deviceName, privilegeHint, err)
	}
	// With offloads, one read and one write move up to 64 KiB. Without them the device is only slower.
	_ = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO6)
	return rewrite.Device{File: os.NewFile(uintptr(fd), devicePath), Framing: rewrite.FramingVirtio}, nil
}

// configureDevice assigns the addresses and the default routes, unless the IPv4 route exists. It omits IPv6 where that is disabled.
func configureDevice() error {
	link, err := netlink.LinkByName(deviceName)
	if err != nil {
		return fmt.Errorf("find the device %s, which only a restart creates: %w", deviceName, err)
	}
	filter := &netlink.Route{Table: routingTable, LinkIndex: link.Attrs().Index}
	if routes, _ := netlink.RouteListFiltered(unix.AF_INET, filter, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_OIF); len(routes) > 0 {
		return nil // Applications would take a repeated assignment for a change of network.
	}
	addAddress := func(prefix netip.Prefix) error {
		return errors.Join(netlink.AddrReplace(link, &netlink.Addr{IPNet: convertPrefix(prefix), Flags: unix.IFA_F_NODAD}),
			netlink.RouteReplace(&netlink.Route{Table: routingTable, LinkIndex: link.Attrs().Index, Dst: getDefaultPrefix(prefix.Addr()), Priority: deviceMetric}))
	}
	if err := errors.Join(netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, deviceQueueLength), netlink.LinkSetUp(link), addAddress(tun.IPv4Prefix)); err != nil {
		return fmt.Errorf("configure the device %s: %w", deviceName, err)
	}
	_ = addAddress(tun.IPv6Prefix)
	return nil
}
