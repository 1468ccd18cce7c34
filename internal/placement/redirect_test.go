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
	openCell       = Cell{Headroom: 1}
	overloadedCell = Cell{State: StateOverloaded, Headroom: -1}
)

// newFleet returns the view of gateway 1.
func newFleet(cells ...Cell) Fleet {
	for index := range cells {
		cells[index].Gateway = wire.GatewayID(index + 1)
	}
	return Fleet{Manifest: newManifest(len(cells)), Own: cells[0], Others: cells[1:], UserCount: testUserCount, RelayCount: 1000}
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
func countRedirects(redirector *Redirector, users []User, activity Activity) (count int) {
	random := rand.New(rand.NewPCG(1, 1))
	for index := range users {
		now := startTime.Add(5 * time.Second * time.Duration(index) / time.Duration(len(users)))
		if _, isRedirected := redirector.CheckUser(now, &users[index], activity, random); isRedirected {
			count++
		}
	}
	return count
}

func TestRedirectCounts(t *testing.T) {
	severeCell := Cell{State: StateOverloaded, Headroom: -2}
	impaired := newFleet(severeCell, openCell)
	impaired.IsImpaired = true
	const maxCount = 5 * 33 * testUserCount / 1000
	for name, c := range map[string]struct {
		fleet              Fleet
		home               wire.GatewayID
		activity           Activity
		minCount, maxCount int
		canShed            bool
	}{
		"users at home stay":                  {newFleet(Cell{State: StateFull}, openCell), 1, ActivityBusy, 0, 0, true},
		"displaced users return":              {newFleet(openCell, openCell), 2, ActivityIdle, 400, maxCount, true},
		"also from an overloaded cell":        {newFleet(overloadedCell, openCell), 2, ActivityIdle, 400, maxCount, true},
		"but not to little headroom":          {newFleet(openCell, Cell{Headroom: 0.4}), 2, ActivityIdle, 0, 0, false},
		"busy users leave an overload":        {newFleet(overloadedCell, openCell), 1, ActivityBusy, 400, maxCount, true},
		"idle users stay":                     {newFleet(severeCell, openCell), 1, ActivityIdle, 0, 0, true},
		"unless the gateway is impaired":      {impaired, 1, ActivityIdle, 400, maxCount, true},
		"refusals cause no stampede":          {newFleet(overloadedCell, openCell, openCell), 1, ActivityRefused, 400, maxCount, true},
		"nobody moves between overloads":      {newFleet(overloadedCell, overloadedCell, Cell{State: StateDraining}), 1, ActivityRefused, 0, 0, false},
		"39 cells divide the last one's room": {newFleet(append(slices.Repeat([]Cell{overloadedCell}, 39), openCell)...), 1, ActivityRefused, 1, maxCount / 10, false},
	} {
		var redirector Redirector
		redirector.SetFleet(c.fleet)
		count := countRedirects(&redirector, listUsers(c.fleet, c.home, testUserCount), c.activity)
		if count < c.minCount || count > c.maxCount || redirector.CanShed() != c.canShed {
			t.Errorf("%s: %d redirects and CanShed = %t, expected %d to %d and %t", name, count, redirector.CanShed(), c.minCount, c.maxCount, c.canShed)
		}
	}
}

func TestUserOfARequiredRegionIsNotSentToAnother(t *testing.T) {
	fleet := newFleet(overloadedCell, Cell{Region: 1, Headroom: 1})
	users := listUsers(fleet, 2, 100)
	for index := range users {
		users[index].Preference = RequireRegion(fleet.Own.Region)
	}
	var redirector Redirector
	redirector.SetFleet(fleet)
	if count := countRedirects(&redirector, users, ActivityRefused); count != 0 {
		t.Errorf("%d redirects, expected none", count)
	}
}

func TestIsolatedGatewayRedirectsOnlyAfterLosingRelays(t *testing.T) {
	for relayCount, isExpected := range map[int]bool{900: false, 600: true} {
		fleet := newFleet(overloadedCell, openCell)
		var redirector Redirector
		redirector.SetFleet(fleet)
		fleet.IsIsolated, fleet.RelayCount = true, relayCount
		redirector.SetFleet(fleet)
		if count := countRedirects(&redirector, listUsers(fleet, 1, testUserCount), ActivityRefused); (count > 0) != isExpected {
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
					redirector.CheckUser(startTime, &user, ActivityIdle, random)
				}
			})
		}
	}
}
