package discovery

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"lirra.example/lirra/internal/wire"
)

// maxSourceCount bounds the addresses of one gateway in a SourceTable.
const maxSourceCount = 1024

// SourceCursor identifies one state of one SourceTable.
type SourceCursor uint64

// SourceUpdate holds the entries of a SourceTable that have changed up to Cursor.
type SourceUpdate struct {
	Cursor  SourceCursor                    `json:"cursor,string"`
	Sources map[wire.GatewayID][]netip.Addr `json:"sources,omitempty"`
}

type sourceEntry struct {
	addresses []netip.Addr
	changedAt SourceCursor
}

// SourceTable holds the addresses from which each gateway connects to origins. The manifest
// omits them, because it is public and changes only with the root key. It is safe for concurrent use.
type SourceTable struct {
	mutex   sync.Mutex
	entries map[wire.GatewayID]sourceEntry
	// cursor starts at random, so that one of an earlier process is out of range.
	cursor SourceCursor
}

// NewSourceTable returns an empty table.
func NewSourceTable() *SourceTable {
	return &SourceTable{entries: map[wire.GatewayID]sourceEntry{}, cursor: SourceCursor(1 + rand.Uint64()>>1)}
}

// SetSources replaces the addresses of gateway, and retains the slice.
func (t *SourceTable) SetSources(gateway wire.GatewayID, addresses []netip.Addr) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if addresses = addresses[:min(len(addresses), maxSourceCount)]; !slices.Equal(addresses, t.entries[gateway].addresses) {
		t.cursor++
		t.entries[gateway] = sourceEntry{addresses, t.cursor}
	}
}

// GetUpdate returns the entries that have changed since cursor, or all of them for an unknown cursor.
func (t *SourceTable) GetUpdate(cursor SourceCursor) SourceUpdate {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if cursor == t.cursor {
		return SourceUpdate{Cursor: cursor}
	}
	update := SourceUpdate{t.cursor, map[wire.GatewayID][]netip.Addr{}}
	for gateway, entry := range t.entries {
		if entry.changedAt > cursor || cursor > t.cursor {
			update.Sources[gateway] = entry.addresses
		}
	}
	return update
}
