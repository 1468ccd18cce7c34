package discovery

import (
	"context"

	"lirra.example/lirra/internal/identity"
)

// NewPollFunc returns a function that runs one step of Run for one directory, so that a test determines their order.
func (r *Replicator) NewPollFunc() func(ctx context.Context, entry identity.DirectoryEntry) {
	return func(ctx context.Context, entry identity.DirectoryEntry) {
		poll := r.newDirectoryPoll(entry)
		defer poll.replica.Close()
		_ = r.pollDirectory(ctx, poll) // Run only logs the error.
	}
}

// FetchFromAddresses is the part of Fetch that asks a directory whose key is not the listed one.
func (f ManifestFetcher) FetchFromAddresses(ctx context.Context, entry identity.DirectoryEntry) {
	_ = f.fetchFromAddresses(ctx, entry) // Poll only logs the error.
}

// ParseCellTable reverses CellTable.Encode.
func ParseCellTable(data []byte) (CellTable, error) {
	entries := make([]TableEntry, 0, len(data)/minEntrySize)
	summary, err := parseTable(data, func(entry *TableEntry, _, _ int) { entries = append(entries, *entry) })
	return CellTable{summary, entries}, err
}
