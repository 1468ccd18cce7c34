package directory

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
)

func TestRemovedGatewayKeyExpiresDespiteLaterManifests(t *testing.T) {
	var keys recentGatewayKeys
	manifest, removalTime := identitytest.NewNetwork(1).Manifest, time.Now()
	listed, removed := manifest.Gateways[0].SigningKey, manifest.Gateways[1].SigningKey
	keys.applyManifest(&manifest, removalTime.Add(-time.Hour))
	manifest.Gateways = manifest.Gateways[:1]
	for elapsed := time.Duration(0); elapsed < 2*removedKeyLifetime; elapsed += time.Minute {
		now := removalTime.Add(elapsed)
		if keys.isRecent(removed, now) != (elapsed < removedKeyLifetime) || !keys.isRecent(listed, now) || keys.isRecent(manifest.RootKey, now) {
			t.Errorf("isRecent is wrong %v after the removal", elapsed)
		}
		keys.applyManifest(&manifest, now)
	}
}
