package wire

import (
	"net/netip"
	"strings"
)

// NormalizeHost returns the form in which host names are compared and resolved: without trailing
// dots, and with ASCII letters in lower case. DNS folds the case of no other character (RFC 4343).
func NormalizeHost(host string) string {
	host = strings.TrimRight(host, ".")
	if !strings.ContainsAny(host, "ABCDEFGHIJKLMNOPQRSTUVWXYZ") {
		return host
	}
	folded := []byte(host)
	for index, character := range folded {
		if 'A' <= character && character <= 'Z' {
			folded[index] += 'a' - 'A'
		}
	}
	return string(folded)
}

// IsInDomain reports whether host is domain or one of its subdomains. An IP address matches only itself.
func IsInDomain(host, domain string) bool {
	host, domain = NormalizeHost(host), NormalizeHost(domain)
	if address, err := netip.ParseAddr(host); err == nil {
		other, _ := netip.ParseAddr(domain)
		return address.Unmap() == other.Unmap()
	}
	labels, hasSuffix := strings.CutSuffix(host, domain)
	return hasSuffix && (labels == "" || strings.HasSuffix(labels, "."))
}
