package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

const testUserCount = 3750

var (
	openCell = Cell{Weight: 1}
	slowCell = Cell{Weight: minDelayWeight}
	fullCell = Cell{State: StateFull}
)

// newFleet returns the view of gateway 1.
func newFleet(cells ...Cell) Fleet {
	slowUserCount := 0
	for index := range cells {
		if cells[index].Weight < SlowWeight {
			slowUserCount += testUserCount
		}
		cells[index].Gateway = wire.GatewayID(index + 1)
	}
	return Fleet{
		Manifest: newManifest(len(cells)), Own: cells[0], Others: cells[1:], UserCount: testUserCount, RelayCount: 1000,
		TotalUserCount: len(cells) * testUserCount, SlowUserCount: slowUserCount, RegionSlowUserCount: slowUserCount,
	}
}

func listUsers(fleet Fleet, home wire.GatewayID, count int) (users []User) {
	for id, cells := wire.UserID(0), ListCells(fleet.Manifest); len(users) < count; id++ {
		if SelectCell(cells, uint64(id), Preference{}).Gateway == home {
			users = append(users, User{ID: id})
		}
	}
	return users
}

// countRedirects checks each user once within 5 s.
func countRedirects(redirector *Redirector, users []User, isOpening bool) (count int) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range users {
		now := startTime.Add(5 * time.Second * time.Duration(index) / time.Duration(len(users)))
		if _, isRedirected := redirector.CheckUser(now, &users[index], isOpening, random); isRedirected {
			count++
		}
	}
	return count
}

func TestRedirectCounts(t *testing.T) {
	const maxCount = 5 * 33 * testUserCount / 1000
	shortCell := Cell{State: StateShort, Weight: 1}
	// All slow gateways of a fleet of 40 together may cause 2,250 lookups per second, and a burst of a quarter of a second.
	const maxFleetCount = 2250 * 21 / 4
	buildLaunchFleet := func(slowCount int) Fleet {
		return newFleet(slices.Concat(slices.Repeat([]Cell{slowCell}, slowCount), slices.Repeat([]Cell{openCell}, 40-slowCount))...)
	}
	for name, c := range map[string]struct {
		fleet              Fleet
		home               wire.GatewayID
		minCount, maxCount int
	}{
		"users at home stay":                  {newFleet(openCell, openCell), 1, 0, 0},
		"also without relays":                 {newFleet(shortCell, openCell), 1, 0, 0},
		"also with a backlog":                 {newFleet(Cell{State: StateFull, Weight: 1}, openCell), 1, 0, 0},
		"also after a small loss of weight":   {newFleet(Cell{Weight: 0.8}, openCell), 1, 0, 0},
		"displaced users return":              {newFleet(openCell, openCell), 2, 400, maxCount},
		"but not before the relays":           {newFleet(openCell, shortCell), 2, 0, 0},
		"nor into a backlog":                  {newFleet(openCell, Cell{Weight: 1, HasBacklog: true}), 2, 0, 0},
		"and few to a slow gateway":           {newFleet(openCell, slowCell), 2, 0, testUserCount / 100},
		"a limit causes no stampede":          {newFleet(fullCell, openCell, openCell), 1, 400, 2 * maxCount},
		"nobody moves between full cells":     {newFleet(fullCell, fullCell, Cell{State: StateDraining}), 1, 0, 0},
		"39 cells divide the last one's room": {newFleet(append(slices.Repeat([]Cell{fullCell}, 39), openCell)...), 1, 1, maxCount / 10},
		"one slow gateway empties at once":    {buildLaunchFleet(1), 1, testUserCount * 98 / 100, testUserCount},
		"ten divide one budget":               {buildLaunchFleet(10), 1, maxFleetCount / 11, maxFleetCount / 10},
	} {
		var redirector Redirector
		redirector.SetFleet(c.fleet)
		if count := countRedirects(&redirector, listUsers(c.fleet, c.home, testUserCount), true); count < c.minCount || count > c.maxCount {
			t.Errorf("%s: %d redirects, expected %d to %d", name, count, c.minCount, c.maxCount)
		}
	}
}

func TestRedirectsStayWithinTheRoomOfTheOwnRegion(t *testing.T) {
	distantCell := Cell{Region: GetRegionID("other"), Weight: 1}
	var redirector Redirector
	fleet := newFleet(append([]Cell{slowCell, openCell}, slices.Repeat([]Cell{distantCell}, 38)...)...)
	redirector.SetFleet(fleet)
	// The region's other cell gets all of them, for 5 s and a burst of a quarter of a second.
	const maxCount = inflowShare * testUserCount * 21 / 4
	if count := countRedirects(&redirector, listUsers(fleet, 1, testUserCount), true); float64(count) > maxCount || float64(count) < 0.9*maxCount {
		t.Errorf("%d redirects, expected just under %v", count, maxCount)
	}
}

func TestGatewayNamesTheBestLiveAndHealthyStandby(t *testing.T) {
	const deadGateway = 9
	fleet := newFleet(openCell, slowCell, openCell)
	for standbys, expected := range map[Standbys]*Redirect{
		{3, 2}:           nil,
		{}:               nil,
		{2, 3}:           {wire.RedirectStandby, 3},
		{deadGateway, 3}: {wire.RedirectStandby, 3},
		{2, deadGateway}: {wire.RedirectStandby, 0},
	} {
		var redirector Redirector
		redirector.SetFleet(fleet)
		user := listUsers(fleet, 1, 1)[0]
		user.Standbys, user.ArrivedAt = DecodeStandbys(standbys.Encode()), startTime
		if _, isRedirected := redirector.CheckUser(startTime, &user, true, nil); isRedirected {
			t.Errorf("the standbys %v of a user who has just arrived were changed", standbys)
		}
		actual, isRedirected := redirector.CheckUser(startTime.Add(failureReportDelay), &user, true, nil)
		if isRedirected != (expected != nil) || isRedirected && actual != *expected {
			t.Errorf("the standbys %v drew %v (%t), expected %v", standbys, actual, isRedirected, expected)
		}
	}
}

func TestIdleUsersLeaveForADelayButNotForALimit(t *testing.T) {
	for _, isShedding := range []bool{false, true} {
		fleet := newFleet(slowCell, openCell)
		fleet.IsShedding = isShedding
		var redirector Redirector
		redirector.SetFleet(fleet)
		if count := countRedirects(&redirector, listUsers(fleet, 1, 100), false); (count > 0) != isShedding {
			t.Errorf("%d redirects with IsShedding = %t", count, isShedding)
		}
	}
}

func TestRefusedUserMovesOnlyForALimitOfTheGateway(t *testing.T) {
	for name, c := range map[string]struct {
		fleet      Fleet
		limitShare float64
		isExpected bool
	}{
		"short of relays":        {newFleet(Cell{State: StateFull, Weight: 1}, openCell), 0.5, false},
		"at the flow limit":      {newFleet(openCell, openCell), 1, true},
		"short of CPU or memory": {newFleet(slowCell, openCell), 0, true},
		"as slow as the others":  {newFleet(slowCell, slowCell), 0, false},
		"beside full cells":      {newFleet(openCell, fullCell), 1, false},
		"alone":                  {newFleet(openCell), 1, false},
	} {
		var redirector Redirector
		redirector.SetFleet(c.fleet)
		if actual := redirector.CheckRefusedUser(startTime, &User{ID: 1}, c.limitShare); actual != c.isExpected {
			t.Errorf("%s: CheckRefusedUser = %t, expected %t", name, actual, c.isExpected)
		}
	}
}

func TestUserOfARequiredRegionIsNotSentToAnother(t *testing.T) {
	fleet := newFleet(fullCell, Cell{Region: GetRegionID("other"), Weight: 1})
	users := listUsers(fleet, 2, 100)
	fleet.Manifest.Gateways[1].Region = "other"
	for index := range users {
		users[index].Preference = RequireRegion(fleet.Own.Region)
	}
	var redirector Redirector
	redirector.SetFleet(fleet)
	if count := countRedirects(&redirector, users, true); count != 0 {
		t.Errorf("%d redirects, expected none", count)
	}
}

func TestIsolatedGatewayRedirectsOnlyAfterLosingRelays(t *testing.T) {
	for relayCount, isExpected := range map[int]bool{900: false, 600: true} {
		fleet := newFleet(fullCell, openCell)
		var redirector Redirector
		redirector.SetFleet(fleet)
		fleet.IsIsolated, fleet.RelayCount = true, relayCount
		redirector.SetFleet(fleet)
		if count := countRedirects(&redirector, listUsers(fleet, 1, testUserCount), true); (count > 0) != isExpected {
			t.Errorf("%d redirects with %d relays", count, relayCount)
		}
	}
}

func BenchmarkCheckUser(b *testing.B) {
	for _, gatewayCount := range []int{40, 1200} {
		for _, home := range []wire.GatewayID{1, 2} {
			b.Run(fmt.Sprintf("gateways=%d/home=%d", gatewayCount, home), func(b *testing.B) {
				fleet, random := newFleet(slices.Repeat([]Cell{openCell}, gatewayCount)...), rand.New(rand.NewPCG(1, 1))
				var redirector Redirector
				redirector.SetFleet(fleet)
				for user := listUsers(fleet, home, 1)[0]; b.Loop(); {
					redirector.CheckUser(startTime, &user, true, random)
				}
			})
		}
	}
}
