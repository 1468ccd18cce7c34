package gateway

import (
	"bytes"
	"crypto/sha256"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

const (
	maxRunningHandshakes = 4
	maxWaitingHandshakes = 4096
	// maxWaitingPerRelay keeps a flood through one relay from filling the queue.
	maxWaitingPerRelay = 128
	maxReturnPathCount = 4
	maxLimitCount      = 1 << 17
	// handshakeLifetime is how long a response is repeated, and its session waits for a first packet.
	handshakeLifetime = 10 * time.Second
)

// attachmentLimit bounds the handshakes, and the resets, that one attachment of one relay causes.
var attachmentLimit = machine.RateLimit{PerSecond: 1, Burst: 3}

// relayHandshakeLimit applies on each shard, because a relay chooses its attachment IDs.
var relayHandshakeLimit = machine.RateLimit{PerSecond: 200, Burst: 400}

// returnPath leads back to a sender that has no session.
type returnPath struct {
	relay netip.AddrPort
	route wire.Route
}

// requestDigest identifies the copies of a handshake request.
type requestDigest [sha256.Size]byte

// pendingHandshake merges the copies of one request, which arrive through several relays.
type pendingHandshake struct {
	digest requestDigest
	// request and returnPaths are released once there is a response.
	request     []byte
	returnPaths []returnPath
	response    []byte
	expiresAt   machine.Time
}

// handshakeQueue keeps public-key operations off the event loop.
type handshakeQueue struct {
	byRequest         map[requestDigest]*pendingHandshake
	waiting, answered []*pendingHandshake
	waitingByRelay    map[netip.AddrPort]int
	limits            map[returnPath]machine.TokenBucket
	runningCount      int
}

func newHandshakeQueue() handshakeQueue {
	return handshakeQueue{
		byRequest: map[requestDigest]*pendingHandshake{}, waitingByRelay: map[netip.AddrPort]int{}, limits: map[returnPath]machine.TokenBucket{},
	}
}

func (q *handshakeQueue) admit(now machine.Time, relay netip.AddrPort, route wire.Route) bool {
	route.Session = 0
	return q.takeToken(now, returnPath{relay, route}, attachmentLimit)
}

func (q *handshakeQueue) takeToken(now machine.Time, key returnPath, limit machine.RateLimit) bool {
	bucket := q.limits[key]
	if !bucket.Take(now, limit, 1) {
		return false
	}
	if len(q.limits) == maxLimitCount {
		clear(q.limits)
	}
	q.limits[key] = bucket
	return true
}

func (q *handshakeQueue) expire(now machine.Time) {
	for len(q.answered) > 0 && now >= q.answered[0].expiresAt {
		delete(q.byRequest, q.answered[0].digest)
		q.answered[0] = nil
		q.answered = q.answered[1:]
	}
}

func (s *shard) handleHandshake(now machine.Time, relay netip.AddrPort, route wire.Route, request []byte) {
	queue, path, digest := &s.handshakes, returnPath{relay, route}, requestDigest(sha256.Sum256(request))
	switch pending := queue.byRequest[digest]; {
	case pending == nil && len(queue.waiting) < maxWaitingHandshakes && queue.waitingByRelay[relay] < maxWaitingPerRelay:
		pending = &pendingHandshake{digest: digest, request: bytes.Clone(request), returnPaths: []returnPath{path}}
		queue.byRequest[digest] = pending
		queue.waiting = append(queue.waiting, pending)
		queue.waitingByRelay[relay]++
		s.startHandshakes(now)
	case pending == nil:
		s.totals.Transport.RejectedPackets++
	case pending.response != nil:
		s.sendHandshakeResponse(path, pending.response)
	case len(pending.returnPaths) < maxReturnPathCount:
		pending.returnPaths = append(pending.returnPaths, path)
	}
}

func (s *shard) startHandshakes(now machine.Time) {
	for queue := &s.handshakes; queue.runningCount < maxRunningHandshakes && len(queue.waiting) > 0; {
		pending := queue.waiting[0]
		queue.waiting[0] = nil
		queue.waiting = queue.waiting[1:]
		relay := pending.returnPaths[0].relay
		if queue.waitingByRelay[relay]--; queue.waitingByRelay[relay] == 0 {
			delete(queue.waitingByRelay, relay)
		}
		queue.runningCount++
		s.runHandshake(now, pending)
	}
}

func (s *shard) runHandshake(now machine.Time, pending *pendingHandshake) {
	gateway := s.gateway
	checkUser := func(user wire.UserID) handshake.Refusal { return gateway.admitSession(now, user) }
	id, seed := s.drawSessionID(), s.entropy.DrawSeed()
	var acceptance handshake.Acceptance
	var err error
	s.host.Offload(func() {
		acceptance, err = handshake.Respond(gateway.getWallTime(now), gateway.config.Key.Exchange, gateway.manifest.Load(), pending.request, id, checkUser, seed)
		clear(seed[:])
	}, func(now machine.Time) {
		queue := &s.handshakes
		queue.runningCount--
		defer s.startHandshakes(now)
		defer acceptance.Keys.Erase()
		if err != nil || s.sessionsByID[id] != nil {
			s.totals.Transport.RejectedPackets++
			delete(queue.byRequest, pending.digest)
			return
		}
		s.totals.HandshakeCount++
		if acceptance.Reason == wire.ReasonNone {
			s.addSession(now, id, &acceptance.Keys, acceptance.Certificate, s.holdSession(id, &acceptance)).sendIdleBudget(now)
		}
		pending.response, pending.expiresAt = acceptance.Response, now.Add(handshakeLifetime/2)
		queue.answered = append(queue.answered, pending)
		for _, path := range pending.returnPaths {
			s.sendHandshakeResponse(path, pending.response)
		}
		pending.request, pending.returnPaths = nil, nil
	})
}

// drawSessionID returns a random ID that belongs to this shard.
func (s *shard) drawSessionID() wire.SessionID {
	for {
		if id := wire.SessionID(s.random.Uint32()); s.gateway.getShardIndex(id) == s.index {
			return id
		}
	}
}

func (s *shard) sendHandshakeResponse(path returnPath, response []byte) {
	path.route.Type = wire.TypeHandshakeResponse
	s.host.Send(path.relay, append(path.route.Append(s.host.GetSendBuffer()), response...))
}
