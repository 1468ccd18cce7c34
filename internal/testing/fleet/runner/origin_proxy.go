package runner

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// originProxyPrefix holds one address for each worker machine.
const originProxyPrefix = "127.252.0.0/16"

// originProxyShutdownDelay lets the workers end their flows at drain_end_s before the proxy resets them.
const originProxyShutdownDelay = 2 * time.Second

// getOriginProxyAddress returns where each gateway machine accepts the flows of one
// worker. The worker's origin listens at the same port of its own machine.
func (r *machineRun) getOriginProxyAddress(hostIndex, workerIndex int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 252, byte(hostIndex >> 8), byte(hostIndex)}), uint16(r.BasePort-1-workerIndex))
}

func (r *machineRun) validateOriginProxy() error {
	if r.HostsPath == "" || r.WorkerCount == 0 || r.WorkerCount >= r.BasePort {
		return errors.New("--origin-proxy needs --hosts, and --workers below --base-port and equal on all machines")
	}
	gatewayCounts := make([]int, len(r.layout.hosts))
	for _, gateway := range r.layout.gateways {
		gatewayCounts[gateway.hostIndex]++
	}
	// The proxy holds two descriptors per flow.
	flowCount := int(r.scenario.Population.ExpectedOpenFlowCount) * slices.Max(gatewayCounts) / len(r.layout.gateways)
	if flowCount > scenario.FlowsPerGateway/2 {
		return fmt.Errorf("--origin-proxy supports %d open flows per gateway machine, but %d are expected", scenario.FlowsPerGateway/2, flowCount)
	}
	return nil
}

// startOriginProxy runs the proxy, if this machine needs one, until stop is called.
// After a complete run, stop waits up to origin.ReportTimeout for the reports in transit.
func (r *machineRun) startOriginProxy(ctx context.Context) (stop func(), err error) {
	if !r.UsesOriginProxy || !slices.ContainsFunc(r.layout.gateways, func(gateway nodePlacement) bool { return gateway.hostIndex == r.HostIndex }) {
		return func() {}, nil
	}
	loop, err := netio.NewLoop(netio.LoopConfig{})
	if err != nil {
		return nil, err
	}
	proxy := origin.NewProxy(loop)
	for _, hostIndex := range r.layout.listWorkerHosts() {
		for workerIndex := range r.WorkerCount {
			address := r.getOriginProxyAddress(hostIndex, workerIndex)
			if _, err := proxy.ForwardPort(address, netip.AddrPortFrom(r.layout.hosts[hostIndex].Address, address.Port())); err != nil {
				loop.Close()
				return nil, fmt.Errorf("start the origin proxy: %w", err)
			}
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	endTime := r.StartTime.Add(scenario.ConvertSeconds(r.scenario.Run.DrainEndS))
	loop.Schedule(time.Until(endTime)+originProxyShutdownDelay, func(now machine.Time) { proxy.Shutdown(now, cancel) })
	loop.Schedule(time.Until(endTime)+origin.ReportTimeout+originProxyShutdownDelay, func(machine.Time) { cancel() })
	loopResult := make(chan error)
	go func() { loopResult <- loop.Run(ctx) }()
	return func() {
		if time.Now().Before(endTime) {
			cancel()
		}
		loopError := <-loopResult
		if err := errors.Join(loopError, proxy.CheckDials(netio.Now().Add(time.Until(endTime)-originProxyShutdownDelay))); err != nil {
			r.recorder.RecordInvalid("the origin proxy failed: " + err.Error())
		}
		r.recorder.AddDiagnostic("fleet.origin_proxy_dial_failure_count", float64(proxy.DialFailureCount))
	}, nil
}
