package directory

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

const (
	// maxUploadCount bounds the large manifest uploads in progress, which anyone may start.
	maxUploadCount = 8
	// maxAnonymousUploadSize bounds each upload without an operator key.
	maxAnonymousUploadSize = 16 << 20
	// maxUpdateCount bounds the downloads of senders and relays that have an older manifest, and can therefore wait.
	maxUpdateCount = 512
)

// manifestService serves the endpoints through which the manifest and the policy spread.
type manifestService struct {
	uploads, updates *transferLimiter
	downloads        *discovery.ManifestDownloads
	gatewayKeys      recentGatewayKeys
}

func newManifestService(store *identity.ManifestStore) *manifestService {
	service := &manifestService{uploads: newTransferLimiter(maxUploadCount), updates: newTransferLimiter(maxUpdateCount), downloads: discovery.NewManifestDownloads(store)}
	store.Subscribe(func(manifest *identity.Manifest) { service.gatewayKeys.applyManifest(manifest, time.Now()) })
	return service
}

func (m *manifestService) getCompressedManifest() []byte { return m.downloads.GetDownload("") }

// isOperator reports whether the request comes from a gateway, a directory, or the holder of a signing key.
func (s *Server) isOperator(request *apiRequest) bool {
	return discovery.VerifyOperatorAuthorization(request.Header.Get("Authorization"), s.config.Store.Get().IsOperatorKey, s.publicKey)
}

// mayReadPolicy also accepts issuers, which must date an invitation after the user's revocation, and draining former gateways.
func (s *Server) mayReadPolicy(key ed25519.PublicKey) bool {
	manifest := s.config.Store.Get()
	return manifest.IsOperatorKey(key) || manifest.IsIssuingKey(key) || s.manifests.gatewayKeys.isRecent(key, time.Now())
}

func (s *Server) getSummary(*apiRequest) ([]byte, error) {
	return json.Marshal(s.config.Store.GetRecords().GetSummary())
}

// getMissingRecords returns what the set with the summary in the body lacks.
func (s *Server) getMissingRecords(request *apiRequest) ([]byte, error) {
	body, err := request.readBody(discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	} else if !discovery.VerifyOperatorAuthorization(request.Header.Get("Authorization"), s.mayReadPolicy, s.publicKey) {
		return nil, &discovery.StatusError{Code: http.StatusForbidden, Message: "the manifest does not list the key of the request"}
	}
	var summary identity.Summary
	if err := json.Unmarshal(body, &summary); err != nil {
		return nil, err
	}
	return s.config.Store.GetRecords().EncodeMissing(summary), nil
}

// getNewerManifest returns the manifest or its difference to the caller's, unless the body holds a revision that is at least as high.
func (s *Server) getNewerManifest(request *apiRequest) ([]byte, error) {
	body, err := request.readBody(discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	switch revision, err := strconv.ParseUint(string(body), 10, 64); {
	case err == nil && revision >= s.config.Store.Get().GetRevision():
		return nil, nil
	case revision > 0:
		if err := request.connection.admitTransfer(s.manifests.updates); err != nil {
			s.metrics.refusals.Add(1)
			return nil, err
		}
	}
	return s.manifests.downloads.GetDownload(request.URL.Query().Get(discovery.BaseParameter)), nil
}

func (s *Server) readUpload(request *apiRequest, maxSize int64) ([]byte, error) {
	// The operator is exempt, so that stalled anonymous uploads cannot keep a revocation from spreading.
	if request.ContentLength > discovery.MaxRequestSize && !s.isOperator(request) {
		if err := request.connection.admitTransfer(s.manifests.uploads); err != nil {
			return nil, err
		}
	}
	return request.readBody(maxSize)
}

// storeRecords succeeds only once the result is durable, because `publish` counts the successes. It returns that result's summary.
func (s *Server) storeRecords(request *apiRequest) ([]byte, error) {
	store, isOperator := s.config.Store, s.isOperator(request)
	if request.ContentLength > maxAnonymousUploadSize && !isOperator {
		request.discardBody(identity.MaxManifestSize)
		return nil, &discovery.StatusError{Code: http.StatusForbidden, Message: fmt.Sprintf("an upload of more than %d bytes needs the current root.key or policy.key", maxAnonymousUploadSize)}
	}
	body, err := s.readUpload(request, identity.MaxManifestSize)
	if err != nil {
		return nil, err
	}
	switch err := store.Merge(body, isOperator); {
	case errors.Is(err, identity.ErrReplacedSigner):
		return nil, &discovery.StatusError{Code: http.StatusForbidden, Message: err.Error()}
	case err != nil && !errors.Is(err, identity.ErrOutdatedManifest):
		return nil, err
	}
	summary := store.GetRecords().GetSummary()
	if !request.URL.Query().Has(discovery.AsyncParameter) {
		if err := store.Flush(); err != nil {
			s.config.Logger.Warn("cannot store the manifest", "error", err)
			return nil, &discovery.StatusError{Code: http.StatusInsufficientStorage, Message: "the directory uses the manifest, but cannot write it to its disk"}
		}
	}
	return json.Marshal(summary)
}
