package directory

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

const (
	// maxUploadCount bounds the large manifest uploads in progress, which anyone may start.
	maxUploadCount = 8
	// maxUpdateCount bounds the downloads of senders and relays that have an older manifest, and can therefore wait.
	maxUpdateCount = 512
)

// manifestDownloads holds the compressed forms of one manifest, which are built at their first use.
type manifestDownloads struct{ getPublic, getWithPolicy func() []byte }

// manifestService serves the endpoints through which the manifest and the policy spread.
type manifestService struct {
	uploads, updates *transferLimiter
	downloads        atomic.Pointer[manifestDownloads]
	gatewayKeys      recentGatewayKeys
}

func newManifestService(store *identity.ManifestStore) *manifestService {
	service := &manifestService{uploads: newTransferLimiter(maxUploadCount), updates: newTransferLimiter(maxUpdateCount)}
	store.Subscribe(func(manifest *identity.Manifest) {
		service.gatewayKeys.applyManifest(manifest, time.Now())
		signed := store.GetSigned()
		service.downloads.Store(&manifestDownloads{
			getPublic:     sync.OnceValue(func() []byte { return discovery.CompressManifest(identity.StripPolicy(signed)) }),
			getWithPolicy: sync.OnceValue(func() []byte { return discovery.CompressManifest(signed) }),
		})
	})
	return service
}

// isOperator reports whether the request comes from a gateway, a directory, or the holder of a signing key.
func (s *Server) isOperator(request *apiRequest) bool {
	return discovery.VerifyOperatorAuthorization(request.Header.Get("Authorization"), s.config.Store.Get().IsOperatorKey, s.publicKey)
}

// mayReadPolicy also accepts issuers, which must date an invitation after the user's revocation, and draining former gateways.
func (s *Server) mayReadPolicy(key ed25519.PublicKey) bool {
	manifest := s.config.Store.Get()
	return manifest.IsOperatorKey(key) || manifest.IsIssuingKey(key) || s.manifests.gatewayKeys.isRecent(key, time.Now())
}

func (s *Server) getVersion() ([]byte, error) { return json.Marshal(s.config.Store.GetVersionReport()) }

// getNewerManifest returns the compressed manifest, unless the body holds a revision that is at least as high.
func (s *Server) getNewerManifest(request *apiRequest) ([]byte, error) {
	body, err := request.readBody(discovery.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	switch revision, err := strconv.ParseUint(string(body), 10, 64); {
	case err == nil && revision >= s.config.Store.Get().GetRevision():
		return nil, nil
	case discovery.VerifyOperatorAuthorization(request.Header.Get("Authorization"), s.mayReadPolicy, s.publicKey):
		return s.manifests.downloads.Load().getWithPolicy(), nil
	case revision > 0:
		if err := request.connection.admitTransfer(s.manifests.updates); err != nil {
			s.metrics.refusals.Add(1)
			return nil, err
		}
	}
	return s.manifests.downloads.Load().getPublic(), nil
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

// storeManifest succeeds only once the manifest is durable, because `publish` counts the successes.
func (s *Server) storeManifest(request *apiRequest) error {
	store := s.config.Store
	body, err := s.readUpload(request, identity.MaxManifestSize)
	if err != nil {
		return err
	}
	// Verifying here keeps unauthenticated uploads away from the store's lock.
	uploaded, err := identity.VerifyManifest(body, store.Get().GetNetwork().RootKey)
	if err != nil {
		return err
	} else if !uploaded.HasPolicy() {
		return errors.New("the manifest lacks its policy, as a sender's or relay's copy does")
	}
	var decided identity.Version
	agreement := identity.Agreement{IsPublished: request.URL.Query().Has(discovery.PublishedParameter)}
	if request.URL.Query().Get(discovery.ForceParameter) == "true" {
		agreement.ForcedEpoch = uploaded.GetVersion().Epoch
	}
	if agreement.ForcedEpoch > store.Get().GetVersion().Epoch {
		decided = uploaded.GetVersion() // The replaced key may have signed anything.
	}
	if err := store.Overrule(body, decided, agreement.ForcedEpoch); errors.Is(err, identity.ErrConflict) {
		return &discovery.StatusError{Code: http.StatusConflict, Message: err.Error()}
	} else if err != nil || request.URL.Query().Has(discovery.AsyncParameter) {
		return err
	}
	store.RecordAgreement(uploaded.GetVersion(), agreement)
	if err := store.Flush(); err != nil {
		s.config.Logger.Warn("cannot store the manifest", "error", err)
		return &discovery.StatusError{Code: http.StatusInsufficientStorage, Message: "the directory uses the manifest, but cannot write it to its disk"}
	}
	return nil
}
