package dns

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"strings"
	"time"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/wire"
)

const (
	serverPort = 53
	// assumedTTL applies to the sources that report none.
	assumedTTL = 5 * time.Second
)

// hostsFile resolves only the names in /etc/hosts.
var hostsFile = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}}

// NormalizeName returns the unique form of a name in the presentation format of RFC 1035, in which a backslash starts an escape sequence.
func NormalizeName(name string) (normalized string, isValid bool) {
	var encoded [wire.MaxHostLength]byte
	size, err := dnswire.PackDomainName(dnswire.Fqdn(name), encoded[:], 0, nil, false)
	if err == nil {
		name, _, err = dnswire.UnpackDomainName(encoded[:min(size, len(encoded))], 0)
	}
	return strings.TrimSuffix(strings.ToLower(name), "."), err == nil
}

// queryNameServers asks the name servers of /etc/resolv.conf.
func queryNameServers(ctx context.Context, question Question) Answer {
	name, isValid := NormalizeName(question.Name)
	if !isValid {
		return Answer{IsNameError: true}
	}
	configuration, err := os.ReadFile("/etc/resolv.conf")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Answer{Err: err}
	}
	servers := parseNameServers(string(configuration))
	response, err := client{new(net.Dialer).DialContext}.query(ctx, servers, dnswire.Question{Name: name + ".", Qtype: question.getRecordType()})
	if err != nil {
		return Answer{Err: err}
	}
	return extractAnswer(response)
}

// parseNameServers returns the servers of a resolv.conf file, or the default of that format.
func parseNameServers(configuration string) (servers []netip.AddrPort) {
	for line := range strings.Lines(configuration) {
		if fields := strings.Fields(line); len(fields) >= 2 && fields[0] == "nameserver" {
			if address, err := netip.ParseAddr(fields[1]); err == nil {
				servers = append(servers, netip.AddrPortFrom(address, serverPort))
			}
		}
	}
	if servers == nil {
		return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), serverPort)}
	}
	return servers
}

// LookUpSystem is the LookupFunc of the host's hosts file and name servers.
func LookUpSystem(ctx context.Context, question Question) Answer {
	// A net.Resolver would answer a name in the form of an address with that address.
	if _, err := netip.ParseAddr(question.Name); err == nil || question.Family == wire.FamilyAny {
		return queryNameServers(ctx, question)
	}
	addresses, err := hostsFile.LookupNetIP(ctx, "ip", question.Name)
	if err != nil && runtime.GOOS == "windows" {
		addresses, err = net.DefaultResolver.LookupNetIP(ctx, "ip", question.Name+".")
	} else if err != nil {
		return queryNameServers(ctx, question)
	}
	if failure, found := errors.AsType[*net.DNSError](err); found && failure.IsNotFound {
		return Answer{IsNameError: true}
	}
	addresses = slices.DeleteFunc(addresses, func(address netip.Addr) bool { return wire.GetFamily(address) != question.Family })
	return Answer{Addresses: addresses, TTL: assumedTTL, Err: err}
}
