package directory

import (
	"net/netip"
	"slices"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/placement"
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
	for _, gatewayCount := range []int{5, 400} {
		f := newFleetFixture(gatewayCount, 1)
		f.tables[0].Entries = slices.Clone(f.tables[0].Entries)
		f.tables[0].Entries[0].Address = netip.MustParseAddrPort("192.0.2.1:443")
		f.pushes[0] = discovery.PushState{}
		for user := range wire.UserID(12) {
			f.pushTables() // In the large fleet, most pushes omit the entries.
			if !f.findsHTTPSPort(user) {
				t.Errorf("user %d gets no relay at port 443 among %d gateways", user, gatewayCount)
			}
			content := identitytest.RequireValue(f.cache.AppendLookupResponse(nil, f.manifest, user, discovery.LookupRequest{NeedsHTTPSPort: true}, f.random))
			home := placement.SelectCell(f.cache.listCells(f.manifest).cells, uint64(user), placement.Preference{})
			if gateway := identitytest.RequireValue(discovery.ParseLookupResponse(content)).Gateway; gateway != home.Gateway {
				t.Errorf("the first lookup of user %d gave gateway %d, expected %d", user, gateway, home.Gateway)
			}
		}
	}
}
