package egress

import (
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/wire"
)

// resolution is the result of resolving a host for one family. Without addresses it has a reason.
type resolution struct {
	family    wire.Family
	addresses []netip.Addr
	reason    wire.Reason
}

// families is in order of preference. With IPv4 first, no flow waits for an unanswered AAAA query.
var families = [...]wire.Family{wire.FamilyIPv4, wire.FamilyIPv6}

// resolveHost calls done once for each of families, at once or on another goroutine. It is safe for concurrent use.
func (d *Dialer) resolveHost(user wire.UserID, target wire.Target, done func(resolution)) {
	name := wire.NormalizeHost(target.Host)
	literal, _ := netip.ParseAddr(target.Host)
	for _, family := range families {
		_, hasSource := d.config.Sources.selectSource(user, family)
		switch {
		case !hasSource || !target.Family.Includes(family) || literal.IsValid() && wire.GetFamily(literal) != family:
			done(resolution{family: family, reason: wire.ReasonNetworkUnreachable})
		case literal.IsValid():
			done(resolution{family: family, addresses: []netip.Addr{literal}})
		case d.policy.isNameDenied(name):
			done(resolution{family: family, reason: wire.ReasonEgressDenied})
		default:
			d.config.Names.Resolve(user, dns.Question{Name: name, Family: family}, func(answer dns.Answer) {
				if len(answer.Addresses) == 0 {
					done(resolution{family: family, reason: classifyResolverError(answer.Err)})
				} else {
					done(resolution{family: family, addresses: answer.Addresses})
				}
			})
		}
	}
}

// removeDenied returns the addresses whose port the policy allows. An AAAA record may hold an IPv4 address, which it omits.
func (d *Dialer) removeDenied(result resolution, port uint16) []netip.Addr {
	return slices.DeleteFunc(slices.Clone(result.addresses), func(address netip.Addr) bool {
		return wire.GetFamily(address) != result.family || !d.policy.isAllowed(netip.AddrPortFrom(address, port))
	})
}
