package directory_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestClientRefusesServerWithAnotherKey(t *testing.T) {
	c := startCluster(t, 0)
	entries := c.Manifest.Directories
	entries[0].SigningKey, entries[1].SigningKey = entries[1].SigningKey, entries[0].SigningKey
	_, err := lookUpCandidates(c.newClient(c.NewStore(currentSerial), nil))
	if err == nil || !strings.Contains(err.Error(), "TLS key") || c.replicas[0].GetStatus().LookupCount+c.replicas[1].GetStatus().LookupCount > 0 {
		t.Errorf("expected a pinning error before any request, got %v", err)
	}
}

func TestLookupFailsOverFromStoppedAndEmptyReplicas(t *testing.T) {
	c := startCluster(t, 0)
	c.connectGateway(0).pushTable()
	c.connectGateway(1).pushTable()
	expectCandidates := func() {
		t.Helper()
		entries := buildTable(100).Entries
		for range 20 {
			response, err := lookUpCandidates(c.newClient(c.NewStore(currentSerial), nil))
			isCorrupt := func(candidate discovery.Candidate) bool { return candidate != entries[candidate.ID].Candidate }
			if err != nil || len(response.Candidates) != discovery.SampleSize || slices.ContainsFunc(response.Candidates, isCorrupt) {
				t.Fatalf("lookup returned %+v, %v", response, err)
			}
		}
	}
	c.replicas[0].stop()
	expectCandidates()
	c.startReplica(0, currentSerial, 0)
	expectCandidates()
	c.replicas[1].stop()
	if _, err := lookUpCandidates(c.newClient(c.NewStore(currentSerial), nil)); err == nil {
		t.Error("a lookup succeeded although no replica has a table")
	}
}

func TestLookupFailsOverFromUnresponsiveReplica(t *testing.T) {
	c := startCluster(t, 0)
	c.startPublisher(c.NewStore(currentSerial), 100)
	unresponsive, peer := net.Pipe()
	defer peer.Close()
	var dialCount atomic.Int64
	response, err := lookUpCandidates(c.newClient(c.NewStore(currentSerial), func(ctx context.Context, network, address string) (net.Conn, error) {
		if dialCount.Add(1) == 1 {
			return unresponsive, nil
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}))
	if err != nil || len(response.Candidates) == 0 {
		t.Errorf("lookup returned %+v, %v", response, err)
	}
}

func TestOverloadReturnsRetryDelayWithoutFailover(t *testing.T) {
	c := startCluster(t, 1)
	c.startPublisher(c.NewStore(currentSerial), 100)
	var lookupCount uint64
	for _, expectsRefusal := range []bool{true, false} {
		c.waitUntil(fmt.Sprintf("a lookup with refusal %t", expectsRefusal), func() bool {
			lookupCount++
			response, err := lookUpCandidates(c.newClient(c.NewStore(currentSerial), nil))
			if err != nil && (response.RetryAfter <= 0 || !strings.Contains(err.Error(), "overloaded")) {
				t.Fatalf("lookup returned %+v, %v", response, err)
			}
			return (err != nil) == expectsRefusal
		})
	}
	if requestCount := c.replicas[0].GetStatus().LookupCount + c.replicas[1].GetStatus().LookupCount; requestCount != lookupCount {
		t.Errorf("%d lookups caused %d requests", lookupCount, requestCount)
	}
}

func TestPublisherDeliversSummariesIntroductionsAndManifests(t *testing.T) {
	c := startCluster(t, 0)
	cellCount, introductions := c.startPublisher(c.NewStore(currentSerial), 100)
	senderStore := c.NewStore(currentSerial)
	c.startPolling(senderStore, nil)
	client, sent := c.newClient(senderStore, nil), []discovery.Introduction{{Relay: math.MaxUint64, Sealed: []byte{1}}, {Relay: 2, Sealed: []byte{2}}}
	client.Introduce(1, sent)
	c.waitUntil("the gateway has the summary and both introductions", func() bool { return cellCount.Load() == 1 && len(introductions) == 2 })
	if received := []discovery.Introduction{<-introductions, <-introductions}; !reflect.DeepEqual(received, sent) {
		t.Errorf("received %v, expected %v", received, sent)
	}
	c.publishManifest(0, c.SignManifest(3))
	c.waitUntil("the gateway passes the manifest to the other replica", func() bool { return c.replicas[1].store.Get().Serial == 3 })
	identitytest.RequireValue(lookUpCandidates(client))
	c.waitUntil("the sender has the manifest that the lookup announced", func() bool { return senderStore.Get().Serial == 3 })
}

func TestReplicaRestartedWithOldManifestCatchesUp(t *testing.T) {
	c := startCluster(t, 0)
	c.startPublisher(c.NewStore(5), 5000)
	hasCaughtUp := func() bool {
		status := c.replicas[0].GetStatus()
		return status.ManifestSerial == 5 && status.Total.RelayCount == 5000
	}
	c.waitUntil("the replica has the gateway's manifest", hasCaughtUp)
	// Each restart falls between two pushes, so no request fails. The second manifest does not list the gateway.
	for _, gateways := range [][]identity.GatewayEntry{c.Manifest.Gateways, nil} {
		time.Sleep(discovery.PushInterval / 5)
		c.Manifest.Gateways = gateways
		c.replicas[0].stop()
		c.startReplica(0, currentSerial, 0)
		c.waitUntil("the restarted replica has the manifest and the table", hasCaughtUp)
	}
}

func TestPollManifestBootstrapsAndFollowsUpdates(t *testing.T) {
	c := startCluster(t, 0)
	c.replicas[0].stop()
	store := identitytest.RequireValue(identity.OpenManifestStore("", c.Manifest.RootKey))
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		discovery.ManifestFetcher{Store: store, Bootstrap: c.Manifest.Directories}.Poll(t.Context(), func() bool { return true }, slog.New(slog.DiscardHandler))
	})
	c.waitUntil("the first manifest arrives", func() bool { return store.Get() != nil })
	c.publishManifest(1, c.SignManifest(3))
	c.waitUntil("serial 3 arrives", func() bool { return store.Get().Serial == 3 })
	foreign := identitytest.RequireValue(identity.OpenManifestStore("", identitytest.NewNetwork(2).Manifest.RootKey))
	if err := (discovery.ManifestFetcher{Store: foreign, Bootstrap: c.Manifest.Directories}).Fetch(t.Context()); err == nil || foreign.Get() != nil {
		t.Error("a store accepted another network's manifest")
	}
}
