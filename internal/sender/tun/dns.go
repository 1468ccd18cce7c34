package tun

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/dnsrecord"
)

const (
	// DNSPort is the port at which queries are intercepted.
	DNSPort = 53
	// maxPendingQueryCount bounds the queries that wait for a lookup.
	maxPendingQueryCount = 1024
	// syntheticTTLSeconds is short, because a restart forgets the synthetic addresses.
	syntheticTTLSeconds = 1
)

// SharedAddressSpace is the prefix of RFC 6598, which is private to a provider or an overlay network.
var SharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// resolver has the gateways answer the queries to the machine's own DNS servers, which gateways cannot reach
// or use. It also takes all queries for routed names, and remembers the regions of their addresses.
type resolver struct {
	lifetime   context.Context
	config     Config
	querySlots *semaphore.Weighted
	// lookups gives equal questions one flow, for which it takes one of lookupSlots.
	lookups     singleflight.Group
	lookupSlots lookupSlots
}

func newResolver(lifetime context.Context, config Config) *resolver {
	return &resolver{lifetime: lifetime, config: config, querySlots: semaphore.NewWeighted(maxPendingQueryCount), lookupSlots: newLookupSlots()}
}

func (r *resolver) isIntercepted(server netip.AddrPort) bool {
	ip := server.Addr()
	return server.Port() == DNSPort &&
		(ip.IsPrivate() || !ip.IsGlobalUnicast() || SharedAddressSpace.Contains(ip) || r.config.IsSystemResolver != nil && r.config.IsSystemResolver(ip))
}

func (r *resolver) isRouted(query *dns.Msg) bool {
	return r.config.Opener.FindRegion(query.Question[0].Name) != ""
}

func parseQuery(encoded []byte) (query *dns.Msg, isValid bool) {
	query = new(dns.Msg)
	err := query.Unpack(encoded)
	return query, err == nil && !query.Response && len(query.Question) == 1
}

// interceptDatagram reports whether it has taken p.
func (r *resolver) interceptDatagram(p packet.Packet) bool {
	if p.Destination.Port() != DNSPort {
		return false
	}
	query, isValid := parseQuery(p.GetPayload())
	if !isValid || !r.isIntercepted(p.Destination) && !r.isRouted(query) {
		return false
	}
	r.answerDatagram(query, func(response []byte) { writeDatagram(r.config.Device, p.Destination, p.Source, response) })
	return true
}

// answerDatagram calls send on another goroutine, unless too many queries are pending.
func (r *resolver) answerDatagram(query *dns.Msg, send func(response []byte)) {
	maxSize := dns.MinMsgSize
	if options := query.IsEdns0(); options != nil {
		maxSize = max(maxSize, int(options.UDPSize()))
	}
	if r.querySlots.TryAcquire(1) {
		go func() {
			defer r.querySlots.Release(1)
			send(r.answerQuery(query, maxSize))
		}()
	}
}

// answerQuery returns an encoded response of at most maxSize bytes.
func (r *resolver) answerQuery(query *dns.Msg, maxSize int) []byte {
	response := new(dns.Msg).SetRcode(query, dns.RcodeNotImplemented)
	response.RecursionAvailable, response.Compress = true, true
	if question := query.Question[0]; query.Opcode == dns.OpcodeQuery && question.Qclass == dns.ClassINET {
		answer := r.resolveQuestion(question)
		response.Rcode, response.Answer, response.Ns = answer.Rcode, answer.Answer, answer.Ns
	}
	if options := query.IsEdns0(); options != nil {
		// Without this record a resolver stops using EDNS, and repeats large queries over TCP.
		response.SetEdns0(max(options.UDPSize(), dns.MinMsgSize), false)
	}
	encoded, err := response.Pack()
	if err != nil {
		response.Rcode = dns.RcodeServerFailure
	}
	if response.Truncated = len(encoded) > maxSize; response.Truncated || err != nil {
		response.Answer, response.Ns = nil, nil
		encoded, _ = response.Pack() // The question was decoded, so it can be encoded.
	}
	return encoded
}

// resolveQuestion answers for a name with a direct route itself, with no address but its synthetic one.
func (r *resolver) resolveQuestion(question dns.Question) (response dns.Msg) {
	if r.config.Opener.FindRegion(question.Name) != sender.DirectRegion {
		return r.queryGateway(question)
	}
	switch question.Qtype {
	case dns.TypeA:
		header := dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET, Ttl: syntheticTTLSeconds}
		response.Answer = []dns.RR{&dns.A{Hdr: header, A: r.config.Opener.AssignDirectAddress(question.Name).AsSlice()}}
	case dns.TypeAAAA, dns.TypeHTTPS, dns.TypeSVCB, dns.TypeCNAME, dns.TypeANY:
	default:
		response = r.queryGateway(question)
	}
	return response
}

// escapePattern matches an escape of a name's presentation format.
var escapePattern = regexp.MustCompile(`\\(\d{3}|.)`)

// unescapeName keeps only the escapes of a dot and a backslash, so that the name fits into a target.
func unescapeName(name string) string {
	return escapePattern.ReplaceAllStringFunc(name, func(escape string) string {
		if escape == `\.` || escape == `\\` {
			return escape
		}
		if code, err := strconv.Atoi(escape[1:]); err == nil {
			return string([]byte{byte(code)})
		}
		return escape[1:]
	})
}

func (r *resolver) queryGateway(question dns.Question) (response dns.Msg) {
	target := wire.Target{Network: wire.NetworkDNS, Host: unescapeName(question.Name), Port: question.Qtype}
	encoded, err, _ := r.lookups.Do(fmt.Sprint(target.Port, " ", target.Host), func() (any, error) { return r.runLookup(target) })
	if err != nil || dnsrecord.UnpackMessage(&response, encoded.([]byte)) != nil {
		return dns.Msg{MsgHdr: dns.MsgHdr{Rcode: dns.RcodeServerFailure}}
	}
	for _, record := range response.Answer {
		for _, ip := range listAddresses(record) {
			if address, isValid := netip.AddrFromSlice(ip); isValid {
				r.config.Opener.RecordAddress(question.Name, address.Unmap(), time.Duration(record.Header().Ttl)*time.Second)
			}
		}
	}
	return response
}

func (r *resolver) runLookup(target wire.Target) (encoded []byte, err error) {
	if len(target.Host) > wire.MaxHostLength {
		return nil, wire.ErrMalformed
	}
	r.lookupSlots.runLookup(r.lifetime, func(ctx context.Context) {
		conn := r.config.Opener.StartConn(target, nil)
		defer conn.Close()
		defer context.AfterFunc(ctx, conn.Abort)()
		encoded, err = io.ReadAll(io.LimitReader(conn, dns.MaxMsgSize))
	})
	return encoded, err
}

// listAddresses returns the addresses to which record can make an application connect.
func listAddresses(record dns.RR) (addresses []net.IP) {
	switch record := record.(type) {
	case *dns.A:
		return []net.IP{record.A}
	case *dns.AAAA:
		return []net.IP{record.AAAA}
	case *dns.HTTPS:
		return listAddresses(&record.SVCB)
	case *dns.SVCB:
		for _, parameter := range record.Value {
			switch parameter := parameter.(type) {
			case *dns.SVCBIPv4Hint:
				addresses = slices.Concat(addresses, parameter.Hint)
			case *dns.SVCBIPv6Hint:
				addresses = slices.Concat(addresses, parameter.Hint)
			}
		}
	}
	return addresses
}
