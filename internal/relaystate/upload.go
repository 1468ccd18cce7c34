package relaystate

import (
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// uploadSamplePackets is the least that one upload report covers.
	uploadSamplePackets = 24
	// uploadReportLifetime is long because few of a relay's users upload at any time.
	uploadReportLifetime = time.Minute
	// highUploadLoss is the loss, beyond that of the user's other paths, that counts against a relay.
	highUploadLoss = 0.1
)

// UploadCounts counts a sender's data packets that arrived, and the packet numbers missing before them.
type UploadCounts struct{ ReceivedCount, MissingCount int32 }

func (c UploadCounts) getLossFraction() float32 {
	return float32(c.MissingCount) / float32(max(c.ReceivedCount+c.MissingCount, 1))
}

type uploadReport struct {
	user    wire.UserID
	time    machine.Time
	isLossy bool
}

// RecordUpload counts one data packet that follows missingCount missing packet
// numbers, and reports whether ReportUploads is due.
func (a *Attachment) RecordUpload(missingCount int) bool {
	a.Uploads.ReceivedCount++
	a.Uploads.MissingCount += int32(min(missingCount, 3))
	return a.Uploads.ReceivedCount%uploadSamplePackets == 0
}

// ReportUploads replaces the user's upload report. otherPaths sums the Uploads of the session's other paths.
func (a *Attachment) ReportUploads(now machine.Time, otherPaths UploadCounts) {
	isLossy := a.Uploads.getLossFraction() > highUploadLoss+2*otherPaths.getLossFraction()
	if a.Uploads.ReceivedCount >= 4*uploadSamplePackets {
		a.Uploads = UploadCounts{a.Uploads.ReceivedCount / 2, a.Uploads.MissingCount / 2}
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	reports := slices.DeleteFunc(a.uploadReports, func(report uploadReport) bool { return report.user == a.user.ID })
	if len(reports) == lossReportCount {
		reports = slices.Delete(reports, 0, 1)
	}
	a.setUploadReports(append(reports, uploadReport{a.user.ID, now, isLossy}))
}

func (r *Relay) setUploadReports(reports []uploadReport) {
	lossyCount := 0
	for _, report := range reports {
		if report.isLossy {
			lossyCount++
		}
	}
	r.uploadReports = reports
	r.dropsUploads.Store(lossyCount >= minAccuserCount && 2*lossyCount > len(reports))
}

func (r *Relay) ageUploadReports(now machine.Time) {
	if reports := r.uploadReports; len(reports) > 0 && now.Sub(reports[0].time) > uploadReportLifetime {
		r.setUploadReports(slices.Delete(reports, 0, 1))
	}
}
