package discovery

import (
	"encoding/json"
	"math"

	"lirra.example/lirra/internal/identity"
)

func parseVersionReport(content []byte, err error) (report identity.VersionReport, _ error) {
	if err == nil {
		err = json.Unmarshal(content, &report)
	}
	return report, err
}

// findForcedEpoch returns the highest ForcedEpoch in the reports of some of directoryCount directories.
// Release eb34efd does not record `publish --force`. If all run it, any rotation may have been forced.
func findForcedEpoch(reports []identity.VersionReport, directoryCount int) (epoch uint32) {
	legacyCount := 0
	for _, report := range reports {
		if epoch = max(epoch, report.ForcedEpoch); report.Published == nil {
			legacyCount++
		}
	}
	if legacyCount == directoryCount {
		return math.MaxUint32
	}
	return epoch
}
