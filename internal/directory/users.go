package directory

import (
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	userShardCount   = 64
	maxUsersPerShard = 1 << 15
)

// userRequestLimit is several times what a sender's own budgets allow.
var userRequestLimit = machine.RateLimit{PerSecond: 1, Burst: 30}

// userArrivalLimit keeps a few credentials from filling a cell's queue of new users. The gateway paces their further starts.
var userArrivalLimit = machine.RateLimit{PerSecond: 1.0 / 60, Burst: 3}

var processStart = time.Now()

type verifiedUser struct {
	certificate        identity.Certificate
	requests, arrivals machine.TokenBucket
}

// userTable caches verified certificates, and limits each user's request rate.
type userTable [userShardCount]struct {
	mutex sync.Mutex
	users map[wire.UserID]verifiedUser
}

// admit reports whether authorization is a valid user's, and whether that user is within the rate limit.
func (t *userTable) admit(authorization string, manifest *identity.Manifest) (id wire.UserID, isValid, isWithinLimit bool) {
	certificate, key, err := discovery.ParseUserAuthorization(authorization)
	if err != nil || manifest.CheckCertificate(&certificate, time.Now()) != nil {
		return 0, false, false
	}
	shard := &t[certificate.User%userShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	user, isKnown := shard.users[certificate.User]
	if !isKnown || user.certificate != certificate {
		// Verification takes as long as a whole lookup, so the shard's other users do not wait for it.
		shard.mutex.Unlock()
		isValid = manifest.VerifyCertificate(&certificate, key, time.Now()) == nil
		shard.mutex.Lock()
		if !isValid {
			return 0, false, false
		}
		user, isKnown = shard.users[certificate.User]
	}
	if shard.users == nil {
		shard.users = map[wire.UserID]verifiedUser{}
	}
	if !isKnown && len(shard.users) >= maxUsersPerShard {
		for evicted := range shard.users {
			delete(shard.users, evicted)
			break
		}
	}
	user.certificate = certificate
	isWithinLimit = user.requests.Take(machine.Time(time.Since(processStart)), userRequestLimit, 1)
	shard.users[certificate.User] = user
	return certificate.User, true, isWithinLimit
}

// takeArrival reports whether an admitted user is within userArrivalLimit.
func (t *userTable) takeArrival(id wire.UserID) bool {
	shard := &t[id%userShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	user, isKnown := shard.users[id]
	if !isKnown || !user.arrivals.Take(machine.Time(time.Since(processStart)), userArrivalLimit, 1) {
		return false
	}
	shard.users[id] = user
	return true
}
