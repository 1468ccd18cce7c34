package dns

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/wire/dnsrecord"
)

const (
	// maxServerCount is the number of servers that resolv.conf may list.
	maxServerCount = 3
	// A query starts another attempt after each firstRetryDelay, up to maxSocketCount at a time. Each
	// has its own source port, which a load balancer may map to another backend, and repeats its request after each retryInterval.
	maxSocketCount  = 3
	firstRetryDelay = time.Second
	retryInterval   = 3 * time.Second
	// maxUDPResponseSize is the EDNS payload size that needs no IP fragmentation.
	maxUDPResponseSize = 1232
	// datagramBufferSize allows for servers that ignore maxUDPResponseSize. A datagram that fills it counts as truncated.
	datagramBufferSize = 4096
)

var (
	errMalformedResponse = errors.New("the name server's response is malformed")
	errNoRecursion       = errors.New("the name server offers no recursion")
)

// client is a stub resolver. Unlike net.Resolver it reports TTLs, applies no search domain, and accepts every label.
type client struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type exchangeResult struct {
	server   netip.AddrPort
	response *dnswire.Msg
	err      error
}

// query returns the first response of servers that has records or denies their existence. It fails once each server has failed.
func (c client) query(ctx context.Context, servers []netip.AddrPort, question dnswire.Question) (*dnswire.Msg, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	servers = slices.Clone(servers[:min(len(servers), maxServerCount)])
	results := make(chan exchangeResult, maxSocketCount)
	for runningCount := 0; ; {
		var retry <-chan time.Time
		if runningCount < maxSocketCount {
			server := servers[0]
			go func() { results <- c.queryServer(ctx, server, question) }()
			servers, retry = append(servers[1:], server), time.After(firstRetryDelay)
			runningCount++
		}
		select {
		case <-retry:
		case result := <-results:
			runningCount--
			if servers = slices.DeleteFunc(servers, func(server netip.AddrPort) bool { return server == result.server }); result.err == nil || len(servers) == 0 {
				return result.response, result.err
			}
		}
	}
}

// queryServer repeats a failed query without EDNS, which servers reject with various codes.
func (c client) queryServer(ctx context.Context, server netip.AddrPort, question dnswire.Question) exchangeResult {
	response, err := c.fetchResponse(ctx, server, buildRequest(question).SetEdns0(maxUDPResponseSize, false))
	if err != nil && ctx.Err() == nil {
		response, err = c.fetchResponse(ctx, server, buildRequest(question))
	}
	return exchangeResult{server, response, err}
}

func (c client) fetchResponse(ctx context.Context, server netip.AddrPort, request *dnswire.Msg) (*dnswire.Msg, error) {
	response, err := c.exchange(ctx, "udp", server, request)
	if err == nil && response.Truncated {
		response, err = c.exchange(ctx, "tcp", server, request)
	}
	switch {
	case err != nil:
		return nil, err
	case !isFinalCode(response.Rcode):
		return nil, fmt.Errorf("the name server answered with code %d", response.Rcode)
	case isReferral(response):
		return nil, errNoRecursion
	default:
		return response, nil
	}
}

func isFinalCode(code int) bool {
	return code == dnswire.RcodeSuccess || code == dnswire.RcodeNameError
}

// isReferral reports whether response says nothing about the existence of the records.
func isReferral(response *dnswire.Msg) bool {
	return response.Rcode == dnswire.RcodeSuccess && len(response.Answer) == 0 && !response.RecursionAvailable && !response.Authoritative &&
		!slices.ContainsFunc(response.Ns, func(record dnswire.RR) bool { return record.Header().Rrtype == dnswire.TypeSOA })
}

// exchange uses a new socket, whose port a forged response must match as well as the random ID.
func (c client) exchange(ctx context.Context, network string, server netip.AddrPort, request *dnswire.Msg) (*dnswire.Msg, error) {
	encoded, err := request.Pack()
	if err != nil {
		return nil, err
	}
	conn, err := c.dial(ctx, network, server.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	readMessage := readDatagram
	if network == "tcp" {
		encoded, readMessage = append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...), readLengthPrefixed
	} else {
		defer time.AfterFunc(retryInterval, func() { repeatRequest(ctx, conn, request.Copy()) }).Stop()
	}
	for _, err = conn.Write(encoded); err == nil; {
		if encoded, err = readMessage(conn); err != nil {
			break
		}
		if response, err := parseResponse(encoded, request, network == "udp"); response != nil || err != nil {
			return response, err
		}
	}
	return nil, errors.Join(ctx.Err(), err)
}

// repeatRequest sends request until ctx ends. Every other copy lacks EDNS, because some firewalls drop such queries.
func repeatRequest(ctx context.Context, conn net.Conn, request *dnswire.Msg) {
	for otherExtra := []dnswire.RR(nil); ctx.Err() == nil; {
		request.Extra, otherExtra = otherExtra, request.Extra
		encoded, _ := request.Pack() // The first copy was encoded.
		_, _ = conn.Write(encoded)   // The next copy replaces a failed one.
		select {
		case <-ctx.Done():
		case <-time.After(retryInterval):
		}
	}
}

func buildRequest(question dnswire.Question) *dnswire.Msg {
	return new(dnswire.Msg).SetQuestion(question.Name, question.Qtype)
}

func readDatagram(conn io.Reader) ([]byte, error) {
	encoded := make([]byte, datagramBufferSize)
	size, err := conn.Read(encoded)
	return encoded[:size], err
}

func readLengthPrefixed(conn io.Reader) ([]byte, error) {
	var size uint16
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	encoded := make([]byte, size)
	_, err := io.ReadFull(conn, encoded)
	return encoded, err
}

// parseResponse returns neither a response nor an error unless encoded answers request.
func parseResponse(encoded []byte, request *dnswire.Msg, isDatagram bool) (response *dnswire.Msg, err error) {
	var message dnswire.Msg
	unpackError := dnsrecord.UnpackMessage(&message, encoded)
	message.Truncated = isDatagram && (message.Truncated || len(encoded) == datagramBufferSize)
	switch expected := request.Question[0]; {
	case !message.Response || message.Id != request.Id:
	case len(message.Question) == 0 && (message.Truncated || !isFinalCode(message.Rcode)):
		response = &message // A server that cannot parse a request cannot repeat its question.
	case len(message.Question) != 1 || message.Question[0].Qtype != expected.Qtype || !strings.EqualFold(message.Question[0].Name, expected.Name):
	case unpackError != nil && !message.Truncated: // A truncated response may end inside a record.
		err = errMalformedResponse
	default:
		response = &message
	}
	return response, err
}

// GetAddress returns the address of an A or AAAA record, or the zero value.
func GetAddress(record dnswire.RR) (address netip.Addr) {
	switch record := record.(type) {
	case *dnswire.A:
		address, _ = netip.AddrFromSlice(record.A.To4())
	case *dnswire.AAAA:
		address, _ = netip.AddrFromSlice(record.AAAA)
	}
	return address
}

// extractAnswer returns the records of response, and the addresses of the name in its question, following CNAME records.
func extractAnswer(response *dnswire.Msg) Answer {
	question, answer := response.Question[0], Answer{TTL: maxTTL, IsNameError: response.Rcode == dnswire.RcodeNameError}
	for _, record := range response.Answer {
		header := record.Header()
		if !strings.EqualFold(header.Name, question.Name) || header.Rrtype != question.Qtype && header.Rrtype != dnswire.TypeCNAME {
			continue
		}
		answer.TTL = min(answer.TTL, time.Duration(header.Ttl)*time.Second)
		if alias, isAlias := record.(*dnswire.CNAME); isAlias {
			question.Name = alias.Target
		} else if address := GetAddress(record); address.IsValid() && len(answer.Addresses) < maxAddressCount {
			answer.Addresses = append(answer.Addresses, address)
		}
	}
	encoded, err := (&dnswire.Msg{Compress: true, Answer: response.Answer, Ns: response.Ns}).Pack()
	if err == nil {
		answer.Records = slices.Clone(encoded) // Pack allocates the uncompressed size.
	} else if len(answer.Addresses) == 0 {
		answer.Err = err
	}
	return answer
}
