package egress

import (
	"encoding/hex"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/dnsrecord"
)

// privateDomains hold the records of the operator's own network.
var privateDomains = []string{"internal", "local", "localhost", "lan", "home.arpa"}

// startQuery answers a wire.NetworkDNS flow with the name server's records, except those that the policy denies.
func (d *Dialer) startQuery(user wire.UserID, target wire.Target, done doneFunc) {
	go func() {
		response := d.answerQuery(user, target)
		response.Compress = true
		encoded, _ := response.Pack() // The sender reports an empty response as a failure.
		socket := d.newMessageSocket(user)
		isQueued := socket.deliverMessage(slices.Clone(encoded), machine.Never)
		socket.endInput(io.EOF)
		d.loop.Post(func(now machine.Time) {
			if isQueued {
				done(now, socket, wire.ReasonNone)
			} else {
				done(now, nil, wire.ReasonUserLimit)
			}
		})
	}()
}

func (d *Dialer) waitForAnswer(user wire.UserID, question dns.Question) dns.Answer {
	answers := make(chan dns.Answer, 1)
	d.config.Names.Resolve(user, question, func(answer dns.Answer) { answers <- answer })
	return <-answers
}

func (d *Dialer) answerQuery(user wire.UserID, target wire.Target) *dnswire.Msg {
	const firstMetaType = 128
	name, isValid := dns.NormalizeName(target.Host)
	question := dns.NewQuestion(name, target.Port)
	switch {
	case !isValid, d.policy.isNameDenied(name), question.Family == wire.FamilyAny && d.isPrivateName(name):
		return buildEmptyResponse(dnswire.RcodeNameError)
	case target.Port >= firstMetaType && target.Port <= dnswire.TypeANY:
		// RFC 6895 reserves this range for zone transfers and other meta types.
		return buildEmptyResponse(dnswire.RcodeNotImplemented)
	}
	answer, response := d.waitForAnswer(user, question), new(dnswire.Msg)
	if answer.Err != nil || answer.Records != nil && dnsrecord.UnpackMessage(response, answer.Records) != nil {
		return buildEmptyResponse(dnswire.RcodeServerFailure)
	}
	isHidden := d.isPrivateName(name) || slices.ContainsFunc(response.Answer, d.hasHiddenName)
	if isHidden || answer.Records == nil {
		response = buildAddressResponse(name, target.Port, answer)
	} else {
		for _, record := range slices.Concat(response.Answer, response.Ns) {
			record.Header().Ttl -= min(record.Header().Ttl, uint32(answer.Age/time.Second))
		}
	}
	response.Answer, response.Ns = d.filterRecords(user, response.Answer), d.filterRecords(user, slices.DeleteFunc(response.Ns, d.hasHiddenName))
	// A hidden name exists for a user only if a flow can reach it.
	if answer.IsNameError || isHidden && len(response.Answer) == 0 && !d.hasReachableAddress(user, name) {
		response.Rcode = dnswire.RcodeNameError
	}
	return response
}

func buildEmptyResponse(code int) *dnswire.Msg {
	return &dnswire.Msg{MsgHdr: dnswire.MsgHdr{Rcode: code}}
}

// buildAddressResponse makes name the owner of each address of answer.
func buildAddressResponse(name string, recordType uint16, answer dns.Answer) *dnswire.Msg {
	response, header := new(dnswire.Msg), dnswire.RR_Header{Name: name + ".", Rrtype: recordType, Class: dnswire.ClassINET, Ttl: uint32(answer.TTL / time.Second)}
	for _, address := range answer.Addresses {
		if recordType == dnswire.TypeA {
			response.Answer = append(response.Answer, &dnswire.A{Hdr: header, A: address.AsSlice()})
		} else {
			response.Answer = append(response.Answer, &dnswire.AAAA{Hdr: header, AAAA: address.AsSlice()})
		}
	}
	return response
}

// isReachable reports whether the gateway would connect user to address.
func (d *Dialer) isReachable(user wire.UserID, address netip.Addr) bool {
	_, hasSource := d.config.Sources.selectSource(user, wire.GetFamily(address))
	return hasSource && d.policy.isAddressAllowed(address)
}

func (d *Dialer) hasReachableAddress(user wire.UserID, name string) bool {
	return slices.ContainsFunc(families[:], func(family wire.Family) bool {
		addresses := d.waitForAnswer(user, dns.Question{Name: name, Family: family}).Addresses
		return slices.ContainsFunc(addresses, func(address netip.Addr) bool { return d.isReachable(user, address) })
	})
}

// filterRecords removes the addresses and the address hints that user cannot reach.
func (d *Dialer) filterRecords(user wire.UserID, records []dnswire.RR) []dnswire.RR {
	return slices.DeleteFunc(records, func(record dnswire.RR) bool {
		switch record := record.(type) {
		case *dnswire.SVCB:
			d.filterHints(user, record)
		case *dnswire.HTTPS:
			d.filterHints(user, &record.SVCB)
		case *dnswire.RFC3597:
			// The hints of an invalid record cannot be checked.
			return record.Hdr.Rrtype == dnswire.TypeSVCB || record.Hdr.Rrtype == dnswire.TypeHTTPS
		}
		address := dns.GetAddress(record)
		return address.IsValid() && (address.Is4In6() || !d.isReachable(user, address))
	})
}

// filterHints also removes each list that becomes empty, which RFC 9460 does not allow.
func (d *Dialer) filterHints(user wire.UserID, record *dnswire.SVCB) {
	isDenied := func(hint net.IP) bool {
		address, _ := netip.AddrFromSlice(hint)
		return !d.isReachable(user, address)
	}
	isEmpty := map[dnswire.SVCBKey]bool{}
	// The list of mandatory keys is the first parameter.
	for _, parameter := range slices.Backward(record.Value) {
		switch list := parameter.(type) {
		case *dnswire.SVCBIPv4Hint:
			list.Hint = slices.DeleteFunc(list.Hint, isDenied)
			isEmpty[list.Key()] = len(list.Hint) == 0
		case *dnswire.SVCBIPv6Hint:
			list.Hint = slices.DeleteFunc(list.Hint, isDenied)
			isEmpty[list.Key()] = len(list.Hint) == 0
		case *dnswire.SVCBMandatory:
			list.Code = slices.DeleteFunc(list.Code, func(key dnswire.SVCBKey) bool { return isEmpty[key] })
			isEmpty[list.Key()] = len(list.Code) == 0
		}
	}
	record.Value = slices.DeleteFunc(record.Value, func(parameter dnswire.SVCBKeyValue) bool { return isEmpty[parameter.Key()] })
}

// hasHiddenName reports whether record belongs to a private or denied name, or is an alias of one.
func (d *Dialer) hasHiddenName(record dnswire.RR) bool {
	isHidden := func(name string) bool {
		return d.policy.isNameDenied(name) || d.isPrivateName(wire.NormalizeHost(name))
	}
	alias, isAlias := record.(*dnswire.CNAME)
	return isHidden(record.Header().Name) || isAlias && isHidden(alias.Target)
}

// isPrivateName reports whether name is in privateDomains, or is the reverse name of a denied address.
func (d *Dialer) isPrivateName(name string) bool {
	if address, isReverse := parseReverseName(name); isReverse {
		return !d.policy.isAddressAllowed(address)
	}
	return slices.ContainsFunc(privateDomains, func(domain string) bool { return wire.IsInDomain(name, domain) })
}

func parseReverseName(name string) (address netip.Addr, isReverse bool) {
	labels := strings.Split(name, ".")
	slices.Reverse(labels)
	if strings.HasSuffix(name, ".in-addr.arpa") {
		address, _ = netip.ParseAddr(strings.Join(labels[2:], "."))
	} else if strings.HasSuffix(name, ".ip6.arpa") {
		decoded, _ := hex.DecodeString(strings.Join(labels[2:], ""))
		address, _ = netip.AddrFromSlice(decoded)
	}
	return address, address.IsValid()
}
