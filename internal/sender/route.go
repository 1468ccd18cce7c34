package sender

import (
	"errors"
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"
	"unicode"

	"golang.org/x/net/idna"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Route sends the flows for a domain and its subdomains to the gateways of a region.
type Route struct{ Domain, Region string }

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

// NormalizeRoute returns route in the form that FindRoute compares, or an error if it can match no host.
func NormalizeRoute(route Route) (Route, error) {
	domain, isAddress := normalizeHost(strings.TrimPrefix(strings.TrimSpace(route.Domain), "*."))
	isName := domain != "" && !strings.Contains(domain, "..") && strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == ""
	region := strings.ToLower(strings.TrimSpace(route.Region))
	switch {
	case !isAddress && !isName:
		return Route{}, fmt.Errorf("the domain %q of a route is neither a DNS name nor an IP address", route.Domain)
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
		return route, fmt.Errorf("%w; expected DOMAIN=REGION, such as example.com=eu", err)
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

// FindRoute returns the region of the longest of the normalized routes that matches host, or "".
func FindRoute(routes []Route, host string) (region string) {
	if len(routes) == 0 {
		return ""
	}
	host, _ = normalizeHost(host)
	var best Route
	for _, route := range routes {
		if len(route.Domain) > len(best.Domain) && wire.IsInDomain(host, route.Domain) {
			best = route
		}
	}
	return best.Region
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
	region := FindRoute(s.config.Routes, host)
	if region == "" && s.routedAddresses.regions != nil {
		route, _ := s.routedAddresses.regions.Get(host)
		region = route.region
	}
	return region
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
	if region := FindRoute(s.config.Routes, name); region != "" {
		s.routedAddresses.regions.Put(address.String(), addressRoute{region, max(previous.expiresAt, now.Add(max(ttl, minTTL)))})
	} else if found && now >= previous.expiresAt {
		s.routedAddresses.regions.Put(address.String(), addressRoute{})
	}
}
