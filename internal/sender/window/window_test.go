package window

import "testing"

func TestOnlyTheFirstBatchOfARescueRenewsItsAttachBudget(t *testing.T) {
	w, directory := newPollingWindow()
	w.rescueAttaches.Take(firstPollTime, rescueAttachLimit, rescueAttachLimit.Burst)
	for index := range 2 {
		w.lookUp(firstPollTime, false)
		directory.callbacks[index](firstPollTime, buildLookupResponse(largeBatchSize), nil)
		if isRenewed := w.rescueAttaches.Take(firstPollTime, rescueAttachLimit, rescueAttachLimit.Burst); isRenewed != (index == 0) {
			t.Errorf("isRenewed = %t after batch %d", isRenewed, index)
		}
	}
}
