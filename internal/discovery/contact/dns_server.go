package contact

import (
	"context"
	"encoding/base64"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/net/netutil"
	"golang.org/x/time/rate"
)

const (
	// MaxDNSConnectionCount bounds a DNSServer's TCP connections.
	MaxDNSConnectionCount = 1024
	// maxQueryRate applies to each protocol, so that forged datagrams leave the TCP queries their share.
	maxQueryRate  = 20_000
	maxStringSize = 255
)

// DNSServer is the authoritative name server of a directory's DNS carriers.
//
// Over UDP it only tells a resolver to use TCP, in a datagram no larger than the query. A forged source thus gets no amplification and creates no state.
type DNSServer struct {
	listZones func() []string
	exchanges exchangeTable
	datagrams net.PacketConn
	listener  net.Listener
}

// ListenDNS binds address in UDP and TCP. answerRequest returns the sealed response to a request, or nil. Both functions must be safe for concurrent use.
func ListenDNS(address netip.AddrPort, listZones func() []string, answerRequest func(sealed []byte) []byte) (*DNSServer, error) {
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return nil, err
	}
	datagrams, err := net.ListenPacket("udp", listener.Addr().String())
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return &DNSServer{listZones, exchangeTable{answerRequest: answerRequest, byID: map[exchangeID]*dnsExchange{}}, datagrams, listener}, nil
}

// Run serves until ctx ends.
func (s *DNSServer) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	defer s.Close()
	group.Go(s.serveDatagrams)
	server, limiter := &dns.Server{Listener: netutil.LimitListener(s.listener, MaxDNSConnectionCount)}, rate.NewLimiter(maxQueryRate, maxQueryRate)
	server.Handler = dns.HandlerFunc(func(writer dns.ResponseWriter, query *dns.Msg) {
		if limiter.Allow() {
			_ = writer.WriteMsg(s.buildReply(query, true)) // The resolver repeats its query.
		}
	})
	server.NotifyStartedFunc = func() {
		context.AfterFunc(ctx, func() { _ = server.Shutdown() }) // It fails only if the server has stopped.
	}
	_ = server.ActivateAndServe() // It repeats a failed accept, so it ends only with its listener.
}

func (s *DNSServer) serveDatagrams() {
	buffer, limiter := make([]byte, dns.DefaultMsgSize), rate.NewLimiter(maxQueryRate, maxQueryRate)
	for {
		size, source, err := s.datagrams.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil || !limiter.Allow() {
			continue
		}
		if reply := s.answerDatagram(buffer[:size]); reply != nil {
			_, _ = s.datagrams.WriteTo(reply, source) // The resolver repeats its query.
		}
	}
}

// answerDatagram returns nil, or a reply that is no larger than datagram.
func (s *DNSServer) answerDatagram(datagram []byte) []byte {
	var query dns.Msg
	if query.Unpack(datagram) != nil || query.Response {
		return nil
	}
	if reply, err := s.buildReply(&query, false).Pack(); err == nil && len(reply) <= len(datagram) {
		return reply
	}
	return nil
}

// Close releases the sockets. Run calls it.
func (s *DNSServer) Close() {
	_ = errors.Join(s.datagrams.Close(), s.listener.Close()) // They hold no data that could be lost.
}

func (s *DNSServer) buildReply(query *dns.Msg, isTCP bool) *dns.Msg {
	reply := new(dns.Msg).SetReply(query)
	if len(query.Question) != 1 {
		return reply.SetRcode(query, dns.RcodeFormatError)
	}
	if query.IsEdns0() != nil {
		reply.SetEdns0(dns.DefaultMsgSize, false)
	}
	question, zones := query.Question[0], s.listZones()
	index := slices.IndexFunc(zones, func(zone string) bool { return dns.IsSubDomain(zone+".", question.Name) })
	if index < 0 || query.Opcode != dns.OpcodeQuery || question.Qclass != dns.ClassINET {
		return reply.SetRcode(query, dns.RcodeRefused)
	}
	// Any other name exists without records, because a resolver that minimizes its queries (RFC 9156) first asks for the parents.
	reply.Authoritative, reply.Compress = true, true
	parsed, isValid := parseDNSQuery(strings.TrimSuffix(strings.ToLower(question.Name), zones[index]+"."))
	if !isValid || question.Qtype != dns.TypeTXT {
		return reply
	}
	if reply.Truncated = !isTCP; isTCP {
		record := &dns.TXT{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeTXT, Class: dns.ClassINET}}
		for text := range slices.Chunk(base64.RawStdEncoding.AppendEncode(nil, s.exchanges.answerQuery(time.Now(), parsed)), maxStringSize) {
			record.Txt = append(record.Txt, string(text))
		}
		reply.Answer = []dns.RR{record}
	}
	return reply
}
