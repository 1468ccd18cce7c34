package directory_test

import (
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

// Every sender has a manifest without records, and can upload it to a replica that lags.
func TestUploadWithoutRecordsErasesNoRevocation(t *testing.T) {
	c, base := startThreeReplicas(t)
	published := c.SignRevocation(base, 7)
	identitytest.RequireValue(0, c.publishToMajority(published))
	rotated := c.SignChange(published, c.RotateRoot)
	for _, upload := range []struct {
		content   []byte
		hasPolicy bool
	}{{identity.StripPolicy(rotated), false}, {rotated, true}} {
		c.publishManifest(0, upload.content)
		manifest := c.replicas[0].store.Get()
		if revocation := manifest.Policy.Revocations.Find(7); revocation.User != 7 || manifest.HasPolicy() != upload.hasPolicy {
			t.Errorf("revocation = %+v and HasPolicy = %t, expected user 7 and %t", revocation, manifest.HasPolicy(), upload.hasPolicy)
		}
	}
}
