package identity

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
)

const publishedFileName = "published.json"

var retainedNamePattern = regexp.MustCompile(`^retained-[0-9a-f]{16}\.json$`)

// nodeFiles stores a nodeState: complete in manifest.json, each other manifest in a file of its own, and the rest in published.json.
// Where a crash or another writer has left them inconsistent, every stored manifest counts as published.
type nodeFiles struct {
	manifestFile  *backgroundFile
	publishedFile backgroundFile
	// scheduledContent and scheduledManifests describe the files as they are after the pending writes.
	scheduledContent   publishedContent
	scheduledManifests []*Manifest
	// loadError reports an unreadable retained manifest.
	loadError error

	// written and retainedPaths describe the disk. After the first storeState, only the writer of manifestFile uses them.
	written       *Manifest
	retainedPaths map[string]bool
}

type publishedContent struct {
	formatHeader
	// Version is that of nodeState.published, and Stored that of nodeState.complete.
	Version     Version `json:"version"`
	Stored      Version `json:"stored,omitzero"`
	ForcedEpoch uint32  `json:"forced_epoch,omitempty"`
}

// readPublishedFile returns the zero value for an unusable file.
func readPublishedFile(path string) (content publishedContent) {
	if data, err := os.ReadFile(path); err != nil || decodeVersioned(data, &content) != nil {
		return publishedContent{}
	}
	return content
}

func (c publishedContent) encodeJSON() []byte {
	data, _ := json.Marshal(c) // It has only numbers.
	return data
}

// HasUnpublishedManifest reports whether the node of stateDirectory has stored a manifest that it has not seen published.
func HasUnpublishedManifest(stateDirectory string) bool {
	content := readPublishedFile(filepath.Join(stateDirectory, publishedFileName))
	return content.Stored != Version{} && content.Stored != content.Version
}

// MarkManifestPublished makes the node of stateDirectory, whose store must not be open, take its stored manifest for published.
func MarkManifestPublished(stateDirectory string) error {
	path := filepath.Join(stateDirectory, publishedFileName)
	content := readPublishedFile(path)
	content.Version = content.Stored
	return WriteFileAtomically(path, content.encodeJSON())
}

func newNodeFiles(manifestFile *backgroundFile) *nodeFiles {
	f := &nodeFiles{manifestFile: manifestFile, retainedPaths: map[string]bool{}}
	if manifestFile.path != "" {
		f.publishedFile.path = f.getPath(publishedFileName)
	}
	return f
}

func (f *nodeFiles) getPath(name string) string {
	return filepath.Join(filepath.Dir(f.manifestFile.path), name)
}

func (f *nodeFiles) getRetainedPath(retained storedManifest) string {
	return f.getPath(fmt.Sprintf("retained-%016x.json", computeVersionHash(retained.signed)))
}

// loadState returns the state of a node whose manifest.json holds stored.
func (f *nodeFiles) loadState(stored storedManifest) nodeState {
	content := readPublishedFile(f.publishedFile.path)
	f.scheduledContent, f.written = content, stored.manifest
	state := nodeState{complete: stored, published: stored, forcedEpoch: min(content.ForcedEpoch, stored.manifest.getEpoch())}
	others := f.loadRetained(stored.manifest)
	if content.Stored == stored.manifest.GetVersion() && content.Stored != content.Version {
		if index := slices.IndexFunc(others, func(m storedManifest) bool { return m.manifest.GetVersion() == content.Version }); index >= 0 {
			state.published = others[index]
		} else if content.Version == (Version{}) {
			state.published = storedManifest{}
		}
	}
	for _, other := range others {
		state.retainManifest(other)
	}
	return state
}

// createState returns the state of a node without a manifest.json. Its first manifest, such as that of --manifest, may be unpublished.
func (f *nodeFiles) createState(first storedManifest) nodeState {
	state := nodeState{complete: first, retained: f.loadRetained(first.manifest)}
	f.storeVersions(state)
	_ = f.publishedFile.Flush() // It precedes the manifest, which would otherwise count as published after a restart.
	return state
}

// loadRetained reads the retained manifests of the network of current.
func (f *nodeFiles) loadRetained(current *Manifest) (retained []storedManifest) {
	if f.manifestFile.path == "" {
		return nil
	}
	entries, err := os.ReadDir(f.getPath(""))
	f.loadError = err
	for _, entry := range entries {
		if !retainedNamePattern.MatchString(entry.Name()) {
			continue
		}
		path, loaded := f.getPath(entry.Name()), storedManifest{}
		if loaded.signed, err = os.ReadFile(path); err == nil {
			loaded.manifest, err = VerifyManifest(loaded.signed, current.getFirstRootKey())
		}
		if err != nil {
			f.loadError = fmt.Errorf("the revocations of %s are not in force: %w; restore or delete that file, and restart the node", path, err)
			continue
		}
		retained, f.retainedPaths[path] = append(retained, loaded), true
	}
	return retained
}

// storeState writes the changed parts of state in the background.
func (f *nodeFiles) storeState(state nodeState) {
	f.storeVersions(state)
	manifests := []*Manifest{state.complete.manifest}
	for _, other := range state.listOtherPublished() {
		manifests = append(manifests, other.manifest)
	}
	if !slices.Equal(manifests, f.scheduledManifests) {
		f.scheduledManifests = manifests
		f.manifestFile.scheduleWriteFunc(func() error { return f.writeManifests(state) })
	}
}

// storeVersions writes published.json in the background, or repeats a failed write.
func (f *nodeFiles) storeVersions(state nodeState) {
	content := publishedContent{formatHeader{formatVersion}, state.getPublishedVersion(), state.complete.manifest.GetVersion(), state.forcedEpoch}
	if content == f.scheduledContent {
		f.publishedFile.RetryWrite()
		return
	}
	f.scheduledContent = content
	f.publishedFile.scheduleWrite(content.encodeJSON())
}

// writeManifests adds files before it replaces or removes any, so that the disk always has each published revocation.
func (f *nodeFiles) writeManifests(state nodeState) error {
	isNeeded := map[string]bool{}
	for _, other := range state.listOtherPublished() {
		path := f.getRetainedPath(other)
		if !f.retainedPaths[path] {
			if err := f.writeRetained(path, other.signed); err != nil {
				return err
			}
		}
		f.retainedPaths[path], isNeeded[path] = true, true
	}
	if f.written != state.complete.manifest {
		if err := WriteFileAtomically(f.manifestFile.path, state.complete.signed); err != nil {
			return err
		}
		f.written = state.complete.manifest
	}
	for path := range f.retainedPaths {
		if isNeeded[path] {
			continue
		} else if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		delete(f.retainedPaths, path)
	}
	return nil
}

// writeRetained prefers a hard link to manifest.json, which needs no space and adds no sync to a publication.
func (f *nodeFiles) writeRetained(path string, signed []byte) error {
	if stored, err := os.ReadFile(f.manifestFile.path); err == nil && bytes.Equal(stored, signed) && os.Link(f.manifestFile.path, path) == nil {
		return nil
	}
	return WriteFileAtomically(path, signed)
}
