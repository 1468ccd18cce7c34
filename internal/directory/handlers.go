package directory

import (
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"strconv"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const overloadRetryDelay = 5 * time.Second

var errUnauthorized = &discovery.StatusError{Code: http.StatusForbidden, Message: "the credential is invalid or revoked"}

func (s *Server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+discovery.LookupPath, s.wrapEndpoint(s.lookUpCandidates))
	mux.Handle("POST "+discovery.IntroductionsPath, s.wrapEndpoint(s.queueIntroductions))
	mux.Handle("GET "+discovery.IntroductionsPath, s.wrapEndpoint(s.takeIntroductions))
	mux.Handle("POST "+discovery.TablePath, s.wrapEndpoint(s.storeTable))
	mux.Handle("POST "+discovery.ManifestPath, s.wrapEndpoint(s.getNewerManifest))
	mux.Handle("PUT "+discovery.ManifestPath, s.wrapEndpoint(s.storeManifest))
	return mux
}

func (s *Server) admitUser(request *http.Request) error {
	isValid, isWithinLimit := s.users.admit(request.Header.Get("Authorization"), s.config.Store.Get())
	switch {
	case !isValid:
		return errUnauthorized
	case !isWithinLimit:
		s.metrics.refusals.Inc()
		return &discovery.StatusError{Code: http.StatusTooManyRequests, Message: "the user's request rate is too high", RetryAfter: overloadRetryDelay}
	case !s.limiter.admitRequest():
		s.metrics.refusals.Inc()
		return &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the directory is overloaded", RetryAfter: overloadRetryDelay}
	default:
		return nil
	}
}

var errNoTable = &discovery.StatusError{Code: http.StatusNotFound, Message: "the gateway has pushed no recent relay table"}

func (s *Server) lookUpCandidates(request *http.Request, buffer []byte) ([]byte, error) {
	s.metrics.lookupCount.Add(1)
	if err := s.admitUser(request); err != nil {
		return nil, err
	}
	body, err := readBody(request, discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	lookup, err := discovery.ParseLookupRequest(body)
	if err != nil {
		return nil, err
	}
	table := s.cells.findTable(lookup.Gateway)
	if table == nil {
		return nil, errNoTable
	}
	return table.AppendSample(buffer, lookup, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))), nil
}

func (s *Server) queueIntroductions(request *http.Request, _ []byte) ([]byte, error) {
	if err := s.admitUser(request); err != nil {
		return nil, err
	}
	body, err := readBody(request, discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	var batch discovery.IntroductionBatch
	if err := json.Unmarshal(body, &batch); err != nil {
		return nil, err
	}
	cell := s.cells.find(batch.Gateway)
	if cell == nil || time.Since(cell.table.Load().pushedAt) >= summaryLifetime {
		return nil, errNoTable
	}
	const maxBatchSize, maxSealedSize = 32, 128
	for _, introduction := range batch.Introductions[:min(len(batch.Introductions), maxBatchSize)] {
		if len(introduction.Sealed) > maxSealedSize {
			return nil, wire.ErrMalformed
		}
		select {
		case cell.introductions <- introduction:
			s.metrics.introductions.Inc()
		default:
			return nil, &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the introduction queue is full", RetryAfter: time.Second}
		}
	}
	return nil, nil
}

// identifyGateway returns the authenticated gateway, or zero. It verifies one signature per connection and manifest.
func (s *Server) identifyGateway(request *http.Request) wire.GatewayID {
	cached, authorization, manifest := &getConnection(request).gateway, request.Header.Get("Authorization"), s.config.Store.Get()
	if cached.manifest != manifest || cached.authorization != authorization {
		*cached = verifiedGateway{authorization, manifest, discovery.VerifyGatewayAuthorization(authorization, manifest, s.publicKey)}
	}
	return cached.id
}

func (s *Server) takeIntroductions(request *http.Request, _ []byte) ([]byte, error) {
	gateway := s.identifyGateway(request)
	if gateway == 0 {
		return nil, errUnauthorized
	}
	queue := s.cells.findOrCreate(gateway).introductions
	var introductions []discovery.Introduction
	timer := time.NewTimer(discovery.IntroductionPollDuration)
	defer timer.Stop()
	for {
		select {
		case introduction := <-queue:
			if introductions = append(introductions, introduction); len(introductions) == 1 {
				timer.Reset(5 * time.Millisecond) // Collect the rest of the sender's batch.
			}
		case <-timer.C:
			return json.Marshal(introductions)
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
	}
}

func (s *Server) storeTable(request *http.Request, _ []byte) ([]byte, error) {
	gateway := s.identifyGateway(request)
	if gateway == 0 {
		// A gateway that only a newer manifest lists needs the serial in the response, which a reset would discard.
		_, _ = io.CopyN(io.Discard, request.Body, discovery.MaxTableSize)
		return nil, errUnauthorized
	}
	body, err := readBody(request, discovery.MaxTableSize)
	if err != nil {
		return nil, err
	}
	table, err := discovery.ParseEncodedTable(body)
	if err != nil {
		return nil, err
	}
	table.Summary.Gateway = gateway
	s.cells.storeTable(table)
	return s.cells.encodeSummaries()
}

// getNewerManifest returns the signed manifest, unless the body holds a serial that is at least as high.
func (s *Server) getNewerManifest(request *http.Request, _ []byte) ([]byte, error) {
	body, err := readBody(request, discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	if serial, err := strconv.ParseUint(string(body), 10, 64); err == nil && serial >= s.config.Store.Get().Serial {
		return nil, nil
	}
	return s.config.Store.GetSigned(), nil
}

func (s *Server) storeManifest(request *http.Request, _ []byte) ([]byte, error) {
	size := min(max(request.ContentLength, 0), identity.MaxManifestSize)
	// Gateways are exempt, so that stalled anonymous uploads cannot keep a manifest from spreading.
	if size > discovery.MaxRequestSize && s.identifyGateway(request) == 0 {
		if !s.uploadBytes.TryAcquire(size) {
			return nil, &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "too many manifest uploads are in progress", RetryAfter: overloadRetryDelay}
		}
		defer s.uploadBytes.Release(size)
	}
	body, err := readBody(request, identity.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	// Verifying here keeps unauthenticated uploads away from the store's lock.
	current := s.config.Store.Get()
	uploaded, err := identity.VerifyManifest(body, current.RootKey)
	if err != nil {
		return nil, err
	}
	if uploaded.Serial == current.Serial && !reflect.DeepEqual(uploaded, current) {
		return nil, &discovery.StatusError{Code: http.StatusConflict, Message: "the directory has a different manifest with the same serial"}
	}
	return nil, s.config.Store.Update(body)
}
