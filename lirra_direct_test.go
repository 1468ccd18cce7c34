package lirra_test

import (
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestDirectFlowsEndAsOthersDo(t *testing.T) {
	t.Parallel()
	clienttest.RunDirectly(t,
		TestWaitForDeliveryCoversAWriteInProgress,
		TestShutdownCoversAWriteInProgress,
		TestBytesWrittenAfterTheOriginClosedAreReported,
		TestShutdownReportsAnEarlierLoss,
		TestDiscardedInputIsNoCleanEnd,
		TestBlockedWriterGetsTheOriginsEOF,
		TestDialerFitsHTTPTransport,
		TestHalfCloseEndsCleanly,
		TestOriginResetReportsDeliveredOffset,
		TestCloseBreaksOpenFlows,
		TestDialerCloseDeliversWrittenBytes,
		TestShutdownReportsUndeliveredBytes,
		TestShutdownAfterHTTPSReportsNoLoss,
		TestDialEarly,
		TestDialerSupportsFamiliesAndUDP,
	)
}
