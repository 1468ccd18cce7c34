package system

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"time"

	"lirra.example/lirra/internal/sender/tun"
)

const resolvedPath = "/run/systemd/resolve/resolv.conf"

// resolvedAddress is that of systemd-resolved, which configureResolved covers.
var resolvedAddress = netip.MustParseAddr("127.0.0.53")

// resolverPaths list the machine's DNS servers, and those behind the usual local caches.
var resolverPaths = []string{"/etc/resolv.conf", resolvedPath, "/run/NetworkManager/no-stub-resolv.conf", "/run/dnsmasq/resolv.conf"}

// nameServerPattern matches a line that the C library takes for a server.
var nameServerPattern = regexp.MustCompile(`(?m)^[ \t]*nameserver[ \t]+([[:xdigit:].:]+(?:%\S+)?)`)

func listZonedResolvers() (servers []netip.Addr) {
	for _, path := range resolverPaths {
		content, _ := os.ReadFile(path)
		for _, match := range nameServerPattern.FindAllSubmatch(content, -1) {
			if ip, err := netip.ParseAddr(string(match[1])); err == nil {
				servers = append(servers, ip.Unmap())
			}
		}
	}
	return servers
}

// listSystemResolvers returns the servers without their zones.
func listSystemResolvers() []netip.Addr {
	servers := listZonedResolvers()
	for index, ip := range servers {
		servers[index] = ip.WithZone("")
	}
	return servers
}

// ListDirectResolvers implements client.Config.ListResolvers. It replaces a local cache, whose own
// query would enter the tunnel, and the device's own server with the servers behind them.
func ListDirectResolvers(address string) (servers []string) {
	ownAddresses, _ := net.InterfaceAddrs() // Without them, only a cache on a loopback address is recognized.
	isLocal := func(ip netip.Addr) bool {
		isOwn := slices.ContainsFunc(ownAddresses, func(own net.Addr) bool { return own.(*net.IPNet).IP.Equal(ip.AsSlice()) })
		return isOwn || ip.IsLoopback() || tun.IPv4Prefix.Contains(ip) || tun.IPv6Prefix.Contains(ip)
	}
	configured, err := netip.ParseAddrPort(address)
	if err != nil || !isLocal(configured.Addr()) {
		return []string{address}
	}
	for _, ip := range slices.DeleteFunc(listZonedResolvers(), isLocal) {
		servers = append(servers, netip.AddrPortFrom(ip, configured.Port()).String())
	}
	return servers
}

func isSystemResolver(ip netip.Addr) bool { return slices.Contains(listSystemResolvers(), ip) }

// listBoundServers returns the DNS servers that the machine may query through a socket that is bound to an interface.
// A link-local server needs such a socket, and a local cache, such as dnsmasq, can use one for any server.
func listBoundServers() []netip.Prefix {
	servers := listSystemResolvers()
	if slices.ContainsFunc(servers, func(ip netip.Addr) bool { return ip.IsLoopback() && ip != resolvedAddress }) {
		prefixes := slices.Clone(privatePrefixes)
		for _, ip := range servers {
			prefixes = append(prefixes, netip.PrefixFrom(ip, ip.BitLen()))
		}
		return prefixes
	}
	if slices.ContainsFunc(servers, linkLocalPrefix.Contains) {
		return []netip.Prefix{linkLocalPrefix}
	}
	return nil
}

// configureResolved makes the device the DNS route of systemd-resolved, whose queries are bound to the
// other interfaces and therefore rejected. The setting vanishes with the device. No file is changed.
func configureResolved(logger *slog.Logger) {
	// From another network namespace, the setting would apply to the host's interface with the same index.
	ownNamespace, _ := os.Readlink("/proc/self/ns/net")
	hostNamespace, namespaceError := os.Readlink("/proc/1/ns/net")
	if _, err := os.Stat(resolvedPath); err != nil || namespaceError == nil && ownNamespace != hostNamespace {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	for _, setting := range [][2]string{{"dns", tun.IPv4Prefix.Addr().Next().String()}, {"domain", "~."}} {
		if output, err := exec.CommandContext(ctx, "resolvectl", setting[0], deviceName, setting[1]).CombinedOutput(); err != nil {
			logger.Warn("cannot configure systemd-resolved, so its queries fail", "error", err, "output", string(output))
		}
	}
}
