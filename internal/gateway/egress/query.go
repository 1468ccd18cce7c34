package egress

import (
	"context"
	"encoding/hex"
	"net/netip"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

// maxUserQueryCount bounds one user's pending queries for records other than addresses, each of which holds up to three sockets.
const maxUserQueryCount = 128

// privateDomains hold the records of the operator's own network.
var privateDomains = []string{"internal", "local", "localhost", "lan", "home.arpa"}

// startQuery answers a wire.NetworkDNS flow. Like a connection, it reveals no address that the policy denies.
func (d *Dialer) startQuery(user wire.UserID, target wire.Target, done doneFunc) {
	respond := func(response dnsmessage.Message) {
		encoded, _ := response.Pack() // The sender reports an empty response as a failure.
		socket, conn := netio.NewPipe(d.loop.Post)
		d.loop.Post(func(now machine.Time) {
			done(now, socket, wire.ReasonNone)
			go func() { _, _ = conn.Write(encoded); _ = conn.Close() }()
		})
	}
	name, recordType := wire.NormalizeHost(target.Host), dnsmessage.Type(target.Port)
	family := map[dnsmessage.Type]wire.Family{dnsmessage.TypeA: wire.FamilyIPv4, dnsmessage.TypeAAAA: wire.FamilyIPv6}[recordType]
	switch {
	case d.policy.isNameDenied(name), family == wire.FamilyAny && d.isPrivateName(name):
		respond(buildEmptyResponse(dnsmessage.RCodeNameError))
	case family != wire.FamilyAny:
		d.config.Names.Resolve(user, dns.Question{Name: name, Family: family}, func(answer dns.Answer) {
			answer.Addresses = slices.DeleteFunc(slices.Clone(answer.Addresses), func(address netip.Addr) bool {
				return wire.GetFamily(address) != family || !d.policy.isAddressAllowed(address)
			})
			respond(buildAddressResponse(name, answer))
		})
	case recordType >= 128 && recordType <= dnsmessage.TypeALL:
		// RFC 6895 reserves this range for zone transfers and other meta types.
		respond(buildEmptyResponse(dnsmessage.RCodeNotImplemented))
	case d.queryCounts[user] == maxUserQueryCount:
		respond(buildEmptyResponse(dnsmessage.RCodeServerFailure))
	default:
		d.queryCounts[user]++
		go func() {
			response := d.queryRecords(name, recordType)
			d.loop.Post(func(machine.Time) {
				if d.queryCounts[user]--; d.queryCounts[user] == 0 {
					delete(d.queryCounts, user)
				}
			})
			respond(response)
		}()
	}
}

func buildEmptyResponse(code dnsmessage.RCode) dnsmessage.Message {
	return dnsmessage.Message{Header: dnsmessage.Header{RCode: code}}
}

func buildAddressResponse(name string, answer dns.Answer) (response dnsmessage.Message) {
	owner, err := dnsmessage.NewName(name + ".")
	if err != nil || answer.Err != nil {
		return buildEmptyResponse(dnsmessage.RCodeServerFailure)
	} else if answer.IsNameError {
		return buildEmptyResponse(dnsmessage.RCodeNameError)
	}
	for _, address := range answer.Addresses {
		record := dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: owner, Class: dnsmessage.ClassINET, TTL: uint32(answer.TTL / time.Second)}}
		if record.Body = (&dnsmessage.AAAAResource{AAAA: address.As16()}); address.Unmap().Is4() {
			record.Body = &dnsmessage.AResource{A: address.As4()}
		}
		response.Answers = append(response.Answers, record)
	}
	return response
}

func (d *Dialer) queryRecords(name string, recordType dnsmessage.Type) dnsmessage.Message {
	ctx, cancel := context.WithTimeout(context.Background(), d.config.Timeout)
	defer cancel()
	response, err := d.query(ctx, name, recordType)
	if err != nil {
		return buildEmptyResponse(dnsmessage.RCodeServerFailure)
	}
	return dnsmessage.Message{Header: response.Header, Answers: response.Answers, Authorities: response.Authorities}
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
