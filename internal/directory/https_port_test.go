package directory

import (
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/testing/knownbug"
	"lirra.example/lirra/internal/wire"
)

// findsHTTPSPort repeats the lookup of user, who avoids each cell that has no relay at that port.
func (f *fleetFixture) findsHTTPSPort(user wire.UserID) bool {
	request := discovery.LookupRequest{NeedsHTTPSPort: true}
	for range f.tables {
		content := identitytest.RequireValue(f.cache.AppendLookupResponse(nil, f.manifest, user, request, f.random))
		response := identitytest.RequireValue(discovery.ParseLookupResponse(content))
		if slices.ContainsFunc(response.Candidates, func(candidate discovery.Candidate) bool { return candidate.HasHTTPSPort() }) {
			return true
		}
		request.Avoided = append(request.Avoided, response.Gateway)
	}
	return false
}

func TestUserWhoNeedsTheHTTPSPortGetsACellThatHasIt(t *testing.T) {
	knownbug.ExpectFailure(t, "tooling-6", "gets no relay at port 443", func(t *testing.T) {
		f := newFleetFixture(5, 1)
		f.tables[0].Entries = slices.Clone(f.tables[0].Entries)
		f.tables[0].Entries[0].Address = netip.MustParseAddrPort("192.0.2.1:443")
		f.pushTables()
		for user := range wire.UserID(12) {
			if !f.findsHTTPSPort(user) {
				t.Errorf("user %d gets no relay at port 443", user)
			}
		}
	})
}
