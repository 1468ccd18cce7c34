package directory_test

import (
	"reflect"
	"testing"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/wire"
)

func TestReportSumsAUserOverItsCells(t *testing.T) {
	c := startCluster(t, 0)
	for index, key := range c.Gateways {
		// User 1 has a sender at each gateway, and user 2 has one sender with a route.
		id := wire.GatewayID(index + 1)
		users := []discovery.UserReport{
			{User: 1, Gateway: id, SessionCount: 1, HasMainSession: true},
			{User: 2, Gateway: id, SessionCount: 1, HasMainSession: index == 0, DownloadRate: 50},
		}
		c.startTask(discovery.Publisher{
			Gateway: id, Key: key, Store: c.NewStore(currentSerial), BuildTable: func() (discovery.CellTable, bool) { return buildTable(1), true },
			HandleCells: func([]discovery.CellSummary) {}, HandleIntroductions: func([]discovery.Introduction) {},
			BuildReport: func(query discovery.ReportQuery) discovery.Report {
				return discovery.BuildReport(query, id, users, nil)
			},
		}.Run)
	}
	c.waitUntil("the replica has both cells", func() bool { return c.replicas[0].GetStatus().CellCount == 2 })
	expected := discovery.Report{
		Gateways: []wire.GatewayID{1, 2}, SharedUsers: []discovery.UserReport{{User: 1, SessionCount: 2}},
		HeaviestUsers: []discovery.UserReport{{User: 2, SessionCount: 2, DownloadRate: 100}},
	}
	if report := c.replicas[0].FetchReport(t.Context(), discovery.ReportQuery{Limit: 10}); !reflect.DeepEqual(report, expected) {
		t.Errorf("the report is %+v, expected %+v", report, expected)
	}
}
