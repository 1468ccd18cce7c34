package virtual

import (
	"net/netip"
	"slices"
	"sync/atomic"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/netqueue"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
)

// startSlowMachines applies the scenario's slow gateways and shared links.
func (f *fleet) startSlowMachines() {
	for _, pause := range f.Scenario.ListGatewayPauses(len(f.deployment.Gateways)) {
		g, world := f.deployment.Gateways[pause.GatewayIndex], f.group.Worlds[pause.GatewayIndex]
		world.Schedule(f.startTime.Add(scenario.ConvertSeconds(pause.Window[0])).Sub(world.Now()), func(machine.Time) {
			g.Process.Pause(scenario.ConvertSeconds(pause.Window.GetSeconds()))
		})
	}
	if f.Scenario.HasRateLimits() {
		f.startRouter()
	}
}

// startRouter runs all queues in one world, so that their order does not depend on the threads.
// A datagram reaches that world at the start of the next step. Only calls without a delay keep their order.
func (f *fleet) startRouter() {
	routerWorld := f.group.Worlds[len(f.group.Worlds)-1]
	process := routerWorld.NewProcess(0)
	router := netqueue.NewRouter(netqueue.Config{
		Scenario: f.Scenario, Manifest: f.deployment.Manifest, StartTime: f.startTime, Endpoint: process.NewEndpoint(),
		State: make([]atomic.Int64, netqueue.GetQueueCount(f.Scenario, len(f.deployment.Gateways))),
	})
	for _, world := range f.group.Worlds {
		world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			route := router.FindRoute(world.Now(), source, destination)
			if len(route) == 0 {
				return true
			}
			retained := slices.Clone(datagram)
			world.Call(process, 0, func(now machine.Time) {
				router.Forward(now, route, link.GetWireSize(destination, retained), func(machine.Time) { routerWorld.Inject(source, destination, retained) })
			})
			return false
		}
	}
	f.addAction(f.Scenario.Run.DrainEndS, func() { router.VisitCounters(f.workers[0].recorder.AddDiagnostic) })
}
