package discovery

import (
	"context"
	"net/http"
	"time"

	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/identity"
)

const (
	// forwardTimeout leaves time for three replicas of which two are dead.
	forwardTimeout = 5 * time.Second
	// Each forwarded request costs the gateway and a directory one TLS handshake, and the gateway a descriptor per replica.
	maxForwardRate     = 400
	maxForwardingCount = 128
)

var errForwarderBusy = &StatusError{Code: http.StatusServiceUnavailable, Message: "the gateway forwards too many requests", RetryAfter: 2 * time.Second}

// Forwarder makes users' requests to the directories on a gateway's host. It is safe for concurrent use.
type Forwarder struct {
	store     *identity.ManifestStore
	dial      DialFunc
	limiter   *rate.Limiter
	slots     chan struct{}
	manifests *ManifestDownloads
}

// NewForwarder returns a gateway's Forwarder. The store must hold a manifest. A nil dial uses package net.
func NewForwarder(store *identity.ManifestStore, dial DialFunc) *Forwarder {
	return &Forwarder{store, dial, rate.NewLimiter(maxForwardRate, maxForwardRate), make(chan struct{}, maxForwardingCount), NewManifestDownloads(store)}
}

// Forward calls done exactly once, on any goroutine. The directory applies the limits of the certificate's user.
func (f *Forwarder) Forward(certificate identity.Certificate, request ForwardedRequest, done func(content []byte, err error)) {
	go func() { done(f.callDirectory(certificate, request)) }()
}

func (f *Forwarder) callDirectory(certificate identity.Certificate, request ForwardedRequest) ([]byte, error) {
	path := LookupPath
	switch request.Kind {
	case RequestManifest:
		return f.manifests.GetDownload(string(request.Body)), nil
	case RequestIntroductions:
		path = IntroductionsPath
	default:
	}
	select {
	case f.slots <- struct{}{}:
		defer func() { <-f.slots }()
	default:
		return nil, errForwarderBusy
	}
	if !f.limiter.Allow() {
		return nil, errForwarderBusy
	}
	ctx, cancel := context.WithTimeout(context.Background(), forwardTimeout)
	defer cancel()
	credential := identity.Credential{Certificate: certificate, Key: identity.KeyPair{Public: request.UserKey}}
	return NewClient(ctx, nil, f.store, credential, f.dial).post(path, request.Body)
}
