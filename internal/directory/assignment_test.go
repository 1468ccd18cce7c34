package directory

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

// fleetFixture connects gateways with 100 public relays each to one cache.
type fleetFixture struct {
	cache    *CellCache
	now      machine.Time
	manifest *identity.Manifest
	tables   []discovery.CellTable
	pushes   []discovery.PushState
	random   *rand.Rand
}

func newFleetFixture(gatewayCount, regionCount int) *fleetFixture {
	f := &fleetFixture{now: machine.Time(time.Hour), manifest: &identity.Manifest{}, pushes: make([]discovery.PushState, gatewayCount), random: rand.New(rand.NewPCG(1, 1))}
	entries := make([]discovery.TableEntry, 100)
	for index := range entries {
		entries[index] = discovery.TableEntry{Weight: 1, Candidate: discovery.Candidate{
			ID: wire.RelayID(index), Address: netip.MustParseAddrPort("192.0.2.1:9"), Reachability: wire.ReachabilityPublic, RTT: time.Duration(index) * time.Millisecond,
		}}
	}
	for index := range gatewayCount {
		id := wire.GatewayID(index + 1)
		f.manifest.Gateways = append(f.manifest.Gateways, identity.GatewayEntry{ID: id, Region: fmt.Sprint(index % regionCount)})
		f.tables = append(f.tables, discovery.CellTable{Summary: discovery.CellSummary{Gateway: id, RelayCount: len(entries), Weight: 1}, Entries: entries})
	}
	f.restartCache()
	f.pushTables()
	return f
}

func (f *fleetFixture) restartCache() { f.cache = NewCellCache(func() machine.Time { return f.now }) }

func (f *fleetFixture) pushTable(index int) (byteCount int) {
	push := &f.pushes[index]
	encoded := identitytest.RequireValue(push.EncodePush(f.tables[index]))
	f.cache.StoreTable(identitytest.RequireValue(discovery.ParseEncodedTable(encoded)))
	identitytest.RequireValue(0, push.ApplyUpdate(f.cache.AppendSummaries(nil, push.Cursor, f.tables[index].Summary)))
	return len(encoded)
}

func (f *fleetFixture) pushTables() (byteCount int) {
	f.now = f.now.Add(discovery.PushInterval)
	for index := range f.tables {
		byteCount += f.pushTable(index)
	}
	return byteCount
}

func (f *fleetFixture) lookUp(gateway wire.GatewayID, assignment discovery.AssignmentRequest) (discovery.LookupResponse, error) {
	request := identitytest.RequireValue(discovery.ParseLookupRequest(discovery.LookupRequest{AssignmentRequest: assignment, Gateway: gateway}.Append(nil)))
	content, err := f.cache.AppendLookupResponse(nil, f.manifest, 7, request, f.random)
	if err != nil {
		return discovery.LookupResponse{}, err
	}
	return discovery.ParseLookupResponse(content)
}

func (f *fleetFixture) getAssignment(avoided ...wire.GatewayID) discovery.LookupResponse {
	return identitytest.RequireValue(f.lookUp(0, discovery.AssignmentRequest{Avoided: avoided}))
}

func TestUserCanListOnlyThreeCellsPerRegion(t *testing.T) {
	for _, regionCount := range []int{1, 3} {
		f, listed := newFleetFixture(40, regionCount), map[wire.GatewayID]bool{}
		var avoided []wire.GatewayID
		for range 5000 {
			preference := placement.RequireRegion(placement.GetRegionID(fmt.Sprint(f.random.IntN(regionCount))))
			preference.IsStrict = f.random.IntN(2) == 0
			request := discovery.AssignmentRequest{Preference: preference, Avoided: avoided[max(len(avoided)-discovery.MaxAvoidedCount, 0):], NeedsLandmarks: true}
			response, err := f.lookUp(wire.GatewayID(f.random.IntN(2)*f.random.IntN(41)), request)
			if errors.Is(err, errUnassignedCell) {
				continue
			}
			avoided = append(avoided, response.Gateway)
			for _, batch := range append(response.Landmarks, response.Standby, response.SecondStandby, discovery.Batch{Gateway: response.Gateway}) {
				listed[batch.Gateway] = true
			}
		}
		if len(listed) != placement.UserCellCount*regionCount {
			t.Errorf("the user listed %d cells in %d regions, expected %d per region", len(listed), regionCount, placement.UserCellCount)
		}
	}
}

func TestStandbyReplacesAPrimaryThatCannotServe(t *testing.T) {
	for name, changeSummary := range map[string]func(*discovery.CellSummary){
		"full":     func(s *discovery.CellSummary) { s.Weight = 0 },
		"slow":     func(s *discovery.CellSummary) { s.Weight = 0.001 },
		"short":    func(s *discovery.CellSummary) { s.LacksRelays = true },
		"draining": func(s *discovery.CellSummary) { s.Draining = true },
		"empty":    func(s *discovery.CellSummary) { s.RelayCount = 0 },
		"silent":   func(s *discovery.CellSummary) { s.Gateway = 99 },
	} {
		f := newFleetFixture(40, 1)
		first := f.getAssignment()
		if f.getAssignment(first.Gateway).Gateway != first.Standby.Gateway || len(first.Standby.Candidates) != standbyCandidateCount {
			t.Fatalf("the standby %+v does not replace an avoided primary", first.Standby)
		}
		changeSummary(&f.tables[first.Gateway-1].Summary)
		for range assignmentLifetime / discovery.PushInterval {
			f.pushTables()
		}
		if second := f.getAssignment(); second.Gateway != first.Standby.Gateway || second.Standby.Gateway == first.Gateway {
			t.Errorf("%s: the assignment changed from %d and %d to %d and %d", name, first.Gateway, first.Standby.Gateway, second.Gateway, second.Standby.Gateway)
		}
		if _, err := f.lookUp(first.Gateway, discovery.AssignmentRequest{}); err != nil {
			t.Errorf("%s: the user's open flows get no candidates: %v", name, err)
		}
	}
}

func TestGatewayBehindASlowLinkStaysAssigned(t *testing.T) {
	f := newFleetFixture(4, 1)
	slow := f.getAssignment().Gateway
	for step := 1; step < 30; step++ {
		f.now = f.now.Add(discovery.PushInterval)
		for index := range f.tables {
			if index != int(slow)-1 || step%7 == 0 {
				f.pushTable(index)
			}
		}
		if step >= 7 && f.getAssignment().Gateway != slow {
			t.Fatalf("step %d assigned another gateway", step)
		}
	}
}

func TestSenderGetsCellsOfItsProtocolVersion(t *testing.T) {
	f := newFleetFixture(40, 1)
	f.tables[4].Summary.ProtocolVersion = 9
	f.pushTables()
	if response, err := f.lookUp(0, discovery.AssignmentRequest{ProtocolVersion: 9}); err != nil || response.Gateway != 5 || response.Standby.Gateway != 0 {
		t.Errorf("the assignment is %d and %d with error %v, expected only gateway 5", response.Gateway, response.Standby.Gateway, err)
	}
}

func TestLargeFleetPushesEntriesOnlyWhenNeeded(t *testing.T) {
	f := newFleetFixture(512, 1)
	fullByteCount, byteCount := f.pushTables(), 0
	for range 12 {
		if byteCount += f.pushTables(); len(f.getAssignment().Candidates) < discovery.SampleSize {
			t.Fatal("a push without entries emptied the table")
		}
	}
	if byteCount > 12*fullByteCount/3 {
		t.Errorf("12 pushes have %d bytes, expected about a quarter of %d", byteCount, 12*fullByteCount)
	}
	table := &f.tables[f.getAssignment().Gateway-1]
	table.Entries = table.Entries[:10]
	if f.pushTables(); len(f.getAssignment().Candidates) != 10 {
		t.Error("the loss of most relays was not pushed at once")
	}
	f.restartCache()
	f.pushTables()
	if f.pushTables(); len(f.cache.listCells(f.manifest).cells) != len(f.tables) {
		t.Error("the second push did not refill a restarted replica")
	}
}

func BenchmarkAssignment(b *testing.B) {
	f := newFleetFixture(1200, 1)
	var buffer []byte
	for user := wire.UserID(0); b.Loop(); user++ {
		buffer = identitytest.RequireValue(f.cache.AppendLookupResponse(buffer[:0], f.manifest, user, discovery.LookupRequest{}, f.random))
	}
}

func TestBacklogChangesNoAssignment(t *testing.T) {
	f := newFleetFixture(40, 1)
	first := f.getAssignment()
	for _, gateway := range []wire.GatewayID{first.Gateway, first.Standby.Gateway} {
		f.tables[gateway-1].Summary.Pressure, f.tables[gateway-1].Summary.Saturated = 2, true
	}
	f.pushTables()
	if second := f.getAssignment(); second.Gateway != first.Gateway || second.Standby.Gateway != first.Standby.Gateway {
		t.Errorf("the assignment changed from %d and %d to %d and %d", first.Gateway, first.Standby.Gateway, second.Gateway, second.Standby.Gateway)
	}
	if actual := f.getAssignment(first.Gateway).Gateway; actual != first.Standby.Gateway {
		t.Errorf("a failover was assigned to gateway %d, expected the next in rendezvous order, %d", actual, first.Standby.Gateway)
	}
}

func TestSecondStandbyIsTheThirdCell(t *testing.T) {
	f := newFleetFixture(3, 1)
	first := f.getAssignment()
	expected := f.getAssignment(first.Gateway, first.Standby.Gateway).Gateway
	if second := first.SecondStandby; second.Gateway != expected || len(second.Candidates) != standbyCandidateCount {
		t.Errorf("the second standby is gateway %d with %d candidates, expected %d with %d", second.Gateway, len(second.Candidates), expected, standbyCandidateCount)
	}
}

func TestStandbyIsSlowOnlyIfAllOtherCellsAre(t *testing.T) {
	f := newFleetFixture(3, 1)
	first := f.getAssignment()
	f.tables[first.Standby.Gateway-1].Summary.Weight = 0.99 * placement.SlowWeight
	f.pushTables()
	second := identitytest.RequireValue(f.lookUp(first.Gateway, discovery.AssignmentRequest{}))
	if second.Standby.Gateway == first.Standby.Gateway {
		t.Fatalf("the slow gateway %d remained the standby", first.Standby.Gateway)
	}
	f.tables[second.Standby.Gateway-1].Summary.Weight = 0.01
	if f.pushTables(); len(f.getAssignment().Standby.Candidates) == 0 {
		t.Error("a user whose other cells are all slow has no standby")
	}
}

func TestRestartedReplicaAssignsNoWrongCell(t *testing.T) {
	f := newFleetFixture(40, 1)
	expected := f.getAssignment()
	expectedStandbys := []wire.GatewayID{0, expected.Standby.Gateway, f.getAssignment(expected.Gateway, expected.Standby.Gateway).Gateway}
	for range 20 {
		f.restartCache()
		for _, index := range f.random.Perm(len(f.tables)) {
			// The pushes take 40 s in all, as under an overload.
			f.now = f.now.Add(time.Second)
			f.pushTable(index)
			for other := range f.tables {
				if f.cache.findTable(wire.GatewayID(other+1)) != nil {
					f.pushTable(other)
				}
			}
			actual, err := f.lookUp(0, discovery.AssignmentRequest{})
			isKnown := f.cache.findTable(expected.Gateway) != nil
			if isKnown != (err == nil) || isKnown && (actual.Gateway != expected.Gateway || !slices.Contains(expectedStandbys, actual.Standby.Gateway)) {
				t.Fatalf("the assignment is %d and %d with error %v, expected %d once it has pushed, and one of %v", actual.Gateway, actual.Standby.Gateway, err, expected.Gateway, expectedStandbys)
			}
		}
	}
}

func TestRestartedReplicaStopsWaitingForADeadGateway(t *testing.T) {
	f := newFleetFixture(4, 1)
	first := f.getAssignment()
	f.tables[first.Gateway-1].Summary.Gateway = 99
	f.restartCache()
	for range warmUpSilence/discovery.PushInterval + 1 {
		f.pushTables()
	}
	if actual := f.getAssignment().Gateway; actual != first.Standby.Gateway {
		t.Errorf("the assignment is gateway %d, expected the standby %d", actual, first.Standby.Gateway)
	}
}

func TestSurgeOfUsersSpillsBeforeASummaryShowsIt(t *testing.T) {
	f := newFleetFixture(2, 2)
	f.tables[0].Summary.RelayCount, f.tables[1].Summary.RelayCount = 20, 380
	f.pushTables()
	preference := placement.RankRegions(map[placement.RegionID]time.Duration{placement.GetRegionID("0"): 0, placement.GetRegionID("1"): time.Second})
	isAssignedNearby := func() bool {
		return identitytest.RequireValue(f.lookUp(0, discovery.AssignmentRequest{Preference: preference})).Gateway == 1
	}
	nearbyCount := 0
	for range 300 {
		if f.now = f.now.Add(4 * time.Millisecond); isAssignedNearby() {
			nearbyCount++
		}
	}
	if nearbyCount < 20*maxUsersPerRelay || nearbyCount > 150 {
		t.Errorf("%d of 300 users were assigned to 20 relays, expected %d to 150", nearbyCount, 20*maxUsersPerRelay)
	}
	// All regions are overloaded alike.
	f.tables[0].Summary.UserCount, f.tables[1].Summary.UserCount = 2000, 38_000
	if f.pushTables(); !isAssignedNearby() {
		t.Error("a shortage that the other region shares changed the assignment")
	}
}
