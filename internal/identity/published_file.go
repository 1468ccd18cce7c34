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
	// stored is the version of the last manifest that the node wrote together with this file.
	stored Version
}

type publishedContent struct {
	formatHeader
	Version     Version `json:"version"`
	Stored      Version `json:"stored,omitzero"`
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
	f.version, f.stored, f.forcedEpoch = content.Version, content.Stored, content.ForcedEpoch
	return true
}

// isUnpublished reports whether the node stored version and has not seen it published.
// It is false for a manifest from another writer, such as release eb34efd, which does not update this file.
func (f *publishedFile) isUnpublished(version Version) bool {
	return version == f.stored && version != f.version
}

// storeVersion writes version, stored and forcedEpoch in the background, or repeats a failed write.
func (f *publishedFile) storeVersion(version, stored Version, forcedEpoch uint32) {
	if version == f.version && stored == f.stored && forcedEpoch == f.forcedEpoch {
		f.RetryWrite()
	} else {
		f.writeVersion(version, stored, forcedEpoch)
	}
}

func (f *publishedFile) writeVersion(version, stored Version, forcedEpoch uint32) {
	data, _ := json.Marshal(publishedContent{formatHeader{formatVersion}, version, stored, forcedEpoch}) // It has only numbers.
	f.version, f.stored, f.forcedEpoch = version, stored, forcedEpoch
	f.scheduleWrite(data)
}
