package discovery_test

import (
	"testing"

	"lirra.example/lirra/internal/testing/knownbug"
)

// checkRestoredMajority restores the gateway and two of three directories from before a revocation.
func checkRestoredMajority(t *testing.T, reachesIntactDirectory bool) {
	d := startDeployment(t, 3)
	backup := d.root.readSigned()
	d.root.publishRevocation(7)
	d.replicateManifests()
	d.setReachable(d.directories[0], reachesIntactDirectory)
	for _, node := range d.listNodes()[1:] {
		node.stateDirectory = t.TempDir()
		d.startNode(node, backup)
	}
	if d.pollDirectories(d.gateway); reachesIntactDirectory || d.gateway.isConfirmed() {
		expectRevoked(t, d.gateway.store.Get(), 7)
	}
}

func TestRestoredMajorityRegainsARevocationFromTheIntactDirectory(t *testing.T) {
	checkRestoredMajority(t, true)
}

func TestRestoredMajorityConfirmsNoGatewayThatLacksARevocation(t *testing.T) {
	knownbug.ExpectFailure(t, "known-5", "does not revoke user 7", func(t *testing.T) { checkRestoredMajority(t, false) })
}

func TestDirectoryRestoredDuringARaceLosesNoPublishedDenial(t *testing.T) {
	knownbug.AllowFailure(t, "known-5", "the published denial of port 3 is lost", func(t *testing.T) { runRandomOperations(t, 10036) })
}
