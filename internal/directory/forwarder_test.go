package directory_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

// startForwarding returns the channel of the request's response.
func startForwarding(forwarder *discovery.Forwarder, user identity.Credential, kind discovery.RequestKind, body []byte) <-chan discovery.ForwardedResponse {
	responses := make(chan discovery.ForwardedResponse, 1)
	forwarder.Forward(user.Certificate, discovery.ForwardedRequest{Kind: kind, UserKey: user.Key.Public, Body: body}, func(content []byte, err error) {
		responses <- discovery.BuildForwardedResponse(0, content, err)
	})
	return responses
}

func TestForwardedRequestsHaveTheUsersOwnRightsAndLimits(t *testing.T) {
	c := startCluster(t, 0)
	store := c.NewStore(currentSerial)
	_, introductions := c.startPublisher(store, 100)
	forwarder, user, lookup := discovery.NewForwarder(store, nil), c.IssueCredential(1), discovery.LookupRequest{Gateway: 1}.Append(nil)

	forged := c.IssueCredential(2)
	forged.Key = user.Key
	if refusal := (<-startForwarding(forwarder, forged, discovery.RequestLookup, lookup)).Refusal; refusal == nil || refusal.Code != http.StatusForbidden {
		t.Errorf("a certificate with another key got %v, expected status 403", refusal)
	}
	<-startForwarding(forwarder, user, discovery.RequestIntroductions, []byte(`{"Gateway":1,"Introductions":[{"Relay":7,"Sealed":"AQ=="}]}`))
	if introduction := <-introductions; introduction.Relay != 7 {
		t.Errorf("the gateway got %+v, expected relay 7", introduction)
	}
	signed, err := discovery.DecompressManifest((<-startForwarding(forwarder, user, discovery.RequestManifest, nil)).Content, identity.MaxManifestSize)
	if err != nil || !bytes.Equal(signed, store.GetSigned()) {
		t.Errorf("the manifest is not the stored one: %s, %v", signed, err)
	}

	var refusal *discovery.StatusError
	c.waitUntil("a replica limits the user", func() bool {
		refusal = (<-startForwarding(forwarder, user, discovery.RequestLookup, lookup)).Refusal
		return refusal != nil
	})
	if refusal.Code != http.StatusTooManyRequests || refusal.RetryAfter == 0 {
		t.Errorf("refusal = %+v, expected status 429 with a retry delay", refusal)
	}
	other := <-startForwarding(forwarder, c.IssueCredential(3), discovery.RequestLookup, lookup)
	if response, err := discovery.ParseLookupResponse(other.Content); err != nil || len(response.Candidates) != discovery.SampleSize {
		t.Errorf("another user of the same gateway got %v, %v", other.Refusal, err)
	}
}

func TestForwarderBoundsItsConnectionsToSilentDirectories(t *testing.T) {
	const requestCount, maxConcurrentCount = 300, 128
	c, released := startCluster(t, 0), make(chan struct{})
	var busyCount atomic.Int32
	forwarder := discovery.NewForwarder(c.NewStore(currentSerial), func(context.Context, string, string) (net.Conn, error) {
		<-released
		return nil, errors.New("unreachable")
	})
	results := make(chan error, requestCount)
	for range requestCount {
		forwarder.Forward(identity.Certificate{}, discovery.ForwardedRequest{Kind: discovery.RequestLookup}, func(_ []byte, err error) {
			if refusal, isRefusal := errors.AsType[*discovery.StatusError](err); isRefusal && refusal.Code == http.StatusServiceUnavailable {
				busyCount.Add(1)
			}
			results <- err
		})
	}
	c.waitUntil("the excess is refused", func() bool { return busyCount.Load() == requestCount-maxConcurrentCount })
	close(released)
	for range requestCount {
		if <-results == nil {
			t.Fatal("a request succeeded without a directory")
		}
	}
}
