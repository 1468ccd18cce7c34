package window

import "testing"

func TestOnlyTheFirstBatchOfAReconnectRenewsItsAttachBudget(t *testing.T) {
	w, directory := newPollingWindow()
	w.reconnect.attaches.Take(firstPollTime, reconnectAttachLimit, reconnectAttachLimit.Burst)
	for index := range 2 {
		w.lookUp(firstPollTime, false)
		directory.callbacks[index](firstPollTime, buildLookupResponse(largeBatchSize), nil)
		if isRenewed := w.reconnect.attaches.Take(firstPollTime, reconnectAttachLimit, reconnectAttachLimit.Burst); isRenewed != (index == 0) {
			t.Errorf("isRenewed = %t after batch %d", isRenewed, index)
		}
	}
}
