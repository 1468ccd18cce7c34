package discovery

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// BaseParameter holds the digest of the caller's manifest, in hexadecimal.
	BaseParameter = "base"
	// maxBaseCount bounds the earlier manifests that a node keeps in memory to send differences.
	maxBaseCount = 16
	// deltaMarker starts a difference. No JSON text starts with it.
	deltaMarker = 0
	// deltaHeaderSize is that of an instruction: the offset and length of a part of the base, and the length of the new bytes that follow it.
	deltaHeaderSize = 12
)

// encodeDelta returns the instructions that turn base into target. Both are JSON, so it compares the texts between commas.
func encodeDelta(base, target []byte) []byte {
	offsets, offset := map[string]int{}, 0
	for token := range bytes.SplitAfterSeq(base, []byte(",")) {
		offsets[string(token)], offset = offset, offset+len(token)
	}
	delta, start, end := []byte{deltaMarker}, 0, 0
	var literal []byte
	appendInstruction := func() {
		delta = wire.AppendUint(wire.AppendUint(wire.AppendUint(delta, uint64(start), 4), uint64(end-start), 4), uint64(len(literal)), 4)
		delta = append(delta, literal...)
	}
	for token := range bytes.SplitAfterSeq(target, []byte(",")) {
		if literal == nil && bytes.HasPrefix(base[end:], token) {
			end += len(token)
		} else if offset, found := offsets[string(token)]; found && len(token) > deltaHeaderSize {
			appendInstruction()
			start, end, literal = offset, offset+len(token), nil
		} else {
			literal = append(literal, token...)
		}
	}
	appendInstruction()
	return delta
}

// applyDelta reverses encodeDelta, and returns any other content unchanged. The signature of the result shows whether base was the right one.
func applyDelta(base, content []byte) (target []byte, _ error) {
	if len(content) == 0 || content[0] != deltaMarker {
		return content, nil
	}
	for reader := wire.NewReader(content[1:]); reader.Len() > 0; {
		offset, length := reader.ReadUint(4), reader.ReadUint(4)
		literal := reader.ReadBytes(int(min(reader.ReadUint(4), identity.MaxPublicManifestSize+1)))
		if reader.Err() != nil || offset+length > uint64(len(base)) || len(target)+int(length)+len(literal) > identity.MaxPublicManifestSize {
			return nil, errors.New("the manifest's difference is truncated, too large, or not that to the stored manifest")
		}
		target = append(append(target, base[offset:offset+length]...), literal...)
	}
	return target, nil
}

// ManifestDownloads holds a node's manifest in the forms that senders and relays download. It builds each at its first use, and is safe for concurrent use.
type ManifestDownloads struct {
	// byBase has the digests of earlier manifests as its keys, and the empty string for the whole manifest.
	byBase atomic.Pointer[map[string]func() []byte]
}

// NewManifestDownloads follows store, which must hold a manifest.
func NewManifestDownloads(store *identity.ManifestStore) *ManifestDownloads {
	downloads := &ManifestDownloads{}
	var recent [][]byte
	store.Subscribe(func(*identity.Manifest) {
		signed := store.GetRecords().GetSignedManifest()
		if len(recent) > 0 && bytes.Equal(signed, recent[len(recent)-1]) {
			return
		}
		byBase := map[string]func() []byte{"": sync.OnceValue(func() []byte { return CompressManifest(signed) })}
		for _, base := range recent {
			byBase[identity.ComputeManifestDigest(base)] = sync.OnceValue(func() []byte {
				return CompressManifest(slices.MinFunc([][]byte{signed, encodeDelta(base, signed)}, func(a, b []byte) int { return len(a) - len(b) }))
			})
		}
		recent = append(recent[max(len(recent)+1-maxBaseCount, 0):], signed)
		downloads.byBase.Store(&byBase)
	})
	return downloads
}

// GetDownload returns the difference to the manifest with the digest base, or the whole manifest if that one is unknown.
func (d *ManifestDownloads) GetDownload(base string) []byte {
	byBase := *d.byBase.Load()
	if buildDelta := byBase[base]; buildDelta != nil {
		return buildDelta()
	}
	return byBase[""]()
}
