package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

type fallbackHost struct {
	machine.Host
	isUDPBlocked bool
}

func (h fallbackHost) IsUDPBlocked() bool { return h.isUDPBlocked }

// Without UDP, every signal follows unanswered address requests. A restart at each would postpone the lookup without limit.
func TestSignalsOverTCPDoNotRestartAnAnsweredReconnect(t *testing.T) {
	for _, test := range []struct {
		isUDPBlocked, expectsRestart bool
		answeringCount               int
	}{
		{isUDPBlocked: true, answeringCount: reconnectBatchSize},
		{isUDPBlocked: true, answeringCount: reconnectBatchSize - 1, expectsRestart: true},
		{answeringCount: reconnectBatchSize, expectsRestart: true},
	} {
		w, _ := newPollingWindow()
		w.Host = fallbackHost{isUDPBlocked: test.isUDPBlocked}
		since := w.reconnect.since
		for range test.answeringCount {
			w.members = append(w.members, &member{receiptAt: since.Add(time.Second)})
		}
		w.HandleLinkReturn(since.Add(gatewayFaultLookupDelay - time.Second))
		if isRestarted := w.reconnect.since != since; isRestarted != test.expectsRestart {
			t.Errorf("%+v: isRestarted = %t", test, isRestarted)
		}
	}
}
