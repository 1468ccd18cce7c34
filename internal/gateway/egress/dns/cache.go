// Package dns resolves the names of origins, with a cache and a limit on each user's concurrent lookups.
package dns

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"time"
	"unsafe"

	dnswire "github.com/miekg/dns"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/wire"
)

const (
	maxTTL = time.Hour
	// negativeTTL applies to a name without addresses. An error is not cached.
	negativeTTL   = 5 * time.Second
	lookupTimeout = 8 * time.Second
	// The cache holds maxAnswerCount answers of up to maxAnswerSize bytes, and maxLargeAnswerCount larger ones.
	maxAnswerCount      = 1 << 16
	maxAnswerSize       = 768
	maxLargeAnswerCount = 512
	// maxAddressCount bounds the addresses that each connect compares with the egress policy. Answer.Records has all.
	maxAddressCount = 256
	// Per user and family, maxActiveCount lookups are active and maxQueuedCount wait. A lookup continues
	// after maxActiveDuration, but no longer counts as active, so that unanswered names do not block the others.
	maxActiveCount    = 128
	maxQueuedCount    = 4096
	maxActiveDuration = 250 * time.Millisecond
	// Beyond minRunningCount, a user runs fewer lookups per family than remain of Cache.runningLimit, which bounds the sockets of all users.
	minRunningCount = 8
	maxRunningCount = 2048
)

// ErrQueueFull reports that a user has too many pending lookups.
var ErrQueueFull = errors.New("the user's queue of name lookups is full")

// Question asks for the addresses of one family. Name is in the form of wire.NormalizeHost, and a backslash in it starts an escape sequence.
type Question struct {
	Name   string
	Family wire.Family
	// RecordType applies instead if Family is wire.FamilyAny. Such answers are not cached.
	RecordType uint16
}

// NewQuestion returns the Question for the records of name that have recordType.
func NewQuestion(name string, recordType uint16) Question {
	for _, family := range [...]wire.Family{wire.FamilyIPv4, wire.FamilyIPv6} {
		if question := (Question{Name: name, Family: family}); question.getRecordType() == recordType {
			return question
		}
	}
	return Question{Name: name, RecordType: recordType}
}

func (q Question) getRecordType() uint16 {
	return [...]uint16{wire.FamilyAny: q.RecordType, wire.FamilyIPv4: dnswire.TypeA, wire.FamilyIPv6: dnswire.TypeAAAA}[q.Family]
}

// Answer is the result of a lookup. A name without addresses is no error.
type Answer struct {
	Addresses []netip.Addr
	// Records is a DNS message with the name server's answer and authority sections, or nil.
	Records []byte
	// TTL is the remaining lifetime, and Age the time since Records arrived.
	TTL, Age time.Duration
	Err      error
	// IsNameError means that the name has no records of any type.
	IsNameError bool
}

// LookupFunc blocks until it has the answer, or ctx ends.
type LookupFunc func(ctx context.Context, question Question) Answer

type cachedAnswer struct {
	Answer
	storedAt time.Time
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
	// runningCount includes the lookups that are no longer active.
	activeCount, runningCount int
	waiting                   []request
}

// Cache stores answers for their TTL, and joins concurrent lookups of one question. It is safe for concurrent use.
type Cache struct {
	lookUp       LookupFunc
	runningLimit int
	// mutex guards the fields below it.
	mutex                 sync.Mutex
	answers, largeAnswers *lru.Cache[Question, cachedAnswer]
	pending               map[Question][]func(Answer)
	queues                map[queueKey]requestQueue
}

// NewCache returns an empty Cache of the answers of lookUp.
func NewCache(lookUp LookupFunc) *Cache {
	return &Cache{
		lookUp: lookUp, answers: lru.New[Question, cachedAnswer](maxAnswerCount), largeAnswers: lru.New[Question, cachedAnswer](maxLargeAnswerCount),
		runningLimit: maxRunningCount, pending: map[Question][]func(Answer){}, queues: map[queueKey]requestQueue{},
	}
}

// LimitSockets lowers the sockets that all users' lookups share to socketCount, but leaves room for one user's active lookups. It must precede Resolve.
func (c *Cache) LimitSockets(socketCount int) {
	c.runningLimit = min(c.runningLimit, max(socketCount/maxSocketCount, 2*maxActiveCount))
}

// Resolve calls done once: at once if the answer is cached, and otherwise on another goroutine.
// done must neither block nor modify the answer's slices.
func (c *Cache) Resolve(user wire.UserID, question Question, done func(Answer)) {
	c.submit(request{queueKey{user, question.Family}, question, time.Now().Add(lookupTimeout), done})
}

func (c *Cache) submit(submitted request) {
	if answer, isPending := c.findOrEnqueue(submitted); !isPending {
		submitted.done(answer)
	}
}

func (c *Cache) findAnswer(now time.Time, question Question) (answer Answer, found bool) {
	for _, answers := range [...]*lru.Cache[Question, cachedAnswer]{c.answers, c.largeAnswers} {
		if cached, _ := answers.Get(question); now.Sub(cached.storedAt) < cached.TTL {
			cached.Age = now.Sub(cached.storedAt)
			cached.TTL -= cached.Age
			return cached.Answer, true
		}
	}
	return answer, false
}

func (c *Cache) canStartLookup(queue requestQueue) bool {
	return queue.activeCount < maxActiveCount && queue.runningCount < max(c.runningLimit-len(c.pending), minRunningCount)
}

func (c *Cache) findOrEnqueue(submitted request) (answer Answer, isPending bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now, queue := time.Now(), c.queues[submitted.key]
	switch cached, isCached := c.findAnswer(now, submitted.question); {
	case isCached:
		return cached, false
	case c.pending[submitted.question] != nil:
	case now.After(submitted.deadline):
		return Answer{Err: context.DeadlineExceeded}, false
	case c.canStartLookup(queue):
		c.queues[submitted.key] = requestQueue{queue.activeCount + 1, queue.runningCount + 1, queue.waiting}
		go c.runLookup(submitted.key, submitted.question)
	case len(queue.waiting) < maxQueuedCount:
		queue.waiting = append(queue.waiting, submitted)
		c.queues[submitted.key] = queue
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
	deactivateLookup := sync.OnceFunc(func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		queue := c.queues[key]
		queue.activeCount--
		c.queues[key] = queue
	})
	defer time.AfterFunc(maxActiveDuration, func() {
		deactivateLookup()
		c.submitWaitingRequests(key)
	}).Stop()
	answer := c.lookUp(ctx, question)
	if len(answer.Addresses) == 0 {
		answer.TTL = negativeTTL
	}
	deactivateLookup()
	for _, done := range c.storeAnswer(key, question, answer) {
		done(answer)
	}
	c.submitWaitingRequests(key)
}

func (c *Cache) submitWaitingRequests(key queueKey) {
	for next, found := c.dequeue(key); found; next, found = c.dequeue(key) {
		c.submit(next)
	}
}

// storeAnswer ends a lookup and returns its callbacks.
func (c *Cache) storeAnswer(key queueKey, question Question, answer Answer) []func(Answer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch size := len(answer.Records) + len(answer.Addresses)*int(unsafe.Sizeof(netip.Addr{})); {
	case answer.Err != nil || question.RecordType != 0:
	case size <= maxAnswerSize:
		c.answers.Put(question, cachedAnswer{answer, time.Now()})
	default:
		c.largeAnswers.Put(question, cachedAnswer{answer, time.Now()})
	}
	callbacks, queue := c.pending[question], c.queues[key]
	delete(c.pending, question)
	queue.runningCount--
	c.queues[key] = queue
	return callbacks
}

// dequeue removes the oldest waiting request of key, if that may start a lookup.
func (c *Cache) dequeue(key queueKey) (next request, found bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch queue := c.queues[key]; {
	case len(queue.waiting) > 0 && c.canStartLookup(queue):
		next, queue.waiting = queue.waiting[0], queue.waiting[1:]
		c.queues[key] = queue
		return next, true
	case queue.runningCount == 0:
		delete(c.queues, key)
	}
	return next, false
}
