package directory_test

import (
	"context"
	"errors"
	"math"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"

	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/discovery/contact"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestContactBringsTheManifestAndIgnoresReplays(t *testing.T) {
	c := startCluster(t, 0)
	c.startPublisher(c.NewStore(currentSerial), 100)
	var lastRequest atomic.Pointer[[]byte]
	address := identitytest.RequireValue(localnet.FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 1))[0]
	c.startTask(identitytest.RequireValue(contact.ListenDNS(address, func() []string { return []string{"t.example"} }, func(sealed []byte) []byte {
		lastRequest.Store(&sealed)
		response, _ := c.replicas[0].AnswerContact(sealed)
		return response
	})).Run)
	network := c.Manifest.GetNetwork()
	network.Directories = []identity.DirectoryEntry{{SigningKey: network.Directories[0].SigningKey, Carriers: []string{"dns:t.example"}}}
	client := contact.Client{Store: identitytest.RequireValue(network.OpenStore("")), Invitation: identity.Invitation{Network: network, Credential: c.IssueCredential(1)}}
	client.OutdatedRevision = math.MaxUint64 // The manifest lacks the carrier.
	client.Dialer.Resolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, address.String())
	}}

	validKey := client.Invitation.Credential.Key
	client.Invitation.Credential.Key = c.IssueCredential(2).Key
	_, err := client.LookUpCandidates(t.Context(), discovery.LookupRequest{Gateway: 1})
	if refusal, isRefusal := errors.AsType[*discovery.StatusError](err); !isRefusal || refusal.Code != http.StatusForbidden || client.Store.Get() != nil {
		t.Fatalf("a certificate with another key got %v, expected status 403 and no manifest", err)
	}
	client.Invitation.Credential.Key = validKey
	for range 2 {
		response, err := client.LookUpCandidates(t.Context(), discovery.LookupRequest{Gateway: 1})
		if err != nil || len(response.Candidates) != discovery.SampleSize || client.Store.Get().Serial != currentSerial {
			t.Fatalf("the contact returned %d candidates, %v", len(response.Candidates), err)
		}
		// More replays than the user's burst, at the endpoint of the fronts.
		send := c.connectReplica(0, "")
		for range 50 {
			status, _ := send(http.MethodPost, discovery.ContactPath, *lastRequest.Load())
			expectStatus(t, "a replay", status, http.StatusConflict)
		}
	}
	for name, body := range map[string][]byte{"an empty request": nil, "random bytes": make([]byte, 200), "an oversized request": make([]byte, contact.MaxRequestSize+1)} {
		status, _ := c.connectReplica(0, "")(http.MethodPost, discovery.ContactPath, body)
		expectStatus(t, name, status, http.StatusBadRequest)
	}
}
