package directory

import (
	"crypto/ed25519"
	"sync"
	"time"

	"lirra.example/lirra/internal/identity"
)

// removedKeyLifetime is how long the key of a removed gateway may still read the policy: twice the default drain timeout.
const removedKeyLifetime = 2 * time.Minute

// recentGatewayKeys holds the signing keys of the listed and the recently removed gateways. It is safe for concurrent use.
type recentGatewayKeys struct {
	mutex sync.Mutex
	// removalTimes has the zero time for a listed key.
	removalTimes map[string]time.Time
}

func (k *recentGatewayKeys) applyManifest(manifest *identity.Manifest, now time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := make(map[string]time.Time, len(manifest.Gateways))
	for key, removalTime := range k.removalTimes {
		if removalTime.IsZero() {
			next[key] = now
		} else if now.Sub(removalTime) < removedKeyLifetime {
			next[key] = removalTime
		}
	}
	for _, entry := range manifest.Gateways {
		next[string(entry.SigningKey)] = time.Time{}
	}
	k.removalTimes = next
}

func (k *recentGatewayKeys) isRecent(key ed25519.PublicKey, now time.Time) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	removalTime, isKnown := k.removalTimes[string(key)]
	return isKnown && (removalTime.IsZero() || now.Sub(removalTime) < removedKeyLifetime)
}
