package directory_test

import (
	"crypto/ed25519"
	"net/http"
	"net/netip"
	"reflect"
	"slices"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestReportMergesAllGatewaysAndNeedsAnOperatorKey(t *testing.T) {
	c := startCluster(t, 0)
	users := []discovery.UserReport{
		{User: 1, SessionCount: 1, DownloadRate: 50, BackloggedRate: 70}, {User: 2, SessionCount: 9, UploadRate: 10},
		{User: 3, SessionCount: 1, DownloadRate: 90, BackloggedRate: 95}, {User: 4, SessionCount: 1, DownloadRate: 5, BackloggedRate: 6},
	}
	relays := []discovery.RelayReport{
		{ID: "a", Version: "v1", RelayCount: 1, Load: 1}, {ID: "b", Version: "v2", RelayCount: 1, Load: 8},
		{ID: "c", Version: "v1", RelayCount: 1, Load: 4}, {ID: "d", Version: "v1", RelayCount: 1, FailureCount: 3},
	}
	for index, key := range c.Gateways {
		id := wire.GatewayID(index + 1)
		c.startTask(discovery.Publisher{
			Gateway: id, Key: key, Store: c.NewStore(currentSerial), BuildTable: func() (discovery.CellTable, bool) { return buildTable(1), true },
			HandleCells: func([]discovery.CellSummary) {}, HandleIntroductions: func([]discovery.Introduction) {},
			BuildReport: func(query discovery.ReportQuery) discovery.Report {
				return discovery.BuildReport(query, id, users[2*index:][:2], relays[2*index:][:2])
			},
		}.Run)
	}
	c.waitUntil("both replicas have both cells", func() bool { return c.replicas[0].GetStatus().CellCount+c.replicas[1].GetStatus().CellCount == 4 })
	expected := discovery.Report{
		Gateways: []wire.GatewayID{1, 2}, Users: users[3:], SharedUsers: users[1:2], FailingRelays: relays[3:], BusiestRelays: relays[1:3],
		HeaviestUsers: []discovery.UserReport{users[2], users[0]}, SlowestUsers: []discovery.UserReport{users[3], users[0]},
		RelayClasses: []discovery.RelayReport{{Version: "v1", RelayCount: 3, Load: 5, FailureCount: 3}, {Version: "v2", RelayCount: 1, Load: 8}},
	}
	report, err := discovery.FetchReport(t.Context(), &c.Manifest, []ed25519.PrivateKey{c.DeriveKey("other"), c.Root.Signing}, discovery.ReportQuery{Limit: 2, Users: []wire.UserID{4}})
	if err != nil || !reflect.DeepEqual(report, expected) {
		t.Errorf("the report is %+v with error %v, expected %+v", report, err, expected)
	}
	for _, path := range []string{discovery.ReportPath, discovery.QueriesPath} {
		for _, authorization := range []string{"", discovery.BuildOperatorAuthorization(c.DeriveKey("other"), c.Manifest.Directories[0].SigningKey),
			discovery.BuildOperatorAuthorization(c.Root.Signing, c.Manifest.Directories[1].SigningKey), discovery.BuildUserAuthorization(c.IssueCredential(7))} {
			status, _ := c.connectReplica(0, authorization)(http.MethodPost, path, []byte("{}"))
			expectStatus(t, path, status, http.StatusForbidden)
		}
	}
}

func TestGatewaysLearnEachOthersSources(t *testing.T) {
	c := startCluster(t, 0)
	for index := range 2 {
		publisher := discovery.Publisher{
			Gateway: c.Manifest.Gateways[index].ID, Key: c.Gateways[index], Store: c.NewStore(currentSerial), AllSources: discovery.NewSourceTable(),
			ListOwnSources:      func() []netip.Addr { return []netip.Addr{netip.AddrFrom4([4]byte{192, 0, 2, byte(index)})} },
			BuildTable:          func() (discovery.CellTable, bool) { return discovery.CellTable{}, false },
			BuildReport:         func(discovery.ReportQuery) discovery.Report { return discovery.Report{} },
			HandleIntroductions: func([]discovery.Introduction) {},
		}
		c.startTask(publisher.Run)
		c.waitUntil("the gateway has the first one's source", func() bool {
			return slices.Equal(publisher.AllSources.GetUpdate(0).Sources[c.Manifest.Gateways[0].ID], []netip.Addr{netip.MustParseAddr("192.0.2.0")})
		})
	}
}
