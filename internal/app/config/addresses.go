package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
)

// ParseListenAddress parses "IP:PORT". "PORT" and "localhost:PORT" select
// 127.0.0.1, and ":PORT" selects all interfaces.
func ParseListenAddress(text string) (netip.AddrPort, error) {
	if strings.Trim(text, "0123456789") == "" {
		text = "localhost:" + text
	}
	host, portText, err := net.SplitHostPort(text)
	if err != nil {
		return netip.AddrPort{}, errors.New("expected IP:PORT, such as 127.0.0.1:1080 or [::1]:1080")
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("port %q is not an integer from 0 to 65535", portText)
	}
	switch strings.ToLower(host) {
	case "":
		host = "::"
	case "localhost":
		host = "127.0.0.1"
	}
	ip, err := ParseIP(host)
	return netip.AddrPortFrom(ip, uint16(port)), err
}

// ParseRemoteAddress parses an "IP:PORT" to which another host can send.
func ParseRemoteAddress(text string) (netip.AddrPort, error) {
	address, err := ParseListenAddress(text)
	if err == nil && (!strings.Contains(text, ":") || address.Port() == 0 || !address.Addr().IsGlobalUnicast() && !address.Addr().IsLoopback()) {
		err = errors.New("expected a unicast IP address and a non-zero port, such as 203.0.113.10:7400")
	}
	return address, err
}

// ParseIP parses an IPv4 or IPv6 address.
func ParseIP(text string) (netip.Addr, error) {
	ip, err := netip.ParseAddr(text)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("%q is not an IP address", text)
	}
	return ip.Unmap(), nil
}

// ParsePrefix parses a CIDR prefix or a single IP address.
func ParsePrefix(text string) (netip.Prefix, error) {
	if ip, err := ParseIP(text); err == nil {
		return netip.PrefixFrom(ip, ip.BitLen()), nil
	}
	prefix, err := netip.ParsePrefix(text)
	if err != nil {
		return netip.Prefix{}, fmt.Errorf("%q is neither an IP address nor a prefix such as 10.0.0.0/8", text)
	}
	// Addresses are compared in their IPv4 form.
	if prefix = prefix.Masked(); prefix.Addr().Is4In6() {
		return netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-96), nil
	}
	return prefix, nil
}

// ParseHostName parses a DNS name without a scheme, port or wildcard.
func ParseHostName(text string) (string, error) {
	if strings.ContainsAny(text, ":/* ") {
		return "", errors.New("expected a DNS name without a scheme, port or wildcard, such as gateway-1.example.org")
	}
	return text, nil
}
