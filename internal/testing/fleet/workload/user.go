package workload

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/trace"
)

// User holds the applications of one user.
type User struct {
	// TracedLink, unless nil, lets the tracer find the causes of the requests' times.
	TracedLink trace.Link

	generator    *Generator
	monitor      *checker.UserMonitor
	getLinkState func(now machine.Time) LinkState
	// regionRTT is the round trip to the nearest region with a gateway.
	regionRTT time.Duration
	// dialer is nil while the user is stopped.
	dialer Dialer
	// random serves the draws whose number depends on the system, so that they do not change the schedule.
	random *rand.Rand
	// flows is keyed by a serial number.
	flows     map[int]*flow
	flowCount int
}

// AddUser schedules the traffic of the scenario's user at index.
func (g *Generator) AddUser(index int, dialer Dialer, getLinkState func(now machine.Time) LinkState) *User {
	user := &User{
		generator: g, monitor: g.config.Recorder.AddUser(index), dialer: dialer, getLinkState: getLinkState,
		random: g.config.Scenario.NewRandom("application", index), flows: map[int]*flow{},
	}
	s, regionIndex := g.config.Scenario, user.monitor.Link.RegionIndex
	user.regionRTT = s.GetRegionRTT(regionIndex, s.FindNearestGatewayRegion(regionIndex))
	g.users = append(g.users, user)
	for classIndex := range g.config.Scenario.TrafficClasses {
		user.scheduleArrivals(classIndex)
	}
	return user
}

func (u *User) listFlows() []*flow {
	flows := make([]*flow, 0, len(u.flows))
	for _, serial := range slices.Sorted(maps.Keys(u.flows)) {
		flows = append(flows, u.flows[serial])
	}
	return flows
}

// Stop aborts the user's flows without counting failures, and skips the
// requests that are scheduled until Resume. Call it before closing the sender.
func (u *User) Stop(now machine.Time) {
	for _, flow := range u.listFlows() {
		flow.cancelConnection(now)
	}
	u.dialer = nil
	u.generator.host.Wake()
}

// Resume continues the user's traffic through a new dialer.
func (u *User) Resume(_ machine.Time, dialer Dialer) { u.dialer = dialer }

// SetLinkDown starts or ends an outage of the user's own link.
func (u *User) SetLinkDown(now machine.Time, down bool) { u.monitor.SetLinkDown(now, down) }

// SetTargeted records whether a gateway event hits one of the user's gateways.
func (u *User) SetTargeted(isTargeted bool) { u.monitor.SetTargeted(isTargeted) }
