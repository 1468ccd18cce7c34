package window

import (
	"math/rand/v2"
	"testing"
	"time"
)

// The relays answer during a gateway's pause, and the sender's address then changes.
func TestAddressChangeVoidsTheAnswersOfAReconnect(t *testing.T) {
	w, _ := newPollingWindow()
	now := w.reconnect.since.Add(time.Second)
	w.Random, w.members = rand.New(rand.NewPCG(1, 2)), []*member{{isAttached: true, receiptAt: now}}
	w.reconnect.nextRoundAt = now.Add(maxReconnectInterval)
	w.drainCredit(now)
	w.HandleAddressChange(now)
	if answeringCount, itemCount := w.reviewSilentMembers(now), w.drainCredit(now); answeringCount != 0 || itemCount < reconnectBatchSize || w.reconnect.nextRoundAt != now {
		t.Errorf("%d members count as answering, and the next round follows after %v with %d credits; expected none, and a full round at once",
			answeringCount, w.reconnect.nextRoundAt.Sub(now), itemCount)
	}
}
