package relaystate

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const (
	// uploadSamplePackets is the least that one upload report covers.
	uploadSamplePackets = 24
	// maxUploadPackets is the receivedCount at which uploadCounts are halved.
	maxUploadPackets = 96
	// maxCountedGap keeps one pause or queue overflow from counting as sustained loss.
	maxCountedGap = 3
	// uploadReportLifetime is long because few of a relay's users upload at any time.
	uploadReportLifetime = time.Minute
	// highUploadLoss is the loss, beyond twice that of the user's other paths, that counts against a relay.
	highUploadLoss = 0.08
)

// uploadCounts counts a path's latest data packets from the sender, and the packet numbers missing before them.
type uploadCounts struct {
	receivedCount, missingCount int16
	// hasLowLossReport exempts the path from Relay.dropsUploads, so false reports limit it for one sample only.
	hasLowLossReport bool
}

// RecordUpload counts one data packet that follows missingCount missing packet
// numbers, and reports whether ReportUploads is due.
func (a *Attachment) RecordUpload(missingCount int) bool {
	a.uploads.receivedCount++
	a.uploads.missingCount += int16(min(missingCount, maxCountedGap))
	return a.uploads.receivedCount%uploadSamplePackets == 0
}

// GetUploadLoss returns the path's recent upload loss fraction, and whether any data packet has arrived.
func (a *Attachment) GetUploadLoss() (loss float32, isMeasured bool) {
	counts := a.uploads
	return float32(counts.missingCount) / float32(max(counts.receivedCount+counts.missingCount, 1)), counts.receivedCount > 0
}

// ReportUploads replaces the user's upload report. baselineLoss is the mean upload loss of the session's other paths.
func (a *Attachment) ReportUploads(now machine.Time, baselineLoss float32) {
	loss, _ := a.GetUploadLoss()
	// Loss that downloads share is congestion, which reportLoss handles.
	isLossy := loss > highUploadLoss+2*max(baselineLoss, a.GetLossFraction())
	a.uploads.hasLowLossReport = !isLossy
	if a.uploads.receivedCount >= maxUploadPackets {
		a.uploads.receivedCount /= 2
		a.uploads.missingCount /= 2
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.uploadReports.add(now, a.user.ID, isLossy, lossReportCount)
	a.evaluateUploadReports()
}

func (r *Relay) evaluateUploadReports() {
	lossyCount := 0
	for _, report := range r.uploadReports {
		if report.value {
			lossyCount++
		}
	}
	r.dropsUploads.Store(lossyCount >= minReporterCount && 2*lossyCount > len(r.uploadReports))
}

func (r *Relay) ageUploadReports(now machine.Time) {
	if r.uploadReports.removeExpired(now, uploadReportLifetime) {
		r.evaluateUploadReports()
	}
}
