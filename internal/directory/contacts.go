package directory

import (
	"crypto/ed25519"
	"net/http"
	"runtime"
	"sync"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/discovery/contact"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
)

const (
	// maxContactsPerCore keeps the cryptography that strangers can cause through carriers to about a fifth of the CPU time.
	maxContactsPerCore = 1000
	// rememberedContactCount bounds the answered requests whose replays are recognized.
	rememberedContactCount = 1 << 17
)

var (
	errContactOverload = &discovery.StatusError{Code: http.StatusServiceUnavailable, Message: "the directory is overloaded", RetryAfter: overloadRetryDelay}
	errReplayedContact = &discovery.StatusError{Code: http.StatusConflict, Message: "the request has been answered before"}
)

// contactService answers the sealed lookups that carriers bring.
type contactService struct {
	opener  contact.Opener
	limiter requestLimiter

	// answered keeps a carrier from using up a user's rate limit with replays.
	mutex    sync.Mutex
	answered *lru.Cache[[32]byte, struct{}]
}

func newContactService(key ed25519.PrivateKey) (*contactService, error) {
	opener, err := contact.NewOpener(key)
	maxRate := float64(maxContactsPerCore * runtime.GOMAXPROCS(0))
	return &contactService{
		opener: opener, limiter: requestLimiter{limit: machine.RateLimit{PerSecond: maxRate, Burst: maxRate / 4}}, answered: lru.New[[32]byte, struct{}](rememberedContactCount),
	}, err
}

func (c *contactService) isAnswered(id [32]byte) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, found := c.answered.Get(id)
	return found
}

func (c *contactService) markAnswered(id [32]byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.answered.Put(id, struct{}{})
}

func (s *Server) serveContact(request *apiRequest) ([]byte, error) {
	sealed, err := request.readBody(contact.MaxRequestSize)
	if err != nil {
		return nil, err
	}
	return s.AnswerContact(sealed)
}

// AnswerContact returns the sealed response to a carrier's request, which may hold a refusal. It is safe for concurrent use.
func (s *Server) AnswerContact(sealed []byte) ([]byte, error) {
	if !s.contacts.limiter.admitRequest() {
		s.metrics.refusals.Add(1)
		return nil, errContactOverload
	}
	request, err := s.contacts.opener.OpenRequest(sealed)
	if err != nil {
		return nil, err
	} else if s.contacts.isAnswered(request.ID) {
		return nil, errReplayedContact
	}
	s.metrics.lookupCount.Add(1)
	manifest := s.config.Store.Get()
	response, err := s.buildContactResponse(manifest, request)
	return request.SealResponse(manifest.GetRevision(), response, err), nil
}

func (s *Server) buildContactResponse(manifest *identity.Manifest, request contact.OpenedRequest) (response contact.Response, err error) {
	lookup, err := discovery.ParseLookupRequest(request.Lookup)
	if err != nil {
		return response, &discovery.StatusError{Code: http.StatusBadRequest, Message: err.Error()}
	}
	user, err := s.admitUser(discovery.BuildUserAuthorization(identity.Credential{Certificate: request.Certificate, Key: identity.KeyPair{Public: request.UserKey}}))
	if err != nil {
		return response, err
	}
	if s.contacts.markAnswered(request.ID); request.Revision < manifest.GetRevision() {
		response.Manifest = s.manifests.getCompressedManifest()
	}
	response.Lookup, err = s.appendLookupResponse(nil, user, lookup)
	return response, err
}
