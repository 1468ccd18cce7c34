package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"lirra.example/lirra/internal/testing/link"
)

// Roles is a set of the kinds of process that a machine runs.
type Roles uint8

// The roles.
const (
	RoleWorker Roles = 1 << iota
	RoleGateway
	RoleDirectory
)

const maxHostWeight = 64

var rolesByName = map[string]Roles{"worker": RoleWorker, "gateway": RoleGateway, "directory": RoleDirectory}

// Host is one machine of a run.
type Host struct {
	Name    string
	Address netip.Addr
	// Roles is empty for a worker that may also run gateways or directories.
	Roles Roles
	// Weight is a worker machine's relative share of the relays and users.
	Weight int
}

// LoadHosts reads a hosts file and resolves its names. Each line is
// "NAME [ROLE...] [weight=N]", and # starts a comment.
func LoadHosts(ctx context.Context, path string) ([]Host, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read hosts file: %w", err)
	}
	hosts, err := parseHosts(strings.TrimPrefix(string(text), "\ufeff"))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	namesByAddress := map[netip.Addr]string{}
	for index := range hosts {
		host := &hosts[index]
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", host.Name)
		if err != nil {
			return nil, fmt.Errorf("%s: host %q has no IPv4 address: %w", path, host.Name, err)
		}
		// Many systems also map their own name to a loopback address, which other machines cannot use.
		for _, address := range addresses {
			if !host.Address.IsValid() || host.Address.IsLoopback() {
				host.Address = address.Unmap()
			}
		}
		if previous, found := namesByAddress[host.Address]; found {
			return nil, fmt.Errorf("%s: hosts %q and %q have the same address %s", path, previous, host.Name, host.Address)
		}
		namesByAddress[host.Address] = host.Name
	}
	return hosts, nil
}

// checkHostIndex verifies that this machine has the address of hosts[hostIndex], and with needsIPv6 the IPv6 address that belongs to it.
func checkHostIndex(hosts []Host, hostIndex int, needsIPv6 bool) error {
	host := hosts[hostIndex]
	if err := checkLocalAddress(host.Address); err != nil {
		hint := "no line has one of this machine's addresses"
		if localIndex := slices.IndexFunc(hosts, func(other Host) bool { return checkLocalAddress(other.Address) == nil }); localIndex >= 0 {
			hint = fmt.Sprintf("this machine is %q, with index %d", hosts[localIndex].Name, localIndex)
		}
		return fmt.Errorf("--host-index %d selects %q in the hosts file, but %s: %w", hostIndex, host.Name, hint, err)
	}
	if address := link.GetIPv6Address(host.Address); needsIPv6 {
		if err := checkLocalAddress(address); err != nil {
			return fmt.Errorf("ipv6_share with --hosts needs the address %v on this machine, and a route to %v: %w", address, link.IPv6Prefix, err)
		}
	}
	return nil
}

func checkLocalAddress(address netip.Addr) error {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(address, 0)))
	if err != nil {
		return err
	}
	return socket.Close()
}

func parseHosts(text string) ([]Host, error) {
	var hosts []Host
	for lineIndex, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(strings.ReplaceAll(line, ",", " "))
		if len(fields) == 0 {
			continue
		}
		host := Host{Name: fields[0], Weight: 1}
		for _, field := range fields[1:] {
			if err := host.applyField(field); err != nil {
				return nil, fmt.Errorf("line %d: %w", lineIndex+1, err)
			}
		}
		hosts = append(hosts, host)
	}
	if len(hosts) == 0 {
		return nil, errors.New("no host is listed")
	}
	return hosts, nil
}

func (h *Host) applyField(field string) error {
	if value, isWeight := strings.CutPrefix(field, "weight="); isWeight {
		weight, err := strconv.Atoi(value)
		if err != nil || weight < 1 || weight > maxHostWeight {
			return fmt.Errorf("weight %q is not an integer from 1 to %d", value, maxHostWeight)
		}
		h.Weight = weight
		return nil
	}
	role, found := rolesByName[field]
	if !found {
		return fmt.Errorf("unknown field %q, expected worker, gateway, directory or weight=N", field)
	}
	h.Roles |= role
	return nil
}
