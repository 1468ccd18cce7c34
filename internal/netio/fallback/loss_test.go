package fallback

import (
	"math/rand/v2"
	"testing"

	"lirra.example/lirra/internal/wire"
)

// At a long round trip, each receipt arrives after several later requests.
func TestOverlappingReceiptRequestsShowOnlyRealLoss(t *testing.T) {
	const token, overlapCount = 7, 5
	for _, hasLoss := range []bool{false, true} {
		var meter lossMeter
		relay, random := relayAddresses[0], rand.New(rand.NewPCG(1, 2))
		datagram := wire.AppendPadding([]byte{byte(wire.TypeData)}, wire.MaxDatagramSize)
		meter.recordReceived(0, relay, wire.Signal{Type: wire.TypeAttached, Token: token, ObservedAddress: senderAddress}.Append(nil))
		var receipts []uint64
		var relayBytes uint64
		wasLossy := false
		for index := range 60 {
			for range 1 + random.IntN(12) {
				if meter.recordSent(relay, datagram); !hasLoss || random.IntN(3) > 0 {
					relayBytes += uint64(len(datagram))
				}
			}
			meter.recordSent(relay, buildReceiptRequest(token))
			if receipts = append(receipts, relayBytes); index >= overlapCount {
				meter.recordReceived(0, relay, wire.Signal{Type: wire.TypeReceipt, Token: token, ReceivedBytes: receipts[index-overlapCount]}.Append(nil))
			}
			wasLossy = wasLossy || meter.isLossy()
		}
		if wasLossy != hasLoss {
			t.Errorf("isLossy = %t, expected %t", wasLossy, hasLoss)
		}
	}
}

func TestLostReceiptRequestHidesNoLostBytes(t *testing.T) {
	const token = 7
	var meter lossMeter
	relay := relayAddresses[0]
	meter.recordReceived(0, relay, wire.Signal{Type: wire.TypeAttached, Token: token, ObservedAddress: senderAddress}.Append(nil))
	for _, datagramCount := range []int{4, 12} {
		for range datagramCount {
			meter.recordSent(relay, fullSizeData)
		}
		meter.recordSent(relay, buildReceiptRequest(token))
	}
	meter.recordReceived(0, relay, wire.Signal{Type: wire.TypeReceipt, Token: token, ReceivedBytes: 4 * wire.MaxDatagramSize}.Append(nil))
	if fraction := meter.getArrivedFraction(); fraction != 0.25 {
		t.Errorf("arrived fraction is %v, expected 0.25", fraction)
	}
}
