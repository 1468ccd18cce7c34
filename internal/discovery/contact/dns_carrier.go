package contact

import (
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// maxParallelQueryCount fetches the response for a network of about 40 gateways in one round trip.
const maxParallelQueryCount = 20

// dnsCarrier is a zone that is delegated to a directory's DNSServer. The user's own resolver carries the queries.
type dnsCarrier string

func (c dnsCarrier) exchangeMessages(ctx context.Context, client *Client, request []byte) ([]byte, error) {
	dialer := &client.Dialer
	var exchange exchangeID
	_, _ = rand.Read(exchange[:]) // It never fails.
	var uploads, downloads []dnsQuery
	for fragment := range slices.Chunk(request, fragmentSize) {
		uploads = append(uploads, dnsQuery{exchange, (len(request) + fragmentSize - 1) / fragmentSize, len(uploads), fragment})
	}
	answers, err := c.sendQueries(ctx, dialer.Resolver, uploads)
	if err != nil {
		return nil, err
	}
	// The fragment that arrives last gets the first chunk.
	responseSize, response, err := parseAnswer(slices.MaxFunc(answers, func(a, b []byte) int { return len(a) - len(b) }), 0)
	if err != nil {
		return nil, fmt.Errorf("decode the first chunk: %w", err)
	}
	for index := 1; index*chunkSize < responseSize; index++ {
		downloads = append(downloads, dnsQuery{exchange: exchange, index: index})
	}
	if answers, err = c.sendQueries(ctx, dialer.Resolver, downloads); err != nil {
		return nil, err
	}
	for index, answer := range answers {
		_, chunk, err := parseAnswer(answer, index+1)
		if err != nil {
			return nil, fmt.Errorf("decode chunk %d: %w", index+1, err)
		}
		response = append(response, chunk...)
	}
	return response, nil
}

// sendQueries returns the decoded TXT record of each query. A nil resolver is the system's.
func (c dnsCarrier) sendQueries(ctx context.Context, resolver *net.Resolver, queries []dnsQuery) ([][]byte, error) {
	answers := make([][]byte, len(queries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelQueryCount)
	for index, query := range queries {
		group.Go(func() error {
			records, err := resolver.LookupTXT(ctx, query.buildName(string(c)))
			if failure, isFailure := errors.AsType[*net.DNSError](err); isFailure {
				return fmt.Errorf("the resolver failed: %s", failure.Err) // The name would fill the log line.
			} else if err == nil {
				answers[index], err = base64.RawStdEncoding.DecodeString(strings.Join(records, ""))
			}
			return err
		})
	}
	return answers, group.Wait()
}
