package workload

import (
	"math"
	"math/rand/v2"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// persistentOpenS is the time within which persistent flows open.
const persistentOpenS = 15

// arrival starts sessions of one traffic class for one user: one session, or a Poisson process.
type arrival struct {
	user       *User
	classIndex int
	random     *rand.Rand
	timer      machine.Timer[task]
	// seconds is the scheduled time of the next session.
	seconds float64
	// sessionsPerS is 0 for a single session.
	sessionsPerS float64
	rateEvents   []*scenario.Event
}

func (u *User) scheduleArrivals(classIndex int) {
	s, userIndex := u.generator.config.Scenario, u.monitor.Index
	class, burstCount := &s.TrafficClasses[classIndex], 1
	if class.Arrival == scenario.ArrivalSynchronized {
		burstCount = len(class.BurstTimesS)
	}
	for burstIndex := range burstCount {
		if !s.IsSelected(classIndex, burstIndex, userIndex) {
			continue
		}
		a := &arrival{user: u, classIndex: classIndex, random: s.NewRandom("arrival", classIndex, burstIndex, userIndex)}
		a.timer.Owner = a
		switch class.Arrival {
		case scenario.ArrivalPersistent:
			a.startSession()
			continue
		case scenario.ArrivalSynchronized:
			a.seconds = class.BurstTimesS[burstIndex] + a.random.Float64()*class.BurstSpreadS
		default:
			a.configurePoisson(class)
			a.drawNextTime()
		}
		a.scheduleTimer()
	}
}

func (a *arrival) configurePoisson(class *scenario.TrafficClass) {
	g, user := a.user.generator, a.user.monitor
	s := g.config.Scenario
	a.sessionsPerS = class.SessionsPerUserS
	if class.UseActivityWeight && g.meanActivityWeight > 0 {
		a.sessionsPerS *= user.ActivityWeight / g.meanActivityWeight
	}
	for index := range s.Events {
		event := &s.Events[index]
		isTarget := event.Target == scenario.All || event.Target == class.Name || event.Target == s.GetRegionName(user.Link.RegionIndex) ||
			(event.Target == user.Class.Name && s.FindTrafficClass(event.Target) < 0)
		if event.Action == scenario.ActionScaleArrivalRate && isTarget && s.NewRandom("arrival event", index, user.Index).Float64() < event.Share {
			a.rateEvents = append(a.rateEvents, event)
		}
	}
}

// getRate returns the session rate at a.seconds and the time at which it next changes.
func (a *arrival) getRate() (sessionsPerS, changeS float64) {
	sessionsPerS, changeS = a.sessionsPerS, math.Inf(1)
	for _, event := range a.rateEvents {
		switch endS := event.AtS + event.DurationS; {
		case a.seconds < event.AtS:
			changeS = min(changeS, event.AtS)
		case event.DurationS == 0:
			sessionsPerS *= event.Value
		case a.seconds < endS:
			sessionsPerS, changeS = sessionsPerS*event.Value, min(changeS, endS)
		}
	}
	return sessionsPerS, changeS
}

// drawNextTime advances a.seconds until the integral of the rate equals an exponential draw.
func (a *arrival) drawNextTime() {
	for remaining := a.random.ExpFloat64(); !math.IsInf(a.seconds, 1); {
		sessionsPerS, changeS := a.getRate()
		if nextS := a.seconds + remaining/sessionsPerS; nextS < changeS {
			a.seconds = nextS
			return
		}
		remaining, a.seconds = remaining-(changeS-a.seconds)*sessionsPerS, changeS
	}
}

func (a *arrival) scheduleTimer() {
	if g := a.user.generator; g.getTime(a.seconds) < g.arrivalEnd {
		g.timers.Schedule(&a.timer, g.getTime(a.seconds))
	}
}

func (a *arrival) handleTimer(machine.Time) {
	a.startSession()
	if a.sessionsPerS > 0 {
		a.drawNextTime()
		a.scheduleTimer()
	}
}

func (a *arrival) startSession() {
	g, session := a.user.generator, &checker.SessionMonitor{}
	class := &g.config.Scenario.TrafficClasses[a.classIndex]
	for range class.FlowsPerSession.SampleCount(a.random) {
		random, openS := rand.New(rand.NewPCG(a.random.Uint64(), a.random.Uint64())), a.seconds
		f := &flow{
			user: a.user, class: class, classIndex: a.classIndex, session: session,
			isPersistent: class.Arrival == scenario.ArrivalPersistent,
			linger:       scenario.ConvertSeconds(class.LingerS.Sample(random)),
		}
		if f.isPersistent {
			openS = random.Float64() * persistentOpenS
		}
		requestS := openS
		if f.isOpenLoop = f.isPersistent && !class.RequestIntervalS.IsZero(); f.isOpenLoop {
			requestS += class.RequestIntervalS.SampleResidual(random)
		}
		f.destination = g.drawDestination(random)
		f.plan = newRequestPlan(g.config.Scenario, class, f.destination.Destination, random, requestS)
		f.scheduleOpen(g.getTime(openS), g.getTime(requestS))
	}
}
