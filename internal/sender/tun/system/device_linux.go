package system

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

const (
	deviceName = "lirra0"
	devicePath = "/dev/net/tun"
	// deviceMTU lets every datagram pass unfragmented.
	deviceMTU = 65535
	// deviceQueueLength holds the resets of many flows that end at once.
	deviceQueueLength = 16384
)

// createDevice waits for the supervisor of a killed sender to release the device. The device outlives the death of both,
// because the kernel would delete the NAT entries of containers' connections with it, which their resets need.
func createDevice() (rewrite.Device, error) {
	const privilegeHint = "it needs root or CAP_NET_ADMIN"
	fd, err := unix.Open(devicePath, unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return rewrite.Device{}, fmt.Errorf("open %s (%s): %w", devicePath, privilegeHint, err)
	}
	request, _ := unix.NewIfreq(deviceName) // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_VNET_HDR)
	for deadline := time.Now().Add(supervisorExitTimeout); ; time.Sleep(supervisorLinger / 10) {
		if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); !errors.Is(err, unix.EBUSY) || time.Now().After(deadline) {
			break
		}
	}
	if err != nil {
		_ = unix.Close(fd)
		if errors.Is(err, unix.EBUSY) {
			return rewrite.Device{}, fmt.Errorf("%w %s: stop it first", ErrDeviceInUse, deviceName)
		}
		return rewrite.Device{}, fmt.Errorf("create the device %s (%s): %w", deviceName, privilegeHint, err)
	}
	// Any user could attach to a persistent device without an owner.
	if unix.IoctlSetInt(fd, unix.TUNSETOWNER, os.Geteuid()) == nil {
		setPersistence(uintptr(fd), 1)
	}
	for _, family := range []string{"ipv4", "ipv6"} {
		// After a crash, applications then get an error instead of a timeout.
		_ = os.WriteFile("/proc/sys/net/"+family+"/conf/"+deviceName+"/ignore_routes_with_linkdown", []byte("1"), 0)
	}
	// With offloads, one read and one write move up to 64 KiB. Without them the device is only slower.
	_ = unix.IoctlSetInt(fd, unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_TSO4|unix.TUN_F_TSO6)
	return rewrite.Device{File: os.NewFile(uintptr(fd), devicePath), Framing: rewrite.FramingVirtio}, nil
}

// setPersistence takes 1 to keep the device after its last descriptor, or 0. It fails only if the device has been deleted.
func setPersistence(fd uintptr, value int) { _ = unix.IoctlSetInt(int(fd), unix.TUNSETPERSIST, value) }

// configureDevice restores the settings, addresses and default routes that are missing. It omits IPv6 where that is disabled.
// Applications would take a repeated assignment for a change of network.
func configureDevice() error {
	link, err := netlink.LinkByName(deviceName)
	if err != nil {
		return fmt.Errorf("find the device %s, which only a restart creates: %w", deviceName, err)
	}
	if settings := link.Attrs(); settings.MTU != deviceMTU || settings.TxQLen != deviceQueueLength || settings.Flags&net.FlagUp == 0 {
		err = errors.Join(netlink.LinkSetMTU(link, deviceMTU), netlink.LinkSetTxQLen(link, deviceQueueLength), netlink.LinkSetUp(link))
	}
	if err = errors.Join(err, assignPrefix(link, tun.IPv4Prefix)); err != nil {
		return fmt.Errorf("configure the device %s: %w", deviceName, err)
	}
	_ = assignPrefix(link, tun.IPv6Prefix)
	return nil
}

// assignPrefix gives link the address of prefix and its family's default route, unless it has them.
func assignPrefix(link netlink.Link, prefix netip.Prefix) (err error) {
	address := netlink.Addr{IPNet: convertPrefix(prefix), Flags: unix.IFA_F_NODAD}
	family := nl.GetIPFamily(address.IP)
	if addresses, _ := netlink.AddrList(link, family); !slices.ContainsFunc(addresses, address.Equal) {
		err = netlink.AddrReplace(link, &address)
	}
	route := &netlink.Route{Table: routingTable, LinkIndex: link.Attrs().Index, Dst: getDefaultPrefix(prefix.Addr()), Priority: deviceMetric}
	if routes, _ := netlink.RouteListFiltered(family, route, netlink.RT_FILTER_TABLE|netlink.RT_FILTER_OIF); len(routes) == 0 {
		err = errors.Join(err, netlink.RouteReplace(route))
	}
	return err
}
