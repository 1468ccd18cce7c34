package identity

import (
	"encoding/json"
	"os"
	"path/filepath"
)

const publishedFileName = "published.json"

// publishedFile stores the last version that a node has seen at more than half of the directories, and its VersionReport.ForcedEpoch.
type publishedFile struct {
	backgroundFile
	version     Version
	forcedEpoch uint32
}

type publishedContent struct {
	formatHeader
	Version     Version `json:"version"`
	ForcedEpoch uint32  `json:"forced_epoch,omitempty"`
}

// loadVersion reads the file beside manifestPath, unless that is empty, and reports whether it is usable.
func (f *publishedFile) loadVersion(manifestPath string) bool {
	if manifestPath == "" {
		return false
	}
	f.path = filepath.Join(filepath.Dir(manifestPath), publishedFileName)
	var content publishedContent
	if data, err := os.ReadFile(f.path); err != nil || decodeVersioned(data, &content) != nil {
		return false
	}
	f.version, f.forcedEpoch = content.Version, content.ForcedEpoch
	return true
}

// storeVersion writes version and forcedEpoch in the background, or repeats a failed write.
func (f *publishedFile) storeVersion(version Version, forcedEpoch uint32) {
	if version == f.version && forcedEpoch == f.forcedEpoch {
		f.RetryWrite()
	} else {
		f.writeVersion(version, forcedEpoch)
	}
}

func (f *publishedFile) writeVersion(version Version, forcedEpoch uint32) {
	data, _ := json.Marshal(publishedContent{formatHeader{formatVersion}, version, forcedEpoch}) // It has only numbers.
	f.version, f.forcedEpoch = version, forcedEpoch
	f.scheduleWrite(data)
}
