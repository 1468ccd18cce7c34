package egress

import (
	"net/netip"
	"strings"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/wire"
)

// resolution is the result of resolving a host for one family. Without addresses it has a reason.
type resolution struct {
	family    wire.Family
	addresses []netip.Addr
	reason    wire.Reason
	// isNameError means that no other family has an address either.
	isNameError bool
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
			d.config.Names.Resolve(user, dns.Question{Name: strings.ReplaceAll(name, `\`, `\\`), Family: family}, func(answer dns.Answer) {
				if len(answer.Addresses) == 0 {
					done(resolution{family: family, reason: classifyResolverError(answer.Err), isNameError: answer.IsNameError})
				} else {
					done(resolution{family: family, addresses: answer.Addresses})
				}
			})
		}
	}
}

// selectAddresses returns the first maxAttemptCount allowed addresses. An AAAA record may hold an IPv4 address, which it omits.
func (r resolution) selectAddresses(isAllowed func(netip.Addr) bool) (selected []netip.Addr) {
	for _, address := range r.addresses {
		if len(selected) < maxAttemptCount && wire.GetFamily(address) == r.family && isAllowed(address) {
			selected = append(selected, address)
		}
	}
	return selected
}
