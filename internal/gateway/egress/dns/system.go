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

	"golang.org/x/net/dns/dnsmessage"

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

// QuerySystem asks the name servers of /etc/resolv.conf for the records of name, which it treats as absolute.
func QuerySystem(ctx context.Context, name string, recordType dnsmessage.Type) (*dnsmessage.Message, error) {
	absoluteName, err := dnsmessage.NewName(name + ".")
	if err != nil {
		return nil, err
	}
	configuration, err := os.ReadFile("/etc/resolv.conf")
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	question := dnsmessage.Question{Name: absoluteName, Type: recordType, Class: dnsmessage.ClassINET}
	return client{new(net.Dialer).DialContext}.query(ctx, parseNameServers(string(configuration)), question)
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
	addresses, err := hostsFile.LookupNetIP(ctx, "ip", question.Name)
	if err != nil && runtime.GOOS == "windows" {
		addresses, err = net.DefaultResolver.LookupNetIP(ctx, "ip", question.Name+".")
	} else if err != nil {
		return queryAddresses(ctx, question)
	}
	addresses = slices.DeleteFunc(addresses, func(address netip.Addr) bool { return wire.GetFamily(address) != question.Family })
	return Answer{Addresses: addresses, TTL: assumedTTL, Err: err}
}

func queryAddresses(ctx context.Context, question Question) Answer {
	recordType := dnsmessage.TypeA
	if question.Family == wire.FamilyIPv6 {
		recordType = dnsmessage.TypeAAAA
	}
	response, err := QuerySystem(ctx, question.Name, recordType)
	if err != nil {
		return Answer{Err: err}
	}
	return extractAnswer(response)
}
