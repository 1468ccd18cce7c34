package dns

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"lirra.example/lirra/internal/wire"
)

const (
	// attemptCount covers the three servers that resolv.conf may list.
	attemptCount = 3
	// firstRetryDelay doubles with each attempt. Earlier attempts stay open for a late response.
	firstRetryDelay = time.Second
	// maxUDPResponseSize is the EDNS payload size that needs no IP fragmentation.
	maxUDPResponseSize = 1232
)

// client is a stub resolver. Unlike net.Resolver it reports TTLs, applies no search domain, and accepts every label.
type client struct {
	dial func(ctx context.Context, network, address string) (net.Conn, error)
}

type exchangeResult struct {
	response *dnsmessage.Message
	err      error
}

// query returns the first response of servers that has records or denies their existence.
func (c client) query(ctx context.Context, servers []netip.AddrPort, question dnsmessage.Question) (*dnsmessage.Message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan exchangeResult, attemptCount)
	for startedCount, failedCount := 0, 0; ; {
		var retry <-chan time.Time
		if startedCount < attemptCount {
			server := servers[startedCount%len(servers)]
			go func() { results <- c.queryServer(ctx, server, question) }()
			retry = time.After(firstRetryDelay << startedCount)
			startedCount++
		}
		select {
		case <-retry:
		case result := <-results:
			if failedCount++; result.err == nil || failedCount == attemptCount {
				return result.response, result.err
			}
		}
	}
}

func (c client) queryServer(ctx context.Context, server netip.AddrPort, question dnsmessage.Question) exchangeResult {
	response, err := c.exchange(ctx, "udp", server, question)
	if err == nil && response.Truncated {
		response, err = c.exchange(ctx, "tcp", server, question)
	}
	if err == nil && response.RCode != dnsmessage.RCodeSuccess && response.RCode != dnsmessage.RCodeNameError {
		err = fmt.Errorf("the name server answered %v", response.RCode)
	}
	return exchangeResult{response, err}
}

// exchange uses a new socket and a random ID, both of which a forged response must match.
func (c client) exchange(ctx context.Context, network string, server netip.AddrPort, question dnsmessage.Question) (*dnsmessage.Message, error) {
	request := buildRequest(question)
	encoded, err := request.Pack()
	if err != nil {
		return nil, err
	}
	conn, err := c.dial(ctx, network, server.String())
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	readMessage := readDatagram
	if network == "tcp" {
		encoded, readMessage = append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...), readLengthPrefixed
	}
	for _, err = conn.Write(encoded); err == nil; {
		encoded, err = readMessage(conn)
		if response := parseResponse(encoded, &request); err == nil && response != nil {
			return response, nil
		}
	}
	return nil, errors.Join(ctx.Err(), err)
}

func buildRequest(question dnsmessage.Question) dnsmessage.Message {
	var id [2]byte
	_, _ = rand.Read(id[:]) // crypto/rand.Read never fails.
	options := dnsmessage.Resource{Body: &dnsmessage.OPTResource{}}
	_ = options.Header.SetEDNS0(maxUDPResponseSize, dnsmessage.RCodeSuccess, false) // It never fails.
	return dnsmessage.Message{
		Header:    dnsmessage.Header{ID: binary.BigEndian.Uint16(id[:]), RecursionDesired: true},
		Questions: []dnsmessage.Question{question}, Additionals: []dnsmessage.Resource{options},
	}
}

func readDatagram(conn io.Reader) ([]byte, error) {
	encoded := make([]byte, maxUDPResponseSize)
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

// parseResponse returns nil unless encoded answers request. A truncated response may end inside a record.
func parseResponse(encoded []byte, request *dnsmessage.Message) *dnsmessage.Message {
	var response dnsmessage.Message
	if err := response.Unpack(encoded); err != nil && !response.Truncated || !response.Response || response.ID != request.ID || len(response.Questions) != 1 {
		return nil
	}
	if actual, expected := response.Questions[0], request.Questions[0]; actual.Type != expected.Type || !isSameName(actual.Name, expected.Name) {
		return nil
	}
	return &response
}

func isSameName(first, second dnsmessage.Name) bool {
	return wire.NormalizeHost(first.String()) == wire.NormalizeHost(second.String())
}

// extractAnswer returns the addresses of the name in response's question, following CNAME records.
func extractAnswer(response *dnsmessage.Message) Answer {
	question, answer := response.Questions[0], Answer{TTL: maxTTL, IsNameError: response.RCode == dnsmessage.RCodeNameError}
	for _, record := range response.Answers {
		if !isSameName(record.Header.Name, question.Name) || record.Header.Type != question.Type && record.Header.Type != dnsmessage.TypeCNAME {
			continue
		}
		answer.TTL = min(answer.TTL, time.Duration(record.Header.TTL)*time.Second)
		switch body := record.Body.(type) {
		case *dnsmessage.CNAMEResource:
			question.Name = body.CNAME
		case *dnsmessage.AResource:
			answer.Addresses = append(answer.Addresses, netip.AddrFrom4(body.A))
		case *dnsmessage.AAAAResource:
			answer.Addresses = append(answer.Addresses, netip.AddrFrom16(body.AAAA))
		}
	}
	return answer
}
