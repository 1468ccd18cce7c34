package proxy

import (
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestDirectFlowsEndAsOthersDo(t *testing.T) {
	t.Parallel()
	clienttest.RunDirectly(t,
		TestAssociationAcceptsOnlyItsClient,
		TestMessagesAreUnchanged,
		TestResponseEndsAsAtTheOrigin,
		TestHalfClosedApplicationReceivesHTTPResponse,
		TestUpgradedConnectionPropagatesReset,
		TestUploadLostAfterTheResponseEndsWithReset,
		TestFailureReachesAWriterThatDoesNotRead,
		TestTunnelKeepsPipelinedBytesAndHalfClose,
		TestTunnelPropagatesResets,
		TestPortForwarding,
		TestRelayStreamsClosesOutputOnlyAfterTheLastByte,
		TestSharedSessionReportsEveryEnding,
		TestSOCKSConnectsToIPv6,
		TestUDPAssociate,
		TestSOCKS4,
	)
}
