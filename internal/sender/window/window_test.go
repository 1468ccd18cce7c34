package window

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
)

// drainCredit returns the number of items for which the credit pays at now.
func (w *Window) drainCredit(now machine.Time) (itemCount int) {
	for w.TakeCredit(now) {
		itemCount++
	}
	return itemCount
}

func TestOnlyTheFirstBatchOfAReconnectEarnsCredit(t *testing.T) {
	w, directory := newPollingWindow()
	w.drainCredit(firstPollTime)
	for index, expectedCount := range []int{reconnectBatchSize, 0} {
		w.lookUp(firstPollTime, false)
		directory.callbacks[index](firstPollTime, buildLookupResponse(largeBatchSize), nil)
		if itemCount := w.drainCredit(firstPollTime); itemCount != expectedCount {
			t.Errorf("batch %d earned %d items, expected %d", index, itemCount, expectedCount)
		}
	}
}

func TestAnswersEarnOnlyWhatWaitingMembersNeed(t *testing.T) {
	for waitingCount, expectedCount := range []int{0, 1, searchGain, searchGain} {
		w, _ := newPollingWindow()
		w.drainCredit(firstPollTime)
		for range waitingCount {
			w.members = append(w.members, &member{})
		}
		w.reconnect.since = firstPollTime
		if w.RecordAnswer(firstPollTime); w.drainCredit(firstPollTime) != expectedCount {
			t.Errorf("an answer did not earn %d items for %d waiting members", expectedCount, waitingCount)
		}
		if itemCount := w.drainCredit(firstPollTime.Add(3 * time.Second)); itemCount != 3 {
			t.Errorf("3 s earned %d items, expected 3", itemCount)
		}
	}
}
