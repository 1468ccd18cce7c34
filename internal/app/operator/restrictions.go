package operator

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
)

const relayIDLength = 16

// domainPattern requires a letter at the start of the last label, so that a mistyped address or port is an error.
var domainPattern = regexp.MustCompile(`^([a-z0-9_-]{1,63}\.)*[a-z][a-z0-9-]{0,62}$`)

// ParseBan adds a relay ID, an IP address or a prefix to entries.
func ParseBan(entries *identity.Restrictions, text string) error {
	if id, err := strconv.ParseUint(text, 16, 64); err == nil && len(text) == relayIDLength {
		entries.BannedRelays = append(entries.BannedRelays, wire.RelayID(id))
	} else if prefix, err := config.ParsePrefix(text); err == nil {
		entries.BannedPrefixes = append(entries.BannedPrefixes, prefix)
	} else {
		return fmt.Errorf("%q is not a relay ID of %d hexadecimal digits, an IP address or a prefix", text, relayIDLength)
	}
	return nil
}

// ParseDenial adds a port, an IP address, a prefix or a domain to entries.
func ParseDenial(entries *identity.Restrictions, text string) error {
	if port, err := strconv.ParseUint(strings.TrimPrefix(text, ":"), 10, 16); err == nil {
		entries.DeniedPorts = append(entries.DeniedPorts, uint16(port))
	} else if prefix, err := config.ParsePrefix(text); err == nil {
		entries.DeniedPrefixes = append(entries.DeniedPrefixes, prefix)
	} else if domain := wire.NormalizeHost(sender.EncodeHost(strings.Trim(strings.TrimPrefix(text, "*."), "."))); domainPattern.MatchString(domain) {
		entries.DeniedDomains = append(entries.DeniedDomains, domain)
	} else {
		return fmt.Errorf("%q is not one domain, IP address, prefix or port, such as example.com, 192.0.2.0/24 or 6667", text)
	}
	return nil
}

// EditRestrictions adds entries to the policy, or removes them.
func (n *Network) EditRestrictions(entries identity.Restrictions, removes bool) error {
	var change identity.Change
	for _, rule := range entries.ListRules() {
		if !removes {
			change.Rules = append(change.Rules, rule)
		} else if !change.CancelRule(&n.manifest.Policy, rule) {
			return fmt.Errorf("the policy has no entry for the %s; `lirra network show` lists them", rule)
		}
	}
	return n.commitChange(n.signPolicyChange(change))
}
