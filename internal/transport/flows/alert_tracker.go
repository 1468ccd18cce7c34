package flows

import "lirra.example/lirra/internal/wire"

// AlertTracker applies a Flow's rule for a final TLS alert to a stream that no Flow carries. The zero value is ready.
type AlertTracker struct {
	trailingAlertSize int
	lacksFinalAlert   bool
}

// RecordUpload takes the bytes of one read from the application.
func (t *AlertTracker) RecordUpload(data []byte) {
	if t.trailingAlertSize = 0; len(data) > tlsHeaderSize && isTLSAlert(data, len(data)) {
		t.trailingAlertSize = len(data)
	}
}

// RecordDownload takes the bytes of one read from the origin.
func (t *AlertTracker) RecordDownload(data []byte) { t.lacksFinalAlert = lacksTLS13Alert(data) }

// IsFinalAlert reports whether the last byteCount bytes of the upload are an alert that the origin need not have awaited.
func (t *AlertTracker) IsFinalAlert(byteCount wire.Offset) bool {
	return byteCount <= wire.Offset(t.trailingAlertSize) && (t.trailingAlertSize != tls13AlertSize || !t.lacksFinalAlert)
}
