package fallback

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// rateInterval is short because a policer's losses get relays evicted within about 3 s.
	rateInterval = 500 * time.Millisecond
	// minActiveRate exceeds the rate of keepalives.
	minActiveRate = 8 * wire.Kbit
	// UDP may be policed if it loses packets at a rate between these bounds.
	minPolicedRate = 16 * wire.Kbit
	maxPolicedRate = 2500 * wire.Kbit
	// sampleCountPerInterval receipts are requested per rateInterval at such a rate, and lossySampleCountPerInterval after recent loss.
	sampleCountPerInterval      = 2
	lossySampleCountPerInterval = 8
	// Loss is lasting if new samples confirm it within confirmationTimeout. That of an outage is not.
	confirmationTimeout = 10 * time.Second
	// TCP wins a trial by reaching minTrialGain times the rate of UDP within trialDuration.
	trialDuration = 8 * time.Second
	minTrialGain  = 2.5
	// Moving an attachment takes three round trips, and its connection needs at least two more to exceed the rate of UDP.
	trialRoundTripCount = 5
	// sentRateIntervalCount is the time constant of the moving average of sent bytes.
	sentRateIntervalCount = 4
	// A result holds for minResultDuration. That doubles whenever the next trial confirms it.
	minResultDuration = time.Minute
	maxResultDuration = time.Hour
)

type protocolState uint8

const (
	// stateUDP uses TCP only while no relay answers over UDP.
	stateUDP protocolState = iota
	stateTrial
	stateTCP
)

// protocolTrial moves a sender to TCP where a network polices UDP. Only a trial tells a policer from a slow link with a short queue.
type protocolTrial struct {
	state protocolState
	// endTime ends stateTrial and stateTCP. In stateUDP it is the earliest time of a trial.
	endTime        machine.Time
	lastResult     protocolState
	resultDuration time.Duration
	// lossTime is when loss was first seen, and udpRate the rate from then until the trial.
	lossTime machine.Time
	udpRate  wire.Rate
	// tcpRate is the highest rate in stateTCP since the last result. It counts in the next trial, because a
	// session that the policer has slowed again can need longer than trialDuration to recover.
	tcpRate wire.Rate
	// measurement covers the protocol in use.
	measurement rateMeasurement

	// byteCount covers both directions and protocols since intervalStart.
	byteCount     int64
	intervalStart machine.Time
}

// rateMeasurement estimates what a protocol carries. Received bytes have crossed the link, so their peak counts.
// A burst of sent bytes may be lost or queued, so only their moving average counts.
type rateMeasurement struct{ peakReceivedRate, sentRate wire.Rate }

func (m *rateMeasurement) addInterval(receivedRate, sentRate wire.Rate) {
	if receivedRate+sentRate >= minActiveRate {
		*m = rateMeasurement{max(m.peakReceivedRate, receivedRate), m.sentRate + (sentRate-m.sentRate)/sentRateIntervalCount}
	}
}

func (m *rateMeasurement) getRate() wire.Rate { return m.peakReceivedRate + m.sentRate }

func (t *protocolTrial) setResult(now machine.Time, result protocolState) {
	if result != t.lastResult {
		t.resultDuration = 0
	}
	t.resultDuration = min(max(2*t.resultDuration, minResultDuration), maxResultDuration)
	t.state, t.lastResult, t.endTime, t.tcpRate = result, result, now.Add(t.resultDuration), 0
}

func (w *SenderWrapper) prefersTCP() bool { return w.trial.state != stateUDP }

// advanceTrial needs no timer, because a sender with relays has one of its own every second.
func (w *SenderWrapper) advanceTrial(now machine.Time) {
	t := &w.trial
	w.size.isSuspect, w.loss.hasNewLoss = w.size.isSuspect || w.loss.hasNewLoss, false
	w.size.isUplinkSuspect, w.loss.hasNewUploadLoss = w.size.isUplinkSuspect || w.loss.hasNewUploadLoss, false
	if t.state == stateUDP && w.loss.isLossy() && now.Sub(t.lossTime) > confirmationTimeout {
		t.lossTime, t.measurement.peakReceivedRate = now, 0
		w.loss.restartSamples()
		w.requestAllReceipts()
	}
	if now.Sub(t.intervalStart) < rateInterval {
		return
	}
	rate, sentRate := wire.ComputeRate(t.byteCount, now.Sub(t.intervalStart)), wire.ComputeRate(w.loss.newSentBytes, now.Sub(t.intervalStart))
	t.byteCount, w.loss.newSentBytes, t.intervalStart = 0, 0, now
	if t.measurement.addInterval(rate-sentRate, sentRate); t.state == stateTCP {
		t.tcpRate = max(t.tcpRate, t.measurement.getRate())
	}
	switch {
	case t.state == stateUDP:
		w.measureUDP(now, rate)
	case t.state == stateTrial && max(t.measurement.getRate(), t.tcpRate) >= t.udpRate.Scale(minTrialGain) && now.Sub(w.lastInputTime) < rateInterval:
		w.logger.Warn("the network limits UDP; using TCP")
		t.setResult(now, stateTCP)
	case t.state == stateTrial && now >= t.endTime:
		t.setResult(now, stateUDP)
		w.loss.restartSamples()
	case t.state == stateTCP && (now >= t.endTime || now.Sub(w.lastInputTime) >= trialDuration/2):
		t.state, t.endTime = stateUDP, now
	}
}

// requestAllReceipts also moves the attachments to TCP if that is active or preferred:
// each relay challenges the request from the new address, and the sender answers.
func (w *SenderWrapper) requestAllReceipts() {
	for _, a := range w.loss.attachments {
		w.Send(a.relay, buildReceiptRequest(a.token))
	}
}

func (w *SenderWrapper) measureUDP(now machine.Time, rate wire.Rate) {
	t := &w.trial
	if now.Sub(w.lastInputTime) <= 2*rateInterval {
		t.measurement = rateMeasurement{} // The rate is not that of UDP.
		return
	}
	if rate >= minActiveRate && now.Sub(w.size.arrivalTime) > rateInterval {
		// The receipts show whether large datagrams are being lost.
		for _, a := range w.loss.attachments[:min(len(w.loss.attachments), sampleCountPerInterval)] {
			w.Send(a.relay, buildReceiptRequest(a.token))
		}
	}
	if t.udpRate = t.measurement.getRate(); rate < minPolicedRate || rate > maxPolicedRate || now < t.endTime || w.isRTTTooLongForTrial() {
		return
	}
	if w.loss.isLossy() && t.udpRate <= maxPolicedRate {
		t.state, t.endTime = stateTrial, now.Add(trialDuration)
		t.udpRate, t.measurement = t.udpRate.Scale(w.loss.getArrivedFraction()), rateMeasurement{}
		w.requestAllReceipts()
		return
	}
	sampleCount := sampleCountPerInterval
	if w.loss.lossySamples&3 != 0 || now.Sub(t.lossTime) < confirmationTimeout/4 {
		sampleCount = lossySampleCountPerInterval
	}
	for range sampleCount {
		if a := w.loss.selectAttachment(); a != nil && w.byPeer[a.relay] == nil {
			w.Send(a.relay, buildReceiptRequest(a.token))
		}
	}
}

// isRTTTooLongForTrial reports whether a trial would end before TCP could win it, and so only interrupt the flows.
func (w *SenderWrapper) isRTTTooLongForTrial() bool {
	sender, isMeasured := w.inner.(interface{ GetBaseRTT() time.Duration })
	return isMeasured && trialRoundTripCount*sender.GetBaseRTT() > trialDuration
}

func buildReceiptRequest(token wire.AttachToken) []byte {
	return wire.Signal{Type: wire.TypeReceiptRequest, Token: token}.Append(nil)
}
