package registry_test

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway/registry/registrytest"
	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

var labLink = link.Config{Address: netip.MustParseAddr("198.51.100.1")}

func countMoves(n *registrytest.Network) (total int) {
	for _, g := range n.Gateways {
		total += int(g.GetCounters().MovedCount)
	}
	return total
}

// startUsers models sessions that fail over in rendezvous order and ask for a
// redirect every 5 s. The returned function counts the users at their home.
func startUsers(n *registrytest.Network, count int) func() int {
	const stepCount = 10
	locations, users := make([]*registrytest.Gateway, count), make([]placement.User, count)
	homeCount, step, cells, random := 0, 0, placement.ListCells(n.Manifest), rand.New(n.Entropy)
	var update func(machine.Time)
	update = func(now machine.Time) {
		var liveCells []placement.Cell
		for _, g := range n.Gateways {
			if g.UserCount = 0; !g.Process.IsKilled() {
				liveCells = append(liveCells, placement.Cell{Gateway: g.ID, State: g.Summary.GetState(), Weight: g.Summary.Weight})
			}
		}
		homeCount, step = 0, step+1
		for index, g := range locations {
			isRedirected := g == nil || g.Process.IsKilled()
			if !isRedirected && index%stepCount == step%stepCount {
				_, isRedirected = g.Redirector.CheckUser(now, &users[index], false, random)
			}
			if isRedirected {
				users[index] = placement.User{ID: wire.UserID(index)}
				g = n.Gateways[placement.SelectUserCell(liveCells, wire.UserID(index), placement.Preference{}).Gateway-1]
			}
			if locations[index] = g; g.ID == placement.SelectCell(cells, uint64(index), placement.Preference{}).Gateway {
				homeCount++
			}
			g.UserCount++
		}
		n.Schedule(5*time.Second/stepCount, update)
	}
	update(n.Now())
	return func() int { return homeCount }
}

func TestLabRelaysAreSharedEquallyAtOnce(t *testing.T) {
	for seed := range scaleCount(30) {
		gatewayCount, relayCount := 2+seed%3, []int{8, 13, 32}[seed/3%3]
		n := registrytest.NewNetwork(t, byte(seed), gatewayCount, true)
		n.RunFor(time.Duration(seed%2) * 10 * time.Second)
		startUsers(n, 1)
		for range relayCount {
			startRelays(n, 1, labLink)
			n.RunFor(time.Duration(seed%5) * 30 * time.Millisecond)
		}
		n.RunFor(500 * time.Millisecond)
		counts := n.GetRelayCounts()
		if n.RunFor(20 * time.Second); countRelays(n) != relayCount || slices.Max(counts)-slices.Min(counts) > 1 || countMoves(n) != 0 {
			t.Errorf("seed %d: %d relays were placed as %v, then %d moved", seed, relayCount, counts, countMoves(n))
		}
	}
}

func TestRelayCannotChooseItsCell(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 8, false)
	n.IsDirectoryDown = true
	var summaries []discovery.CellSummary
	for _, g := range n.Gateways {
		summaries = append(summaries, discovery.CellSummary{Gateway: g.ID, RelayCount: 1000, UserCount: 3750, Capacity: 1250 * wire.Mbit})
	}
	var publishBalancedFleet func(machine.Time)
	publishBalancedFleet = func(now machine.Time) {
		for _, g := range n.Gateways {
			g.SetCells(now, summaries)
		}
		n.Schedule(500*time.Millisecond, publishBalancedFleet)
	}
	publishBalancedFleet(n.Now())
	for _, entry := range n.Manifest.Gateways {
		// With this manifest a relay claims that every other gateway is unavailable.
		config := relay.Config{Manifest: &identity.Manifest{Gateways: []identity.GatewayEntry{entry}}}
		n.StartRelay(config, labLink)
		n.RunFor(time.Second)
	}
	counts := n.GetRelayCounts()
	if countRelays(n) != 2 {
		t.Fatalf("relays of one prefix entered the cells %v, expected only the first two in rendezvous order", counts)
	}
}

func TestRestartedGatewayRegainsRelaysAndUsers(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 4, false)
	relayCount := len(startRelays(n, scaleCount(600), link.Config{Delay: 30 * time.Millisecond}))
	userCount, restarted := 4*relayCount, n.Gateways[0]
	countUsersAtHome := startUsers(n, userCount)
	if n.RunFor(30 * time.Second); countMoves(n) != 0 {
		t.Fatalf("%d relays moved after a cold start", countMoves(n))
	}
	t.Logf("after the cold start: %v", n.GetRelayCounts())
	restarted.Process.Kill()
	t.Logf("failover after %v", n.WaitUntil(11*time.Second, "failover", func() bool { return countRelays(n) == relayCount }))
	n.RunFor(10 * time.Second)
	restarted.Restart()
	elapsed := n.WaitUntil(time.Minute, "recovery", func() bool {
		count := len(restarted.BuildTable(n.Now()).Entries)
		if restarted.UserCount > 6*count {
			t.Fatalf("%d users were sent to a cell of %d relays", restarted.UserCount, count)
		}
		return count >= relayCount/5 && countUsersAtHome() == userCount
	})
	n.RunFor(20 * time.Second)
	moveCount := countMoves(n)
	t.Logf("recovery after %v: %v with %d moves", elapsed, n.GetRelayCounts(), moveCount)
	if n.RunFor(30 * time.Second); moveCount > relayCount*3/10 || countMoves(n) != moveCount {
		t.Fatalf("%d relays moved during the recovery and %d after it", moveCount, countMoves(n)-moveCount)
	}
}

func TestRestartedGatewayGetsItsShareOfFastRelays(t *testing.T) {
	const slowRate, fastRate, relayCount = 200 * wire.Kbit, 2 * wire.Mbit, 160
	n := registrytest.NewNetwork(t, 1, 2, false)
	restarted, donor := n.Gateways[0], n.Gateways[1]
	restarted.Process.Kill()
	for range relayCount / 2 {
		n.StartRelay(relay.Config{Rate: slowRate}, link.Config{})
		n.StartRelay(relay.Config{Rate: fastRate}, link.Config{})
	}
	startUsers(n, 4*relayCount)
	n.RunFor(20 * time.Second)
	listFastRelays := func(g *registrytest.Gateway) []discovery.TableEntry {
		return slices.DeleteFunc(g.BuildTable(n.Now()).Entries, func(entry discovery.TableEntry) bool { return entry.AdvertisedRate != fastRate })
	}
	for _, entry := range listFastRelays(donor) {
		donor.FindByID(entry.ID).State.Attach(&relaystate.User{})
	}
	restarted.Restart()
	n.RunFor(time.Minute)
	if count := len(listFastRelays(restarted)); count < relayCount/8 {
		t.Fatalf("the restarted cell has %d of %d fast relays, expected about half; relay counts: %v", count, relayCount/2, n.GetRelayCounts())
	}
}

func TestChurnFollowsDemandWithoutMoves(t *testing.T) {
	if testing.Short() {
		t.Skip("the sampling error of a smaller fleet exceeds the effect")
	}
	n := registrytest.NewNetwork(t, 1, 4, false)
	random, relays := rand.New(n.Entropy), startRelays(n, 150, link.Config{})
	for index, userCount := range []int{1800, 1000, 1000, 1000} {
		n.Gateways[index].UserCount = userCount
	}
	for range 2 * len(relays) {
		index := random.IntN(len(relays))
		relays[index].Leave(n.Now())
		relays[index] = startRelays(n, 1, link.Config{})[0]
		n.RunFor(500 * time.Millisecond)
	}
	counts := n.GetRelayCounts()
	if t.Logf("relay counts %v after %d moves", counts, countMoves(n)); counts[0] < 43 || slices.Max(counts[1:]) >= counts[0] || countMoves(n) != 0 {
		t.Fail()
	}
}

func TestRollingRestartKeepsEveryOpenCellSupplied(t *testing.T) {
	for _, c := range []struct{ gatewayCount, relayCount int }{{2, 8}, {3, 32}, {4, scaleCount(400)}} {
		n := registrytest.NewNetwork(t, 1, c.gatewayCount, true)
		startRelays(n, c.relayCount, labLink)
		startUsers(n, c.relayCount)
		n.RunFor(10 * time.Second)
		for index, g := range n.Gateways {
			g.FlowCount = 100
			n.RunFor(time.Second)
			initialCount := n.GetRelayCounts()[index]
			g.StartDrain(n.Now())
			n.WaitUntil(time.Second, "a relay in every cell", func() bool { return slices.Min(n.GetRelayCounts()) > 0 })
			n.RunFor(15 * time.Second)
			if count := n.GetRelayCounts()[index]; count != (initialCount+1)/2 {
				t.Fatalf("%+v: the draining gateway %d keeps %d of %d relays for its flows, expected half", c, g.ID, count, initialCount)
			}
			g.FlowCount = 1
			n.RunFor(20 * time.Second)
			if count := n.GetRelayCounts()[index]; count != min(12, (initialCount+1)/2) {
				t.Fatalf("%+v: the draining gateway %d keeps %d of %d relays for its last flow", c, g.ID, count, initialCount)
			}
			g.Close(n.Now())
			g.Restart()
			n.WaitUntil(time.Second, "no relay without a cell", func() bool { return countRelays(n) == c.relayCount })
		}
		n.WaitUntil(30*time.Second, "balance", func() bool { return slices.Min(n.GetRelayCounts()) >= c.relayCount/c.gatewayCount*3/4 })
	}
}

func TestOnlyGatewayKeepsItsRelaysDuringDrain(t *testing.T) {
	n := registrytest.NewNetwork(t, 1, 1, false)
	startRelays(n, 4, link.Config{})
	n.RunFor(10 * time.Second)
	n.Gateways[0].StartDrain(n.Now())
	startRelays(n, 1, link.Config{})
	if n.RunFor(10 * time.Second); countRelays(n) != 5 {
		t.Fatalf("%d of 5 relays are listed", countRelays(n))
	}
}
