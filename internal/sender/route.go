package sender

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/net/idna"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Route sends the flows for a domain and its subdomains, an address or an address range to the gateways of a region.
type Route struct {
	Domain string `json:"domain"`
	Region string `json:"region"`
}

// DirectRegion is the Route.Region of the flows that bypass the network. A Sender does not carry them: package client does.
const DirectRegion = identity.ReservedRegion

const ipv4MappedPrefixLength = 96

// browserProfile converts names as the URL standard does, which permits underscores and hyphens anywhere.
var browserProfile = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// EncodeHost returns an internationalized name in its ASCII form, an IPv4 address in dotted decimal, and any other host unchanged.
func EncodeHost(host string) string {
	if address := parseNumericHost(host); address.IsValid() {
		return address.String()
	}
	if strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII }) {
		if encoded, err := browserProfile.ToASCII(host); err == nil && encoded != "" && len(encoded) <= wire.MaxHostLength {
			return encoded
		}
	}
	return host
}

// HasRoutes reports whether any domain has a route. It is safe for concurrent use.
func (s *Sender) HasRoutes() bool { return len(s.config.Routes) > 0 }

// normalizeHost returns the same string for all spellings of a name or address.
func normalizeHost(host string) (normalized string, isAddress bool) {
	host = strings.ToLower(strings.Trim(EncodeHost(host), "."))
	if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return ip.Unmap().String(), true
	}
	return host, false
}

// normalizeDestination returns the same string for all spellings of a domain, an address or an address range.
func normalizeDestination(text string) (string, error) {
	if prefix, err := netip.ParsePrefix(text); err == nil && prefix != prefix.Masked() {
		return "", fmt.Errorf("the range %s of a route has bits beyond its length: did you mean %s?", text, prefix.Masked())
	} else if err == nil && prefix.Addr().Is4In6() {
		return netip.PrefixFrom(prefix.Addr().Unmap(), prefix.Bits()-ipv4MappedPrefixLength).String(), nil
	} else if err == nil {
		return prefix.String(), nil
	}
	domain, isAddress := normalizeHost(strings.TrimPrefix(text, "*."))
	if isName := domain != "" && !strings.Contains(domain, "..") && strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == ""; !isAddress && (!isName || hasNumericTopLabel(domain)) {
		return "", fmt.Errorf("the domain %q of a route is neither a DNS name, an IP address nor a range such as 192.0.2.0/24", text)
	}
	return domain, nil
}

// hasNumericTopLabel is true for a mistyped address or range, such as 192.0.2.0-192.0.2.9, and for no DNS name.
func hasNumericTopLabel(domain string) bool {
	return strings.Trim(domain[strings.LastIndexByte(domain, '.')+1:], "0123456789") == ""
}

// NormalizeRoute returns route in the form that a RouteTable compares, or an error if it can match no host.
func NormalizeRoute(route Route) (Route, error) {
	domain, err := normalizeDestination(strings.TrimSpace(route.Domain))
	region := strings.ToLower(strings.TrimSpace(route.Region))
	switch {
	case err != nil:
		return Route{}, err
	case region == "":
		return Route{}, errors.New("the region of a route is empty")
	case strings.Contains(region, "=") && strings.ContainsAny(region, " \t\r\n;"):
		return Route{}, fmt.Errorf("the region %q of a route contains another route: separate routes with commas", route.Region)
	default:
		return Route{domain, region}, nil
	}
}

// ParseRoute parses "DOMAIN=REGION".
func ParseRoute(text string) (Route, error) {
	domain, region, _ := strings.Cut(text, "=")
	route, err := NormalizeRoute(Route{domain, region})
	if err != nil {
		return route, fmt.Errorf("%w; expected DOMAIN=REGION, such as example.com=eu or 192.0.2.0/24=direct", err)
	}
	return route, nil
}

// NormalizeRoutes applies NormalizeRoute to routes, and rejects two regions for one domain.
func NormalizeRoutes(routes []Route) (normalized []Route, err error) {
	regions := map[string]string{}
	for _, route := range routes {
		if route, err = NormalizeRoute(route); err != nil {
			return nil, err
		}
		if other := regions[route.Domain]; other != "" && other != route.Region {
			return nil, fmt.Errorf("the domain %s has routes to both %s and %s", route.Domain, other, route.Region)
		}
		regions[route.Domain], normalized = route.Region, append(normalized, route)
	}
	return normalized, nil
}

// RouteTable finds the route of a host in a time that does not depend on the number of routes.
type RouteTable struct {
	// regions is keyed by the normalized Route.Domain.
	regions map[string]string
	// prefixLengths holds the lengths of the ranges, in descending order.
	prefixLengths []int
}

// NewRouteTable takes normalized routes.
func NewRouteTable(routes []Route) (table RouteTable) {
	table.regions = make(map[string]string, len(routes))
	for _, route := range routes {
		table.regions[route.Domain] = route.Region
		if prefix, err := netip.ParsePrefix(route.Domain); err == nil && !slices.Contains(table.prefixLengths, prefix.Bits()) {
			table.prefixLengths = append(table.prefixLengths, prefix.Bits())
		}
	}
	slices.SortFunc(table.prefixLengths, func(a, b int) int { return b - a })
	return table
}

// FindRegion returns the region of the longest route that matches host, or "".
func (t RouteTable) FindRegion(host string) string {
	return cmp.Or(t.findDomain(host), t.findRange(host))
}

// findDomain ignores the ranges.
func (t RouteTable) findDomain(host string) (region string) {
	if len(t.regions) == 0 || strings.Contains(host, "/") {
		return ""
	}
	host, isAddress := normalizeHost(host)
	for region = t.regions[host]; region == "" && !isAddress && host != ""; region = t.regions[host] {
		_, host, _ = strings.Cut(host, ".")
	}
	return region
}

func (t RouteTable) findRange(host string) (region string) {
	if len(t.prefixLengths) == 0 {
		return ""
	}
	host, _ = normalizeHost(host)
	address, err := netip.ParseAddr(host)
	for index := 0; err == nil && region == "" && index < len(t.prefixLengths); index++ {
		if prefix, err := address.Prefix(t.prefixLengths[index]); err == nil {
			region = t.regions[prefix.String()]
		}
	}
	return region
}

// routedAddresses holds the regions of the addresses to which routed names have resolved.
type routedAddresses struct {
	mutex   sync.Mutex
	regions *lru.Cache[string, addressRoute]
}

type addressRoute struct {
	region    string
	expiresAt machine.Time
}

// FindRegion returns the region for the flows to host, or "" for the default one. It is safe for concurrent use.
func (s *Sender) FindRegion(host string) string {
	s.routedAddresses.mutex.Lock()
	defer s.routedAddresses.mutex.Unlock()
	region := s.routes.findDomain(host)
	if region == "" && s.routedAddresses.regions != nil {
		route, _ := s.routedAddresses.regions.Get(host)
		region = route.region
	}
	return cmp.Or(region, s.routes.findRange(host))
}

// RecordAddress extends the route of name, if it has one, to address. Applications keep addresses beyond their ttl,
// so the route ends only when a name without one gets the address after that. It is safe for concurrent use.
func (s *Sender) RecordAddress(now machine.Time, name string, address netip.Addr, ttl time.Duration) {
	// Programs that cannot see the TTL commonly cache an answer for minTTL.
	const maxAddressCount, minTTL = 1 << 16, time.Minute
	s.routedAddresses.mutex.Lock()
	defer s.routedAddresses.mutex.Unlock()
	if s.routedAddresses.regions == nil {
		s.routedAddresses.regions = lru.New[string, addressRoute](maxAddressCount)
	}
	previous, found := s.routedAddresses.regions.Get(address.String())
	if region := s.routes.findDomain(name); region != "" && region != DirectRegion {
		s.routedAddresses.regions.Put(address.String(), addressRoute{region, max(previous.expiresAt, now.Add(max(ttl, minTTL)))})
	} else if found && now >= previous.expiresAt {
		s.routedAddresses.regions.Put(address.String(), addressRoute{})
	}
}
