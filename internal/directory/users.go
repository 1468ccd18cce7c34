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

var processStart = time.Now()

type verifiedUser struct {
	certificate identity.Certificate
	requests    machine.TokenBucket
}

// userTable caches verified certificates, and limits each user's request rate.
type userTable [userShardCount]struct {
	mutex sync.Mutex
	users map[wire.UserID]verifiedUser
}

// admit reports whether authorization is a valid user's, and whether that user is within the rate limit.
func (t *userTable) admit(authorization string, manifest *identity.Manifest) (isValid, isWithinLimit bool) {
	certificate, key, err := discovery.ParseUserAuthorization(authorization)
	if err != nil || manifest.IsRevoked(certificate.User) {
		return false, false
	}
	shard := &t[certificate.User%userShardCount]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	user, isKnown := shard.users[certificate.User]
	if (!isKnown || user.certificate != certificate) && !certificate.Verify(manifest.RootKey, key) {
		return false, false
	}
	if shard.users == nil || len(shard.users) >= maxUsersPerShard {
		shard.users = map[wire.UserID]verifiedUser{}
	}
	user.certificate = certificate
	isWithinLimit = user.requests.Take(machine.Time(time.Since(processStart)), userRequestLimit, 1)
	shard.users[certificate.User] = user
	return true, isWithinLimit
}
