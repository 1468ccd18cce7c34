package discovery

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// maxReplicaAttempts bounds the load that one request adds while replicas fail.
const maxReplicaAttempts = 3

// Client implements Directory over HTTPS. It holds no connection or goroutine between requests.
type Client struct {
	ctx           context.Context
	host          machine.Host
	store         *identity.ManifestStore
	authorization string
	dial          DialFunc
}

// NewClient returns a sender's client, whose requests end with ctx. The store
// must hold a manifest. A nil dial uses package net.
func NewClient(ctx context.Context, host machine.Host, store *identity.ManifestStore, credential identity.Credential, dial DialFunc) *Client {
	return &Client{ctx: ctx, host: host, store: store, authorization: BuildUserAuthorization(credential), dial: dial}
}

// post sends a request to replicas in random order until one accepts it.
func (c *Client) post(path string, body []byte) (content []byte, err error) {
	directories := c.store.Get().Directories
	err = errNoDirectory
	for _, index := range rand.Perm(len(directories))[:min(len(directories), maxReplicaAttempts)] {
		replica := NewReplica(directories[index], c.authorization, c.store, c.dial)
		replica.transport.DisableKeepAlives = true // The replica then closes the connection in the response's last segment.
		content, err = replica.Call(c.ctx, requestTimeout, http.MethodPost, path, body)
		replica.Close()
		if errors.Is(err, ErrHandshakeRefused) {
			continue // An unauthenticated refusal must not prevent failover.
		}
		// Repeating a request that was refused for overload would multiply the load.
		if refusal, isRefusal := errors.AsType[*StatusError](err); err == nil || isRefusal && refusal.Code != http.StatusNotFound {
			break
		}
	}
	return content, err
}

// Lookup implements Directory.
func (c *Client) Lookup(request LookupRequest, done func(now machine.Time, response LookupResponse, err error)) {
	go func() {
		var response LookupResponse
		content, err := c.post(LookupPath, request.Append(nil))
		if err == nil {
			response.Candidates, err = ParseCandidates(content)
		} else if refusal, isRefusal := errors.AsType[*StatusError](err); isRefusal {
			response.RetryAfter = refusal.RetryAfter
		}
		c.host.Post(func(now machine.Time) { done(now, response, err) })
	}()
}

// Introduce implements Directory. The sender's attach timeout covers a failure.
func (c *Client) Introduce(gateway wire.GatewayID, introductions []Introduction) {
	go func() {
		if body, err := json.Marshal(IntroductionBatch{gateway, introductions}); err == nil {
			_, _ = c.post(IntroductionsPath, body)
		}
	}()
}
