package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

func TestUploadDoesNotStarveTheUsersDownload(t *testing.T) {
	t.Parallel()
	for _, relayRate := range []wire.Rate{wire.Mbit, 10 * wire.Mbit} {
		t.Run(fmt.Sprint("mbit=", relayRate/wire.Mbit), func(t *testing.T) {
			cluster{relayCount: 6, relayRate: relayRate}.runTest(t, func(n *network, user *userNode) {
				download, upload := user.openFlow(planDownload(1<<30)), user.openFlow(planUpload(1<<30))
				n.world.RunFor(10 * time.Second)
				downloadedBytes, uploadedBytes := download.client.readBytes, upload.origin.readBytes
				n.logEvent("downloaded %d bytes, uploaded %d", downloadedBytes, uploadedBytes)
				n.require(4*min(downloadedBytes, uploadedBytes) >= max(downloadedBytes, uploadedBytes), "one direction has under a quarter of the other's bytes")
			})
		})
	}
}
