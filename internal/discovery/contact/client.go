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
	// carrierDelay is the time after which the next carrier is tried as well.
	carrierDelay    = 500 * time.Millisecond
	exchangeTimeout = 20 * time.Second
)

// ErrNoCarrier means that the operator has set up no carrier.
var ErrNoCarrier = errors.New("the network lists no carrier")

// Client makes a sender's contacts. It holds no connection or goroutine between them.
type Client struct {
	// Store may be empty, and receives any newer manifest.
	Store      *identity.ManifestStore
	Invitation identity.Invitation
	// Dialer has the resolver of the DNS carriers, and Fronts makes the requests to the HTTPS carriers.
	Dialer net.Dialer
	Fronts http.RoundTripper
}

// route is one carrier and the key of the directory to which it leads.
type route struct {
	carrier
	directory ed25519.PublicKey
}

// listRoutes returns the carriers of the manifest and the invitation, either of which may be the newer one.
// Fronts and zones alternate in random order, because a censor is likely to block all of one kind.
func (c *Client) listRoutes() (routes []route) {
	directories := c.Invitation.Network.Directories
	if manifest := c.Store.Get(); manifest != nil {
		directories = slices.Concat(manifest.Directories, directories)
	}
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
func (c *Client) HasCarriers() bool { return len(c.listRoutes()) > 0 }

// LookUpCandidates races the carriers, and returns the first directory's answer after storing its manifest.
func (c *Client) LookUpCandidates(ctx context.Context, lookup discovery.LookupRequest) (discovery.LookupResponse, error) {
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
	routes := c.listRoutes()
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
			startedCount, nextStart = startedCount+1, time.After(carrierDelay)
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
