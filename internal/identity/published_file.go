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

// loadVersion reads the file beside manifestPath, unless that is empty. The version stays zero if the file is unusable.
func (f *publishedFile) loadVersion(manifestPath string) {
	if manifestPath == "" {
		return
	}
	f.path = filepath.Join(filepath.Dir(manifestPath), publishedFileName)
	var content publishedContent
	if data, err := os.ReadFile(f.path); err == nil && decodeVersioned(data, &content) == nil {
		f.version = content.Version
	}
}

// storeVersion writes version in the background, or repeats a failed write.
func (f *publishedFile) storeVersion(version Version) {
	if version == f.version {
		f.RetryWrite()
		return
	}
	data, _ := json.Marshal(publishedContent{formatHeader{formatVersion}, version}) // It has only numbers.
	f.version = version
	f.scheduleWrite(data)
}
