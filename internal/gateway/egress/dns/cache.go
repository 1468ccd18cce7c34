// Package dns resolves the names of origins, with a cache and a limit on each user's concurrent lookups.
package dns

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/wire"
)

const (
	maxTTL = time.Hour
	// negativeTTL applies to a name without addresses. An error is not cached.
	negativeTTL    = 5 * time.Second
	lookupTimeout  = 8 * time.Second
	maxAnswerCount = 1 << 16
	// maxAddressCount bounds the addresses of one Answer in the cache.
	maxAddressCount = 8
	// Per user and family, maxActiveCount lookups run and maxQueuedCount wait.
	maxActiveCount = 128
	maxQueuedCount = 4096
)

// ErrQueueFull reports that a user has too many pending lookups.
var ErrQueueFull = errors.New("the user's queue of name lookups is full")

// Question asks for the addresses of one family. Name is in the form of wire.NormalizeHost.
type Question struct {
	Name   string
	Family wire.Family
}

// Answer is the result of a lookup. A name without addresses is no error.
type Answer struct {
	Addresses []netip.Addr
	TTL       time.Duration
	Err       error
	// IsNameError means that the name has no records of any type.
	IsNameError bool
}

// LookupFunc blocks until it has the answer, or ctx ends.
type LookupFunc func(ctx context.Context, question Question) Answer

type cachedAnswer struct {
	addresses   []netip.Addr
	expiry      time.Time
	isNameError bool
}

// queueKey separates the families, so that unanswered AAAA queries delay no A query.
type queueKey struct {
	user   wire.UserID
	family wire.Family
}

type request struct {
	key      queueKey
	question Question
	deadline time.Time
	done     func(Answer)
}

type requestQueue struct {
	activeCount int
	waiting     []request
}

// Cache stores answers for their TTL, and joins concurrent lookups of one question. It is safe for concurrent use.
type Cache struct {
	lookUp LookupFunc
	// mutex guards the fields below it.
	mutex   sync.Mutex
	answers *lru.Cache[Question, cachedAnswer]
	pending map[Question][]func(Answer)
	queues  map[queueKey]requestQueue
}

// NewCache returns an empty Cache of the answers of lookUp.
func NewCache(lookUp LookupFunc) *Cache {
	return &Cache{
		lookUp: lookUp, answers: lru.New[Question, cachedAnswer](maxAnswerCount),
		pending: map[Question][]func(Answer){}, queues: map[queueKey]requestQueue{},
	}
}

// Resolve calls done once: at once if the answer is cached, and otherwise on another goroutine.
// done must neither block nor modify the addresses.
func (c *Cache) Resolve(user wire.UserID, question Question, done func(Answer)) {
	c.submit(request{queueKey{user, question.Family}, question, time.Now().Add(lookupTimeout), done})
}

func (c *Cache) submit(submitted request) {
	if answer, isPending := c.findOrEnqueue(submitted); !isPending {
		submitted.done(answer)
	}
}

func (c *Cache) findOrEnqueue(submitted request) (answer Answer, isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	cached, _ := c.answers.Get(submitted.question)
	switch now, queue := time.Now(), c.queues[submitted.key]; {
	case now.Before(cached.expiry):
		return Answer{Addresses: cached.addresses, TTL: cached.expiry.Sub(now), IsNameError: cached.isNameError}, false
	case c.pending[submitted.question] != nil:
	case now.After(submitted.deadline):
		return Answer{Err: context.DeadlineExceeded}, false
	case queue.activeCount < maxActiveCount:
		c.queues[submitted.key] = requestQueue{queue.activeCount + 1, queue.waiting}
		go c.runLookup(submitted.key, submitted.question)
	case len(queue.waiting) < maxQueuedCount:
		c.queues[submitted.key] = requestQueue{queue.activeCount, append(queue.waiting, submitted)}
		return Answer{}, true
	default:
		return Answer{Err: ErrQueueFull}, false
	}
	c.pending[submitted.question] = append(c.pending[submitted.question], submitted.done)
	return Answer{}, true
}

func (c *Cache) runLookup(key queueKey, question Question) {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	answer := c.lookUp(ctx, question)
	if answer.Addresses = slices.Clone(answer.Addresses[:min(len(answer.Addresses), maxAddressCount)]); len(answer.Addresses) == 0 {
		answer.TTL = negativeTTL
	}
	for _, done := range c.storeAnswer(key, question, answer) {
		done(answer)
	}
	for next, found := c.dequeue(key); found; next, found = c.dequeue(key) {
		c.submit(next)
	}
}

// storeAnswer ends a lookup and returns its callbacks.
func (c *Cache) storeAnswer(key queueKey, question Question, answer Answer) []func(Answer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if answer.Err == nil {
		c.answers.Put(question, cachedAnswer{answer.Addresses, time.Now().Add(answer.TTL), answer.IsNameError})
	}
	callbacks, queue := c.pending[question], c.queues[key]
	delete(c.pending, question)
	c.queues[key] = requestQueue{queue.activeCount - 1, queue.waiting}
	return callbacks
}

// dequeue removes the oldest waiting request of key, if that may start a lookup.
func (c *Cache) dequeue(key queueKey) (next request, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch queue := c.queues[key]; {
	case len(queue.waiting) > 0 && queue.activeCount < maxActiveCount:
		c.queues[key] = requestQueue{queue.activeCount, queue.waiting[1:]}
		return queue.waiting[0], true
	case queue.activeCount == 0:
		delete(c.queues, key)
	}
	return next, false
}
