package contact

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

const (
	// carrierDelay is the time after which the next carrier is tried as well, and relayDelay the same for a relay.
	carrierDelay    = 500 * time.Millisecond
	relayDelay      = 60 * time.Millisecond
	exchangeTimeout = 20 * time.Second
)

// ErrNoCarrier means that the operator has set up no carrier, and that the sender knows no relay.
var ErrNoCarrier = errors.New("the network lists no carrier")

// Client makes a sender's contacts. It holds no connection or goroutine between them.
type Client struct {
	// Store may be empty, and receives any newer manifest.
	Store      *identity.ManifestStore
	Invitation identity.Invitation
	// Dialer has the resolver of the DNS carriers, and Fronts makes the requests to the HTTPS carriers.
	Dialer net.Dialer
	Fronts http.RoundTripper
	Relays RelayDialer
	// OutdatedRevision is that of a stored manifest that is older than the invitation, or zero. Any later manifest replaces the invitation's carriers.
	OutdatedRevision uint64
}

// route is one carrier and the key of the directory to which it leads.
type route struct {
	carrier
	directory ed25519.PublicKey
}

func (r route) isRelay() bool {
	_, isRelay := r.carrier.(*relayCarrier)
	return isRelay
}

// listDirectories returns those of the manifest, and those of the invitation if that may be newer.
func (c *Client) listDirectories() []identity.DirectoryEntry {
	switch manifest := c.Store.Get(); {
	case manifest == nil:
		return c.Invitation.Network.Directories
	case manifest.GetRevision() <= c.OutdatedRevision:
		return slices.Concat(manifest.Directories, c.Invitation.Network.Directories)
	default:
		return manifest.Directories
	}
}

// listRoutes returns one front or zone, then knownRelays and the invitation's relays, and then the other fronts and zones.
func (c *Client) listRoutes(knownRelays identity.RelayList) []route {
	directories := c.listDirectories()
	if len(directories) == 0 {
		return nil
	}
	var relays []route
	turn, firstIndex := make(chan struct{}, 1), rand.N(len(directories))
	listed := slices.Concat(knownRelays, c.Invitation.Relays)
	for index, relay := range listed {
		if directory := directories[(firstIndex+index)%len(directories)].SigningKey; slices.Index(listed, relay) == index {
			relays = append(relays, route{&relayCarrier{relay, directory, turn}, directory})
		}
	}
	routes := listOperatorRoutes(directories)
	return slices.Insert(routes, min(len(routes), 1), relays...)
}

// listOperatorRoutes lets fronts and zones alternate in random order, because a censor is likely to block all of one kind.
func listOperatorRoutes(directories []identity.DirectoryEntry) (routes []route) {
	var fronts, zones []route
	for _, directory := range directories {
		for _, text := range directory.Carriers {
			parsed, err := parseCarrier(text)
			kind := &fronts
			if _, isDNS := parsed.(dnsCarrier); isDNS {
				kind = &zones
			}
			if err == nil && !slices.ContainsFunc(*kind, func(r route) bool { return r.carrier == parsed && r.directory.Equal(directory.SigningKey) }) {
				*kind = slices.Insert(*kind, rand.N(len(*kind)+1), route{parsed, directory.SigningKey})
			}
		}
	}
	for index := range max(len(fronts), len(zones)) {
		for _, kind := range [][]route{fronts, zones} {
			if index < len(kind) {
				routes = append(routes, kind[index])
			}
		}
	}
	return routes
}

// HasCarriers reports whether LookUpCandidates has anything to try.
func (c *Client) HasCarriers() bool { return len(c.listRoutes(nil)) > 0 }

// LookUpCandidates races the carriers, which include knownRelays, and returns the first directory's answer after storing its manifest.
func (c *Client) LookUpCandidates(ctx context.Context, lookup discovery.LookupRequest, knownRelays ...identity.ListedRelay) (discovery.LookupResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	request := Request{Certificate: c.Invitation.Credential.Certificate, UserKey: c.Invitation.Credential.Key.Public, Lookup: lookup.Append(nil)}
	if manifest := c.Store.Get(); manifest != nil {
		request.Revision = manifest.GetRevision()
	}
	type result struct {
		response discovery.LookupResponse
		err      error
	}
	routes := c.listRoutes(knownRelays)
	if len(routes) == 0 {
		return discovery.LookupResponse{}, ErrNoCarrier
	}
	results := make(chan result, len(routes))
	var failures []error
	for startedCount := 0; len(failures) < len(routes); {
		var nextStart <-chan time.Time
		if startedCount < len(routes) {
			go func(r route) {
				response, err := c.sendRequest(ctx, r, request)
				if err != nil {
					err = fmt.Errorf("carrier %s: %w", r.carrier, discovery.StripLocalAddress(err))
				}
				results <- result{response, err}
			}(routes[startedCount])
			delay := carrierDelay
			if startedCount++; startedCount < len(routes) && routes[startedCount].isRelay() {
				delay = relayDelay
			}
			nextStart = time.After(delay)
		}
		select {
		case <-nextStart:
		case <-ctx.Done(): // A DNS query ends only at its own timeout.
			return discovery.LookupResponse{}, errors.Join(append(failures, ctx.Err())...)
		case last := <-results:
			if last.err == nil {
				return last.response, nil
			}
			failures = append(failures, last.err)
		}
	}
	return discovery.LookupResponse{}, errors.Join(failures...)
}

func (c *Client) sendRequest(ctx context.Context, r route, request Request) (discovery.LookupResponse, error) {
	sealed, responses, err := sealRequest(r.directory, request)
	if err == nil {
		sealed, err = r.exchangeMessages(ctx, c, sealed)
	}
	var response Response
	if err == nil {
		response, err = responses.openResponse(sealed)
	}
	if err == nil && len(response.Manifest) > 0 {
		err = discovery.StoreDownloadedManifest(c.Store, response.Manifest)
	}
	if err != nil {
		return discovery.LookupResponse{}, err
	}
	return discovery.ParseLookupResponse(response.Lookup)
}
