package window

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestAcceptedOfferPostponesTheRefresh(t *testing.T) {
	w, _ := newPollingWindow()
	w.lastBusyAt, w.cache.isSample, w.cache.busyReviewCount = firstPollTime, true, busyReviewsPerRefresh
	offered := discovery.Candidate{ID: 1, Address: netip.MustParseAddrPort("192.0.2.1:1"), Reachability: wire.ReachabilityPublic}
	if w.acceptOffer(firstPollTime, offered.Append(nil)); len(w.members) != 1 || w.hasSustainedDemand(firstPollTime) {
		t.Fatalf("%d members and busyReviewCount = %d, expected 1 and 0", len(w.members), w.cache.busyReviewCount)
	}
}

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
