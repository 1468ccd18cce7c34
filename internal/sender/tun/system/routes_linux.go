package system

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/sender/tun"
)

const (
	routingTable = 27753
	bypassMark   = 0x6c69
	// tunnelMark selects routingTable for any destination.
	tunnelMark = 0x6c6a
	// In routingTable, an unreachable route remains when the device's route vanishes.
	deviceMetric      = 1
	unreachableMetric = 2
)

// The priorities of the routing rules, in their order.
const (
	bypassPriority = routingTable + iota
	resolverPriority
	localPriority
	tunnelPriority
	// endPriority is a rule without an action, at which protected sockets continue.
	endPriority
)

var (
	// resolverPorts are those of DNS, and of DNS over TLS or QUIC. They use the tunnel even in a local network.
	resolverPorts   = []uint16{53, 853}
	linkLocalPrefix = netip.MustParsePrefix("fe80::/10")
	// dummyAddress, of RFC 7600, is in no local network.
	dummyAddress = netip.MustParseAddr("192.0.0.8")
	// privatePrefixes bypass the tunnel where the machine has a route to them other than the default one.
	privatePrefixes = []netip.Prefix{
		netip.MustParsePrefix("10.0.0.0/8"), netip.MustParsePrefix("172.16.0.0/12"), netip.MustParsePrefix("192.168.0.0/16"), tun.SharedAddressSpace,
		netip.MustParsePrefix("169.254.0.0/16"), netip.MustParsePrefix("fc00::/7"), linkLocalPrefix,
	}
	// groupPrefixes are the local multicast and broadcast addresses, for which the default route selects the interface.
	groupPrefixes = []netip.Prefix{
		netip.MustParsePrefix("224.0.0.0/24"), netip.MustParsePrefix("239.0.0.0/8"), netip.MustParsePrefix("255.255.255.255/32"), netip.MustParsePrefix("ff02::/16"),
	}
)

// listLocalPrefixes returns the destinations that bypass the tunnel, which include the subnets of all interfaces.
func listLocalPrefixes() []netip.Prefix {
	prefixes := slices.Concat(privatePrefixes, groupPrefixes)
	for _, prefix := range listOwnSubnets() {
		isCovered := slices.ContainsFunc(prefixes, func(other netip.Prefix) bool { return other.Bits() <= prefix.Bits() && other.Contains(prefix.Addr()) })
		// A DHCP server must not be able to declare a large part of the internet local.
		if !isCovered && prefix.Addr().IsGlobalUnicast() && prefix.Bits() >= prefix.Addr().BitLen()/2 {
			prefixes = append(prefixes, prefix.Masked())
		}
	}
	return prefixes
}

// listOwnSubnets returns the prefix of each address, and the on-link routes that contain it: an address from DHCPv6 is a /128.
// On an error it returns fewer.
func listOwnSubnets() (subnets []netip.Prefix) {
	addresses, _ := netlink.AddrList(nil, unix.AF_UNSPEC)
	routes, _ := netlink.RouteList(nil, unix.AF_INET6)
	addSubnet := func(subnet *net.IPNet) {
		if prefix, err := netip.ParsePrefix(subnet.String()); err == nil {
			subnets = append(subnets, prefix)
		}
	}
	for _, address := range addresses {
		for _, route := range routes {
			if route.LinkIndex == address.LinkIndex && route.Gw == nil && route.Dst != nil && route.Dst.Contains(address.IP) {
				addSubnet(route.Dst)
			}
		}
		addSubnet(address.IPNet)
	}
	return subnets
}

// isRoutedToDevice reports whether the TUN device gets the packets of an unprotected socket for ip.
func isRoutedToDevice(ip netip.Addr, isResolverPort bool) bool {
	options := new(netlink.RouteGetOptions)
	if isResolverPort {
		options.Mark = tunnelMark // The lookup takes no port, and the rule for this mark has the same effect.
	}
	link, err := netlink.LinkByName(deviceName)
	routes, _ := netlink.RouteGetWithOptions(ip.AsSlice(), options)
	return err == nil && len(routes) > 0 && routes[0].LinkIndex == link.Attrs().Index
}

func convertPrefix(prefix netip.Prefix) *net.IPNet {
	return &net.IPNet{IP: prefix.Addr().AsSlice(), Mask: net.CIDRMask(prefix.Bits(), prefix.Addr().BitLen())}
}

// getDefaultPrefix returns the prefix of all addresses in ip's family.
func getDefaultPrefix(ip netip.Addr) *net.IPNet {
	return convertPrefix(netip.PrefixFrom(ip, 0).Masked())
}

var familyAddresses = map[int]netip.Addr{unix.AF_INET: netip.IPv4Unspecified(), unix.AF_INET6: netip.IPv6Unspecified()}

func buildUnreachableRoute(family int) *netlink.Route {
	return &netlink.Route{Table: routingTable, Type: unix.RTN_UNREACHABLE, Dst: getDefaultPrefix(familyAddresses[family]), Priority: unreachableMetric}
}

func buildRules(family int, local []netip.Prefix) (rules []*netlink.Rule) {
	addRule := func(priority, table int) *netlink.Rule {
		rule := netlink.NewRule()
		rule.Family, rule.Priority, rule.Table = family, priority, table
		rules = append(rules, rule)
		return rule
	}
	addRule(endPriority, unix.RT_TABLE_UNSPEC).Type = unix.FR_ACT_NOP
	bypass := addRule(bypassPriority, unix.RT_TABLE_UNSPEC)
	bypass.Mark, bypass.Goto = bypassMark, endPriority
	addRule(resolverPriority, routingTable).Mark = tunnelMark
	for _, port := range resolverPorts {
		addRule(resolverPriority, routingTable).Dport = netlink.NewRulePortRange(port, port)
	}
	for _, prefix := range local {
		if prefix.Addr().Is4() == (family == unix.AF_INET) {
			rule := addRule(localPriority, unix.RT_TABLE_MAIN)
			if rule.Dst = convertPrefix(prefix); !slices.Contains(groupPrefixes, prefix) {
				rule.SuppressPrefixlen = 0
			}
		}
	}
	addRule(tunnelPriority, routingTable)
	return rules
}

// ignoreErrors returns nil if err is one of expected, or shows that the kernel lacks the address family.
func ignoreErrors(err error, expected ...error) error {
	if slices.ContainsFunc(append(expected, unix.EAFNOSUPPORT, unix.EOPNOTSUPP), func(other error) bool { return errors.Is(err, other) }) {
		return nil
	}
	return err
}

// installRoutes adds the rules that are missing. It changes no existing route.
func installRoutes(local []netip.Prefix) error {
	for family := range familyAddresses {
		if err := ignoreErrors(netlink.RouteAdd(buildUnreachableRoute(family)), unix.EEXIST); err != nil {
			return fmt.Errorf("add a route to table %d: %w", routingTable, err)
		}
		for _, rule := range buildRules(family, local) {
			if err := ignoreErrors(netlink.RuleAdd(rule), unix.EEXIST); err != nil {
				return fmt.Errorf("add routing rule %d: %w", rule.Priority, err)
			}
		}
	}
	return nil
}

func removeRoutes() error {
	var failures []error
	for family := range familyAddresses {
		rule := netlink.NewRule()
		for rule.Family, rule.Priority = family, bypassPriority; rule.Priority <= endPriority; {
			// Each call removes one rule of that priority.
			if err := netlink.RuleDel(rule); err != nil {
				failures = append(failures, ignoreErrors(err, unix.ENOENT))
				rule.Priority++
			}
		}
		failures = append(failures, ignoreErrors(netlink.RouteDel(buildUnreachableRoute(family)), unix.ESRCH))
	}
	return errors.Join(failures...)
}
