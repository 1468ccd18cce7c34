package identity

import (
	"encoding/json"
	"os"
	"path/filepath"
)

const publishedFileName = "published.json"

// publishedFile stores the last version that a node has seen at more than half of the directories.
type publishedFile struct {
	backgroundFile
	version Version
}

type publishedContent struct {
	formatHeader
	Version Version `json:"version"`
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
	f.version = content.Version
	return true
}

// storeVersion writes version in the background, or repeats a failed write.
func (f *publishedFile) storeVersion(version Version) {
	if version == f.version {
		f.RetryWrite()
	} else {
		f.writeVersion(version)
	}
}

func (f *publishedFile) writeVersion(version Version) {
	data, _ := json.Marshal(publishedContent{formatHeader{formatVersion}, version}) // It has only numbers.
	f.version = version
	f.scheduleWrite(data)
}
