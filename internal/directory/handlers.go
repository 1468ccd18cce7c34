package directory

import (
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const overloadRetryDelay = 5 * time.Second

// endpoint answers a request's body. A *discovery.StatusError selects the status; other errors are bad requests.
type endpoint func(request *http.Request, body []byte) ([]byte, error)

var errUnauthorized = &discovery.StatusError{Code: http.StatusForbidden, Message: "the credential is invalid or revoked"}

func (s *Server) buildHandler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST "+discovery.LookupPath, s.wrap(discovery.MaxRequestSize, s.lookUp))
	mux.Handle("POST "+discovery.IntroductionsPath, s.wrap(discovery.MaxRequestSize, s.queueIntroductions))
	mux.Handle("GET "+discovery.IntroductionsPath, s.wrap(0, s.takeIntroductions))
	mux.Handle("POST "+discovery.TablePath, s.wrap(discovery.MaxTableSize, s.storeTable))
	mux.Handle("POST "+discovery.ManifestPath, s.wrap(discovery.MaxRequestSize, s.getNewerManifest))
	mux.Handle("PUT "+discovery.ManifestPath, s.wrap(identity.MaxManifestSize, s.storeManifest))
	return mux
}

func (s *Server) wrap(maxBodySize int64, handle endpoint) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		content, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize))
		if err == nil {
			content, err = handle(request, content)
		}
		header := writer.Header()
		header.Set(discovery.SerialHeader, strconv.FormatUint(s.config.Store.Get().Serial, 10))
		if refusal, isRefusal := errors.AsType[*discovery.StatusError](err); isRefusal {
			header.Set("Retry-After", strconv.Itoa(int(refusal.RetryAfter.Seconds())))
			http.Error(writer, refusal.Message, refusal.Code)
		} else if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
		} else {
			header.Set("Content-Type", "application/octet-stream")
			header.Set("Content-Length", strconv.Itoa(len(content)))
			_, _ = writer.Write(content) // A client that has left needs no answer.
		}
	}
}

func (s *Server) admitUser(request *http.Request) error {
	isValid, isWithinLimit := s.users.admit(request.Header.Get("Authorization"), s.config.Store.Get())
	switch {
	case !isValid:
		return errUnauthorized
	case !isWithinLimit:
		s.metrics.refusals.Inc()
		return &discovery.StatusError{Code: http.StatusTooManyRequests, Message: "the user's request rate is too high", RetryAfter: overloadRetryDelay}
	case !s.limiter.Allow():
		s.metrics.refusals.Inc()
		return &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the directory is overloaded", RetryAfter: overloadRetryDelay}
	default:
		return nil
	}
}

var errNoTable = &discovery.StatusError{Code: http.StatusNotFound, Message: "the gateway has pushed no recent relay table"}

func (s *Server) lookUp(request *http.Request, body []byte) ([]byte, error) {
	s.metrics.lookupCount.Add(1)
	if err := s.admitUser(request); err != nil {
		return nil, err
	}
	lookup, err := discovery.ParseLookupRequest(body)
	if err != nil {
		return nil, err
	}
	sampler := s.cells.findSampler(lookup.Gateway)
	if sampler == nil {
		return nil, errNoTable
	}
	candidates := sampler.Sample(lookup, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
	content := make([]byte, 0, 64*len(candidates))
	for index := range candidates {
		content = candidates[index].Append(content)
	}
	return content, nil
}

func (s *Server) queueIntroductions(request *http.Request, body []byte) ([]byte, error) {
	if err := s.admitUser(request); err != nil {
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

func (s *Server) identifyGateway(request *http.Request) wire.GatewayID {
	return discovery.VerifyGatewayAuthorization(request.Header.Get("Authorization"), s.config.Store.Get(), s.publicKey)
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

func (s *Server) storeTable(request *http.Request, body []byte) ([]byte, error) {
	gateway := s.identifyGateway(request)
	if gateway == 0 {
		return nil, errUnauthorized
	}
	table, err := discovery.ParseCellTable(body)
	if err != nil {
		return nil, err
	}
	table.Summary.Gateway = gateway
	s.cells.storeTable(table)
	return s.cells.encodeSummaries()
}

// getNewerManifest returns the signed manifest, unless body holds a serial that is at least as high.
func (s *Server) getNewerManifest(_ *http.Request, body []byte) ([]byte, error) {
	if serial, err := strconv.ParseUint(string(body), 10, 64); err == nil && serial >= s.config.Store.Get().Serial {
		return nil, nil
	}
	return s.config.Store.GetSigned(), nil
}

func (s *Server) storeManifest(_ *http.Request, body []byte) ([]byte, error) {
	return nil, s.config.Store.Update(body)
}
