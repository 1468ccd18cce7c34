package identity

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// Rule is a kind and a subject, such as "domain example.com". It is in force while one of its records is not canceled.
type Rule string

const (
	ruleBannedRelay  = "relay"
	ruleBannedPrefix = "relay-prefix"
	ruleDeniedDomain = "domain"
	ruleDeniedPrefix = "prefix"
	ruleDeniedPort   = "port"

	// These rules keep what a change of the manifest has removed. Senders need none of them.
	ruleRemovedIssuer = "root/removed-issuer"
	ruleFormerGateway = "root/former-gateway"
	rulePreviousPort  = "root/previous-port"
)

func newRule(kind string, subject any) Rule { return Rule(fmt.Sprint(kind, " ", subject)) }

func newIssuerRule(key ed25519.PublicKey) Rule {
	return newRule(ruleRemovedIssuer, hex.EncodeToString(key))
}

func newGatewayRule(id wire.GatewayID, key ed25519.PublicKey) Rule {
	return newRule(ruleFormerGateway, fmt.Sprintf("%d %x", uint64(id), []byte(key)))
}

func newPreviousPortRule(directoryName string, port uint16) Rule {
	return newRule(rulePreviousPort, fmt.Sprint(port, " ", directoryName))
}

func (r Rule) needsRootKey() bool { return strings.HasPrefix(string(r), "root/") }

func appendRules[T any](rules []Rule, kind string, subjects []T) []Rule {
	for _, subject := range subjects {
		rules = append(rules, newRule(kind, subject))
	}
	return rules
}

// ListRules returns one rule for each entry.
func (r *Restrictions) ListRules() (rules []Rule) {
	for _, id := range r.BannedRelays {
		rules = append(rules, newRule(ruleBannedRelay, fmt.Sprintf("%016x", uint64(id))))
	}
	rules = appendRules(appendRules(rules, ruleBannedPrefix, r.BannedPrefixes), ruleDeniedDomain, r.DeniedDomains)
	return appendRules(appendRules(rules, ruleDeniedPrefix, r.DeniedPrefixes), ruleDeniedPort, r.DeniedPorts)
}

// CancelRule makes the change end every record of rule that policy knows. It reports whether the rule is in force.
func (c *Change) CancelRule(policy *Policy, rule Rule) bool {
	if policy.ruleRecords[rule] == nil {
		return false
	} else if c.Cancellations == nil {
		c.Cancellations = map[Rule][][]byte{}
	}
	c.Cancellations[rule] = policy.ruleRecords[rule]
	return true
}

// listRemovalRules returns the rules that would record the removal of each issuer, gateway and directory port of m.
func (m *Manifest) listRemovalRules() map[Rule]bool {
	rules := map[Rule]bool{}
	for _, issuer := range m.Issuers {
		rules[newIssuerRule(issuer.Key)] = true
	}
	for _, gateway := range m.Gateways {
		rules[newGatewayRule(gateway.ID, gateway.SigningKey)] = true
	}
	for _, directory := range m.Directories {
		rules[newPreviousPortRule(directory.Name, directory.Addresses[0].Port())] = true
	}
	return rules
}

// addManifestRules adds the difference between parent and next to the change.
func (c *Change) addManifestRules(policy *Policy, parent, next *Manifest) {
	before, after := parent.listRemovalRules(), next.listRemovalRules()
	for rule := range before {
		if !after[rule] {
			c.Rules = append(c.Rules, rule)
		}
	}
	for rule := range after {
		if !before[rule] {
			c.CancelRule(policy, rule)
		}
	}
}

// applyRule ignores a rule that it cannot parse.
func (m *Manifest) applyRule(rule Rule) {
	kind, subject, _ := strings.Cut(string(rule), " ")
	numberText, rest, _ := strings.Cut(subject, " ")
	number, _ := strconv.ParseUint(numberText, 10, 63)
	prefix, _ := netip.ParsePrefix(subject)
	switch p := &m.Policy; {
	case kind == ruleBannedRelay:
		id, _ := strconv.ParseUint(subject, 16, 64)
		p.BannedRelays = append(p.BannedRelays, wire.RelayID(id))
	case kind == ruleBannedPrefix && prefix.IsValid():
		p.BannedPrefixes = append(p.BannedPrefixes, prefix)
	case kind == ruleDeniedPrefix && prefix.IsValid():
		p.DeniedPrefixes = append(p.DeniedPrefixes, prefix)
	case kind == ruleDeniedDomain:
		p.DeniedDomains = append(p.DeniedDomains, subject)
	case kind == ruleDeniedPort:
		p.DeniedPorts = append(p.DeniedPorts, uint16(number))
	case kind == ruleRemovedIssuer:
		key, _ := hex.DecodeString(subject)
		m.RemovedIssuers = append(m.RemovedIssuers, key)
		m.Issuers = slices.DeleteFunc(m.Issuers, func(issuer Issuer) bool { return issuer.Key.Equal(ed25519.PublicKey(key)) })
	case kind == ruleFormerGateway:
		key, _ := hex.DecodeString(rest)
		p.RemovedGateways[string(key)] = wire.GatewayID(number)
	case kind == rulePreviousPort:
		p.PreviousPorts[rest] = append(p.PreviousPorts[rest], uint16(number))
	}
}

// findRulesInForce returns the IDs of the records that keep each rule in force. No record cancels a rule of a later epoch.
func (s *RecordSet) findRulesInForce() map[Rule][][]byte {
	type ruleCopy struct {
		rule Rule
		id   string
	}
	cancelEpochs, ruleRecords := map[ruleCopy]Epoch{}, map[Rule][][]byte{}
	var snapshots []*record
	for _, r := range s.records {
		if r.snapshot != nil {
			snapshots = append(snapshots, r)
		}
		for rule, ids := range r.Cancellations {
			for _, id := range ids {
				cancelEpochs[ruleCopy{rule, string(id)}] = max(cancelEpochs[ruleCopy{rule, string(id)}], r.epoch)
			}
		}
	}
	for _, r := range s.records {
		if r.snapshot != nil && slices.ContainsFunc(snapshots, func(other *record) bool { return other.succeeds(r) }) {
			continue
		}
		for _, rule := range r.Rules {
			if epoch, isCanceled := cancelEpochs[ruleCopy{rule, string(r.id[:])}]; !isCanceled || epoch < r.epoch {
				ruleRecords[rule] = append(ruleRecords[rule], r.id[:])
			}
		}
	}
	return ruleRecords
}

// buildManifest is the function from a set to what a node enforces. It reads no clock.
func (s *RecordSet) buildManifest() *Manifest {
	m := *s.base
	m.Issuers, m.RemovedIssuers, m.Policy = slices.Clone(m.Issuers), nil, Policy{
		Revocations: mergeRevocations(s.prefixRevocations, s.records[s.prefixCount:]), ruleRecords: s.findRulesInForce(),
		RemovedGateways: map[string]wire.GatewayID{}, PreviousPorts: map[string][]uint16{},
	}
	p, unrecorded := &m.Policy, slices.Clone(s.base.getHeads())
	for _, r := range s.records {
		if p.Serial = max(p.Serial, uint64(r.serial)); r.Manifest != 0 {
			unrecorded = slices.DeleteFunc(unrecorded, func(head *Manifest) bool {
				return head.hash == r.Manifest || head.PolicyKey == nil || head.GetEpoch() < s.firstEpoch
			})
		}
		if r.RetiresRootKeys {
			p.retirements = append(p.retirements, r)
		}
	}
	for _, rule := range slices.Sorted(maps.Keys(p.ruleRecords)) {
		m.applyRule(rule)
	}
	p.hasManifestRecord = len(unrecorded) == 0
	p.Normalize()
	return &m
}
