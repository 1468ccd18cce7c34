package discovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxReplicaAttempts bounds the load that one request adds while replicas fail.
	maxReplicaAttempts = 3
	// downloadJitterPerGateway spreads the downloads of an announced manifest in proportion to the network's size.
	downloadJitterPerGateway = 250 * time.Millisecond
)

// GetDownloadSpread returns the time over which senders spread their downloads of the manifest that follows known.
func GetDownloadSpread(known *identity.Manifest) time.Duration {
	return downloadJitterPerGateway * time.Duration(1+len(known.Gateways))
}

// Client implements Directory over HTTPS. It holds no connection or goroutine between requests.
type Client struct {
	// Handshake is optional.
	Handshake HandshakeFunc

	ctx           context.Context
	host          machine.Host
	store         *identity.ManifestStore
	authorization string
	dial          DialFunc
	confirmedAt   atomic.Pointer[time.Time]
}

// NewClient returns a sender's client, whose requests end with ctx. The store
// must hold a manifest. A nil dial uses package net.
func NewClient(ctx context.Context, host machine.Host, store *identity.ManifestStore, credential identity.Credential, dial DialFunc) *Client {
	return &Client{ctx: ctx, host: host, store: store, authorization: BuildUserAuthorization(credential), dial: dial}
}

// RecordConfirmation notes that a directory has just shown the stored manifest to be current.
func (c *Client) RecordConfirmation() { c.confirmedAt.Store(new(time.Now())) }

// GetConfirmationTime returns the time of the last RecordConfirmation, or the zero value.
func (c *Client) GetConfirmationTime() time.Time {
	return *cmp.Or(c.confirmedAt.Load(), &time.Time{})
}

// post sends a request to replicas in random order until one accepts it.
func (c *Client) post(path string, body []byte) ([]byte, error) {
	directories := c.store.Get().Directories
	if len(directories) == 0 {
		return nil, errNoDirectory
	}
	refusalCount := 0
	return hedgeRequest(c.ctx, rand.Perm(len(directories)), func(ctx context.Context, index int) ([]byte, error) {
		replica := NewReplica(directories[index], c.authorization, c.dial)
		replica.handshake = c.Handshake
		replica.transport.DisableKeepAlives = true // The replica then closes the connection in the response's last segment.
		defer replica.Close()
		content, err := replica.Call(ctx, http.MethodPost, path, body)
		if errors.Is(err, errUnexpectedKey) {
			c.store.Announce(c.store.Get().GetRevision() + 1)
		} else if revision := replica.revision.Load(); revision > c.store.Get().GetRevision() && getRetryDelay(err) == 0 {
			time.AfterFunc(rand.N(GetDownloadSpread(c.store.Get())), func() { c.store.Announce(revision) })
		} else if err == nil && revision == c.store.Get().GetRevision() {
			c.RecordConfirmation()
		}
		return content, err
	}, func(err error) bool {
		refusal, isRefusal := errors.AsType[*StatusError](err)
		if !isRefusal {
			return false
		}
		// Repeating a request that was refused for overload would multiply the load,
		// but an unauthenticated refusal must not prevent failover.
		refusalCount++
		return refusalCount == maxReplicaAttempts || refusal != ErrHandshakeRefused && refusal.Code != http.StatusNotFound
	})
}

// Lookup implements Directory.
func (c *Client) Lookup(request LookupRequest, done func(now machine.Time, response LookupResponse, err error)) {
	go func() {
		var response LookupResponse
		content, err := c.post(LookupPath, request.Append(nil))
		if err == nil {
			response, err = ParseLookupResponse(content)
		}
		if response.RetryAfter = getRetryDelay(err); response.Gateway != 0 && c.store.Get().FindGateway(response.Gateway) == nil {
			c.store.Announce(c.store.Get().GetRevision() + 1) // The sender cannot connect before the download.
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
