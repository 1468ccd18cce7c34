package tun

import (
	"context"
	"encoding/binary"
	"io"
	"math"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/semaphore"

	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/wire"
)

const (
	dnsPort              = 53
	maxPendingQueryCount = 256
	dnsIdleTimeout       = 30 * time.Second
	// defaultUDPResponseSize applies to a query without EDNS.
	defaultUDPResponseSize = 512
)

// SharedAddressSpace is the prefix of RFC 6598, which is private to a provider or an overlay network.
var SharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// resolver has the gateways answer the queries to the machine's own DNS servers, which gateways cannot reach
// or use. It also takes all queries for routed names, and remembers the regions of their addresses.
type resolver struct {
	lifetime   context.Context
	config     Config
	querySlots *semaphore.Weighted
}

func newResolver(lifetime context.Context, config Config) *resolver {
	return &resolver{lifetime: lifetime, config: config, querySlots: semaphore.NewWeighted(maxPendingQueryCount)}
}

func (r *resolver) isIntercepted(server netip.AddrPort) bool {
	ip := server.Addr()
	return server.Port() == dnsPort &&
		(ip.IsPrivate() || !ip.IsGlobalUnicast() || SharedAddressSpace.Contains(ip) || r.config.IsSystemResolver != nil && r.config.IsSystemResolver(ip))
}

func parseQuery(encoded []byte) (query dnsmessage.Message, isValid bool) {
	err := query.Unpack(encoded)
	return query, err == nil && !query.Response && len(query.Questions) == 1
}

// getEDNSSize returns the response size that query advertises, or zero without EDNS.
func getEDNSSize(query dnsmessage.Message) int {
	for _, record := range query.Additionals {
		if record.Header.Type == dnsmessage.TypeOPT {
			return max(int(record.Header.Class), defaultUDPResponseSize)
		}
	}
	return 0
}

// interceptDatagram reports whether it has taken p.
func (r *resolver) interceptDatagram(p packet.Packet) bool {
	if p.Destination.Port() != dnsPort {
		return false
	}
	query, isValid := parseQuery(p.GetPayload())
	if !isValid || !r.isIntercepted(p.Destination) && r.config.Opener.FindRegion(query.Questions[0].Name.String()) == "" {
		return false
	}
	maxSize := max(getEDNSSize(query), defaultUDPResponseSize)
	if r.querySlots.TryAcquire(1) {
		go func() {
			defer r.querySlots.Release(1)
			r.config.Device.WritePacket(packet.AppendUDP(nil, p.Destination, p.Source, r.answerQuery(query, maxSize)))
		}()
	}
	return true
}

// serveStream answers the queries on conn in order, and closes it.
func (r *resolver) serveStream(conn *net.TCPConn) error {
	defer conn.Close()
	defer context.AfterFunc(r.lifetime, func() { _ = conn.Close() })()
	for _ = conn.SetLinger(-1); ; {
		_ = conn.SetDeadline(time.Now().Add(dnsIdleTimeout))
		var size uint16
		if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
			return err
		}
		encoded, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
		query, isValid := parseQuery(encoded)
		if !isValid {
			return wire.ErrMalformed
		}
		response := r.answerQuery(query, math.MaxUint16)
		if _, err := conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...)); err != nil {
			return err
		}
	}
}

// answerQuery returns an encoded response of at most maxSize bytes.
func (r *resolver) answerQuery(query dnsmessage.Message, maxSize int) []byte {
	response := dnsmessage.Message{Header: dnsmessage.Header{RCode: dnsmessage.RCodeNotImplemented}}
	if question := query.Questions[0]; query.OpCode == 0 && question.Class == dnsmessage.ClassINET {
		response = r.queryGateway(question)
	}
	response.Header = dnsmessage.Header{
		ID: query.ID, Response: true, OpCode: query.OpCode, RecursionDesired: query.RecursionDesired, RecursionAvailable: true, RCode: response.RCode,
	}
	response.Questions, response.Additionals = query.Questions, nil
	if size := getEDNSSize(query); size > 0 {
		// Without this record a resolver stops using EDNS, and repeats large queries over TCP.
		header := dnsmessage.ResourceHeader{Name: dnsmessage.MustNewName("."), Class: dnsmessage.Class(size)}
		response.Additionals = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.OPTResource{}}}
	}
	encoded, err := response.Pack()
	if err != nil || len(encoded) > maxSize {
		response.Truncated, response.Answers, response.Authorities = true, nil, nil
		encoded, _ = response.Pack() // The question was decoded, so it can be encoded.
	}
	return encoded
}

func (r *resolver) queryGateway(question dnsmessage.Question) (response dnsmessage.Message) {
	conn := r.config.Opener.StartConn(wire.Target{Network: wire.NetworkDNS, Host: question.Name.String(), Port: uint16(question.Type)}, nil)
	defer conn.Close()
	if encoded, err := io.ReadAll(io.LimitReader(conn, math.MaxUint16)); err != nil || response.Unpack(encoded) != nil {
		return dnsmessage.Message{Header: dnsmessage.Header{RCode: dnsmessage.RCodeServerFailure}}
	}
	for _, record := range response.Answers {
		switch body := record.Body.(type) {
		case *dnsmessage.AResource:
			r.config.Opener.RecordAddress(question.Name.String(), netip.AddrFrom4(body.A))
		case *dnsmessage.AAAAResource:
			r.config.Opener.RecordAddress(question.Name.String(), netip.AddrFrom16(body.AAAA))
		}
	}
	return response
}
