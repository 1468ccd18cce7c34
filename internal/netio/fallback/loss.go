package fallback

import (
	"math"
	"math/bits"
	"net/netip"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A sample covers at least minSampleBytes, and is lossy if 1/lossDivisor of them is missing.
	minSampleBytes = 2 * wire.MaxDatagramSize
	lossDivisor    = 10
	// minLossySampleCount of the last eight samples must be lossy, so one relay's false receipts decide nothing.
	minLossySampleCount = 4
	// maxPendingRequestCount covers the receipt requests of a round trip of 3 s.
	maxPendingRequestCount = 16
)

// meteredAttachment counts the forwarded bytes of one attachment.
type meteredAttachment struct {
	relay                    netip.AddrPort
	token                    wire.AttachToken
	sentBytes, receivedBytes uint64
	receiveTime              machine.Time
	// pendingRequests holds sentBytes at each unanswered receipt request. A request and its answer cross the link in order with the data.
	pendingRequests []uint64
	// The last sample ended at these counts of the sender and of the relay.
	sampledBytes, reportedBytes uint64
	// bytesAtReceipt is the sender's own count when the last sample's receipt arrived.
	bytesAtReceipt uint64
	// discardsSample is set if the current sample began before restartSamples.
	discardsSample bool
}

// lossMeter finds loss between a sender and its relays, by comparing its own counts with their receipts.
type lossMeter struct {
	// attachments is in the order of the next receipt requests.
	attachments []*meteredAttachment
	// lossySamples has one bit per sample, newest lowest.
	lossySamples uint8
	// countedBytes and arrivedBytes are the sender's and the relays' counts between the receipts since restartSamples.
	// They ignore the requests, because after a lost one the closest hides most of the loss.
	countedBytes, arrivedBytes uint64
	// hasNewLoss is set by a sample that lacks several full-size datagrams, and hasNewUploadLoss if the relay lacks them.
	hasNewLoss, hasNewUploadLoss bool
	// newSentBytes counts the bytes to all relays since the trial last read it.
	newSentBytes int64
}

func (m *lossMeter) findAttachment(relay netip.AddrPort) *meteredAttachment {
	for _, a := range m.attachments {
		if a.relay == relay {
			return a
		}
	}
	return nil
}

func (m *lossMeter) removeAttachment(relay netip.AddrPort) {
	m.attachments = slices.DeleteFunc(m.attachments, func(a *meteredAttachment) bool { return a.relay == relay })
}

func (m *lossMeter) recordSent(relay netip.AddrPort, datagram []byte) {
	m.newSentBytes += int64(len(datagram))
	switch a, datagramType := m.findAttachment(relay), wire.Type(datagram[0]); {
	case a == nil:
	case datagramType.IsForwarded():
		a.sentBytes += uint64(len(datagram))
	case datagramType == wire.TypeReceiptRequest:
		a.pendingRequests = append(slices.Delete(a.pendingRequests, 0, max(len(a.pendingRequests)+1-maxPendingRequestCount, 0)), a.sentBytes)
	}
}

func (m *lossMeter) recordReceived(now machine.Time, relay netip.AddrPort, datagram []byte) {
	a := m.findAttachment(relay)
	if wire.Type(datagram[0]).IsForwarded() {
		if a != nil {
			a.receivedBytes, a.receiveTime = a.receivedBytes+uint64(len(datagram)), now
		}
		return
	}
	switch signal, err := wire.ParseSignal(datagram); {
	case err != nil:
	case signal.Type == wire.TypeAttached && (a == nil || a.token != signal.Token):
		m.removeAttachment(relay)
		m.attachments = append(m.attachments[max(len(m.attachments)-maxSenderConnectionCount, 0):], &meteredAttachment{relay: relay, token: signal.Token})
	case signal.Type == wire.TypeReceipt && a != nil && signal.Token == a.token && len(a.pendingRequests) > 0:
		m.addSample(a, signal.ReceivedBytes)
	}
}

// takeClosestRequest returns the sender's own count for a sample of reported bytes. A receipt does
// not name its request, and several are pending at a long round trip, so the closest one counts.
func (a *meteredAttachment) takeClosestRequest(reported uint64) (own uint64) {
	takenCount, minDifference := 0, uint64(math.MaxUint64)
	for index, sentBytes := range a.pendingRequests {
		count := sentBytes + a.receivedBytes - a.sampledBytes
		if difference := max(count, reported) - min(count, reported); difference < minDifference {
			own, takenCount, minDifference = count, index+1, difference
		}
	}
	a.pendingRequests = slices.Delete(a.pendingRequests, 0, takenCount)
	return own
}

// addSample counts the difference in either direction: the relay has counted more if downloads lose packets, and less if uploads do.
func (m *lossMeter) addSample(a *meteredAttachment, reportedBytes uint64) {
	reported := reportedBytes - a.reportedBytes
	own := a.takeClosestRequest(reported)
	larger := max(own, reported)
	if larger < minSampleBytes && !a.discardsSample {
		return
	}
	counted := a.sentBytes + a.receivedBytes - a.bytesAtReceipt
	a.sampledBytes, a.reportedBytes, a.bytesAtReceipt = a.sampledBytes+own, reportedBytes, a.bytesAtReceipt+counted
	m.hasNewLoss = m.hasNewLoss || larger-min(own, reported) >= minSampleBytes
	m.hasNewUploadLoss = m.hasNewUploadLoss || own >= reported+minSampleBytes
	if a.discardsSample {
		a.discardsSample = false
		return
	}
	m.countedBytes, m.arrivedBytes = m.countedBytes+counted, m.arrivedBytes+min(counted, reported)
	if m.lossySamples <<= 1; larger-min(own, reported) >= max(larger/lossDivisor, wire.MaxDatagramSize/2) {
		m.lossySamples++
	}
}

// selectAttachment returns the attachment that has waited longest for a sample and has carried bytes since, or nil.
func (m *lossMeter) selectAttachment() *meteredAttachment {
	for index, a := range m.attachments {
		if a.sentBytes+a.receivedBytes-a.sampledBytes >= wire.MaxDatagramSize {
			m.attachments = append(slices.Delete(m.attachments, index, index+1), a)
			return a
		}
	}
	return nil
}

func (m *lossMeter) isLossy() bool { return bits.OnesCount8(m.lossySamples) >= minLossySampleCount }

// getArrivedFraction excludes the lost uploads from the sender's own count.
func (m *lossMeter) getArrivedFraction() float64 {
	return 1 - float64(m.countedBytes-m.arrivedBytes)/float64(max(m.countedBytes, 1))
}

// restartSamples forgets all loss up to the next receipt of each attachment.
func (m *lossMeter) restartSamples() {
	m.lossySamples, m.countedBytes, m.arrivedBytes = 0, 0, 0
	for _, a := range m.attachments {
		a.discardsSample = true
	}
}
