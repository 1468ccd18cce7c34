package discovery

import (
	"context"

	"lirra.example/lirra/internal/identity"
)

// NewPollFunc returns a function that runs one step of Run for one directory, so that a test determines their order.
func (r *Replicator) NewPollFunc() func(ctx context.Context, entry identity.DirectoryEntry) {
	exchanges := map[string]exchange{}
	return func(ctx context.Context, entry identity.DirectoryEntry) {
		poll, last := repeatedCall{replica: NewReplica(entry, BuildOperatorAuthorization(r.key, entry.SigningKey), nil)}, exchanges[string(entry.SigningKey)]
		defer poll.replica.Close()
		_ = r.pollDirectory(ctx, entry, &poll, &last) // Run only logs the error.
		exchanges[string(entry.SigningKey)] = last
	}
}

// FetchFromAddresses is the part of Fetch that asks a directory whose key is not the listed one.
func (f ManifestFetcher) FetchFromAddresses(ctx context.Context, entry identity.DirectoryEntry) {
	_ = f.fetchFromAddresses(ctx, entry, f.Store.Get().GetRevision()) // Poll only logs the error.
}
