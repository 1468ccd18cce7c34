package directory

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

const overloadRetryDelay = 5 * time.Second

// userRetryDelay refills the requests of one start. With its jitter it is shorter than the wait of an open.
const userRetryDelay = 2 * time.Second

var errUnauthorized = &discovery.StatusError{Code: http.StatusForbidden, Message: "the credential is invalid or revoked"}

// routeRequest returns the response's body, which it may append to the empty buffer.
func (s *Server) routeRequest(ctx context.Context, request *apiRequest, buffer []byte) ([]byte, error) {
	switch method, path := request.Method, request.URL.Path; {
	case method == http.MethodPost && path == discovery.LookupPath:
		return s.lookUpCandidates(request, buffer)
	case method == http.MethodPost && path == discovery.ContactPath:
		return s.serveContact(request)
	case method == http.MethodPost && path == discovery.IntroductionsPath:
		return s.queueIntroductions(request)
	case method == http.MethodGet && path == discovery.IntroductionsPath:
		return s.takeIntroductions(ctx, request)
	case method == http.MethodPost && path == discovery.TablePath:
		return s.storeTable(request, buffer)
	case method == http.MethodPost && path == discovery.ManifestPath:
		return s.getNewerManifest(request)
	case method == http.MethodPut && path == discovery.RecordsPath:
		return s.storeRecords(request)
	case method == http.MethodPost && path == discovery.RecordsPath:
		return s.getMissingRecords(request)
	case method == http.MethodPost && path == discovery.PortPath:
		return nil, s.bindRequestedPort(ctx, request)
	case method == http.MethodGet && path == discovery.SummaryPath:
		return s.getSummary(request)
	case method == http.MethodPost && path == discovery.ReportPath:
		return s.answerReportRequest(ctx, request)
	case method == http.MethodPost && path == discovery.QueriesPath:
		return s.pollQueries(ctx, request)
	default:
		return nil, &discovery.StatusError{Code: http.StatusNotFound, Message: "no endpoint has this method and path: the client may need an upgrade"}
	}
}

func (s *Server) admitUser(authorization string) (wire.UserID, error) {
	user, isValid, isWithinLimit := s.users.admit(authorization, s.config.Store.Get())
	switch {
	case !isValid:
		return 0, errUnauthorized
	case !isWithinLimit:
		s.metrics.refusals.Add(1)
		return 0, &discovery.StatusError{Code: http.StatusTooManyRequests, Message: "the user's request rate is too high", RetryAfter: userRetryDelay}
	case !s.limiter.admitRequest():
		s.metrics.refusals.Add(1)
		return 0, &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the directory is overloaded", RetryAfter: overloadRetryDelay}
	default:
		return user, nil
	}
}

var errNoTable = &discovery.StatusError{Code: http.StatusNotFound, Message: "the gateway has pushed no recent relay table"}

func (s *Server) lookUpCandidates(request *apiRequest, buffer []byte) ([]byte, error) {
	s.metrics.lookupCount.Add(1)
	user, err := s.admitUser(request.Header.Get("Authorization"))
	if err != nil {
		return nil, err
	}
	body, err := request.readBody(discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	lookup, err := discovery.ParseLookupRequest(body)
	if err != nil {
		return nil, err
	}
	return s.appendLookupResponse(buffer, user, lookup)
}

func (s *Server) appendLookupResponse(buffer []byte, user wire.UserID, lookup discovery.LookupRequest) ([]byte, error) {
	lookup.IsArriving = lookup.IsArriving && s.users.takeArrival(user)
	return s.cells.AppendLookupResponse(buffer, s.config.Store.Get(), user, lookup, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

func (s *Server) queueIntroductions(request *apiRequest) ([]byte, error) {
	if _, err := s.admitUser(request.Header.Get("Authorization")); err != nil {
		return nil, err
	}
	body, err := request.readBody(discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	var batch discovery.IntroductionBatch
	if err := json.Unmarshal(body, &batch); err != nil {
		return nil, err
	}
	cell := s.cells.find(batch.Gateway)
	if cell == nil || cell.table.Load().getSilence(s.cells.getTime()) >= summaryLifetime {
		return nil, errNoTable
	}
	const maxBatchSize, maxSealedSize = 32, 255
	for _, introduction := range batch.Introductions[:min(len(batch.Introductions), maxBatchSize)] {
		if len(introduction.Sealed) > maxSealedSize {
			return nil, wire.ErrMalformed
		}
		if !cell.introductions.addIntroduction(introduction) {
			return nil, &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the introduction queue is full", RetryAfter: time.Second}
		}
		s.metrics.introductions.Add(1)
	}
	return nil, nil
}

// identifyGateway returns the authenticated gateway, or zero. It verifies one signature per connection and manifest.
func (s *Server) identifyGateway(request *apiRequest) wire.GatewayID {
	cached, authorization, manifest := &request.connection.gateway, request.Header.Get("Authorization"), s.config.Store.Get()
	if cached.manifest != manifest || cached.authorization != authorization {
		*cached = verifiedGateway{authorization, manifest, discovery.VerifyGatewayAuthorization(authorization, manifest, s.publicKey)}
		if cached.id != 0 {
			s.sockets.moveSocket(request.connection.socket, sourceKey{gateway: cached.id})
		}
	}
	return cached.id
}

func (s *Server) takeIntroductions(ctx context.Context, request *apiRequest) ([]byte, error) {
	gateway, err := s.identifyPoller(request)
	if err != nil {
		return nil, err
	}
	ctx, stopWatching := request.connection.watchDisconnection(ctx)
	defer stopWatching()
	queue := &s.cells.findOrCreate(gateway).introductions
	timer := time.NewTimer(discovery.IntroductionPollDuration)
	defer timer.Stop()
	for ready := queue.ready; ; ready = nil {
		select {
		case <-ready:
			timer.Reset(5 * time.Millisecond) // Collect the rest of the sender's batch.
		case <-timer.C:
			return json.Marshal(queue.takePending())
		case <-ctx.Done():
			queue.signalReady() // This poll may have consumed the signal that the next one needs.
			return nil, ctx.Err()
		}
	}
}

func (s *Server) storeTable(request *apiRequest, buffer []byte) ([]byte, error) {
	gateway := s.identifyGateway(request)
	if gateway == 0 {
		// A gateway that only a newer manifest lists needs the response, which a reset would discard.
		request.discardBody(discovery.MaxTableSize)
		return nil, errUnauthorized
	}
	body, err := request.readBody(discovery.MaxTableSize)
	if err != nil {
		return nil, err
	}
	table, err := discovery.ParseEncodedTable(body)
	if err != nil {
		return nil, err
	}
	instance := gatewayInstance{request.URL.Query().Get(discovery.InstanceParameter), request.connection.socket, table.Summary.RelayCount, time.Now()}
	if err := s.instances.claimGateway(gateway, instance); err != nil {
		return nil, err
	}
	table.Summary.Gateway = gateway
	s.cells.StoreTable(table)
	cursor, err := strconv.ParseUint(cmp.Or(request.URL.Query().Get(discovery.CursorParameter), "0"), 10, 64)
	if err != nil {
		return nil, fmt.Errorf("parameter %s: %w", discovery.CursorParameter, err)
	}
	return s.cells.AppendSummaries(buffer, cursor, table.Summary), nil
}
