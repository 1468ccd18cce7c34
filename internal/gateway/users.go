package gateway

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/gateway/offer"
	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const (
	// MaxBusySessionCount is the most sessions of one credential that have flows. The opens of a further one are refused.
	MaxBusySessionCount = 16
	// maxUserSessionCount includes the sessions without flows. A further session ends the oldest of those.
	maxUserSessionCount = 2 * MaxBusySessionCount
	// userRetention keeps a user's budgets after the last session, so that reconnecting does not refill them.
	userRetention = 5 * time.Minute
)

// user is what all sessions of one credential share, across shards.
type user struct {
	relaystate.User
	flowCount, busySessionCount atomic.Int64
	// activeAt is the machine.Time of the user's admission, or of its last packet.
	activeAt atomic.Int64
	activity userActivity
	backlog  backlogVote
	opens    openAccount
	offers   offer.Account
	memory   flows.MemoryAccount
	// pacer enforces Limits.UserRate, and datagramPacer the half of it that outgoing datagrams may take from streams.
	pacer, datagramPacer congestion.Pacer
	waitingLimiterCount  atomic.Int64
	// requests is guarded by requestMutex.
	requestMutex sync.Mutex
	requests     requestBuckets
	// sessions and leftAt are guarded by the table's mutex.
	sessions []*session
	leftAt   machine.Time
}

type userTable struct {
	mutex    sync.Mutex
	users    map[wire.UserID]*user
	expireAt machine.Time
	// connectedCount counts the users who have a session.
	connectedCount atomic.Int64
	arrivals       placement.ArrivalPacer
}

// admitUser returns zero if the user may have a session, or else its retry time. An admission outlasts the user's
// silence by flowTimeout, so neither a reconnect nor a replayed handshake counts as an arrival.
func (t *userTable) admitUser(now machine.Time, id wire.UserID, rate wire.Rate) (retryAfter time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry := t.users[id]; entry != nil && now.Sub(machine.Time(entry.activeAt.Load())) < flowTimeout {
		return 0
	}
	if retryAfter = t.arrivals.AdmitArrival(now); retryAfter == 0 {
		entry := t.findOrCreateUser(id, rate)
		entry.leftAt = now
		entry.activeAt.Store(int64(now))
	}
	return retryAfter
}

func (t *userTable) findOrCreateUser(id wire.UserID, rate wire.Rate) *user {
	entry := t.users[id]
	if entry == nil {
		entry = &user{User: relaystate.User{ID: id}}
		entry.pacer.SetRate(rate)
		entry.datagramPacer.SetRate((rate + 1) / 2)
		t.users[id] = entry
	}
	return entry
}

func (t *userTable) addSession(added *session, rate wire.Rate) *user {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	entry := t.findOrCreateUser(added.userID, rate)
	if len(entry.sessions) == maxUserSessionCount {
		index := max(0, slices.IndexFunc(entry.sessions, func(other *session) bool { return other.admittedFlowCount.Load() == 0 }))
		oldest := entry.sessions[index]
		entry.sessions = slices.Delete(entry.sessions, index, index+1)
		oldest.shard.host.Post(func(now machine.Time) { oldest.Close(now, wire.ReasonUserLimit, true) })
	}
	if entry.sessions = append(entry.sessions, added); len(entry.sessions) == 1 {
		t.connectedCount.Add(1)
	}
	return entry
}

func (t *userTable) removeSession(now machine.Time, removed *session) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Equal(removed.user.sessions, []*session{removed}) {
		t.connectedCount.Add(-1)
	}
	removed.user.sessions = slices.DeleteFunc(removed.user.sessions, func(other *session) bool { return other == removed })
	removed.user.leftAt = now
}

func (t *userTable) expire(now machine.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if now >= t.expireAt {
		t.expireAt = now.Add(time.Minute)
		maps.DeleteFunc(t.users, func(_ wire.UserID, entry *user) bool {
			return len(entry.sessions) == 0 && now.Sub(entry.leftAt) > userRetention
		})
	}
}

// countUserFlows adds change to the flows of s and its user.
func (s *session) countUserFlows(change int64) {
	s.user.flowCount.Add(change)
	if count := s.admittedFlowCount.Add(change); count == 0 {
		s.user.busySessionCount.Add(-1)
	} else if count == change {
		s.user.busySessionCount.Add(1)
	}
}

// exceedsSessionLimit reports whether a flow of s would exceed MaxBusySessionCount.
func (s *session) exceedsSessionLimit() bool {
	return s.admittedFlowCount.Load() == 0 && s.user.busySessionCount.Load() >= MaxBusySessionCount
}

// unconfirmedSessions holds a shard's sessions that await their first packet, the oldest first.
type unconfirmedSessions map[wire.UserID][]*session

// addSession ends the user's oldest session beyond maxUserSessionCount. Refusing
// the newest instead would let a relay exclude a user by replaying old handshakes.
func (u unconfirmedSessions) addSession(now machine.Time, added *session) {
	if u[added.userID] = append(u[added.userID], added); len(u[added.userID]) > maxUserSessionCount {
		oldest := u[added.userID][0]
		u.removeSession(oldest)
		oldest.Close(now, wire.ReasonUserLimit, false)
	}
}

func (u unconfirmedSessions) removeSession(removed *session) {
	id := removed.userID
	if u[id] = slices.DeleteFunc(u[id], func(other *session) bool { return other == removed }); len(u[id]) == 0 {
		delete(u, id)
	}
}
