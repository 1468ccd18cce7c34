package runner

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os/exec"
	"slices"
	"time"

	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// originProxyPrefix holds one address for each worker machine.
const originProxyPrefix = "127.252.0.0/16"

// OriginProxyCommand is the argument with which lirra-fleet executes itself as an origin proxy.
const OriginProxyCommand = "origin-proxy"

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
	// A proxy holds two descriptors per flow.
	flowCount := int(r.scenario.Population.ExpectedOpenFlowCount) * slices.Max(gatewayCounts) / len(r.layout.gateways)
	if maxCount := r.WorkerCount * scenario.FlowsPerGateway / 2; flowCount > maxCount {
		return fmt.Errorf("--origin-proxy with %d workers supports %d open flows per gateway machine, but %d are expected", r.WorkerCount, maxCount, flowCount)
	}
	return nil
}

// originProxyProcess serves the workers with one index on all machines. One process for all
// would run out of descriptors before its gateway does.
type originProxyProcess struct {
	command *exec.Cmd
	results *json.Decoder
}

// startOriginProxies runs the proxies, if this machine needs them, until stop is called.
// After a complete run, stop waits up to origin.ReportTimeout for the reports in transit.
func (r *machineRun) startOriginProxies(ctx context.Context) (stop func(), err error) {
	if !r.UsesOriginProxy || !slices.ContainsFunc(r.layout.gateways, func(gateway nodePlacement) bool { return gateway.hostIndex == r.HostIndex }) {
		return func() {}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	endTime := r.StartTime.Add(scenario.ConvertSeconds(r.scenario.Run.DrainEndS))
	stop = func() {
		defer cancel()
		isComplete := !time.Now().Before(endTime)
		if !isComplete {
			cancel()
		}
		for _, proxy := range r.originProxies {
			result, err := proxy.readResult()
			if err = errors.Join(err, proxy.command.Wait()); err != nil && isComplete {
				r.recorder.RecordInvalid("the origin proxy failed: " + err.Error())
			}
			r.recorder.AddDiagnostic("fleet.origin_proxy_dial_failure_count", float64(result.DialFailureCount))
		}
	}
	for workerIndex := range r.WorkerCount {
		assignment := origin.ProxyAssignment{ServerAddresses: map[netip.AddrPort]netip.AddrPort{}, EndTime: endTime}
		for _, hostIndex := range r.layout.listWorkerHosts() {
			address := r.getOriginProxyAddress(hostIndex, workerIndex)
			assignment.ServerAddresses[address] = netip.AddrPortFrom(r.layout.hosts[hostIndex].Address, address.Port())
		}
		if err := r.startOriginProxy(ctx, assignment, r.getLogPath(fmt.Sprintf("origin-proxy-%d.log", workerIndex))); err != nil {
			stop()
			return nil, fmt.Errorf("start the origin proxy: %w", err)
		}
	}
	return stop, nil
}

// startOriginProxy returns once the process listens.
func (r *machineRun) startOriginProxy(ctx context.Context, assignment origin.ProxyAssignment, logPath string) error {
	command, input, results, err := startOwnCommand(ctx, OriginProxyCommand, logPath)
	if err != nil {
		return err
	}
	proxy := originProxyProcess{command, results}
	r.originProxies = append(r.originProxies, proxy)
	if err := input.Encode(assignment); err != nil {
		return err
	}
	_, err = proxy.readResult()
	return err
}

func (p originProxyProcess) readResult() (result origin.ProxyResult, err error) {
	if err = p.results.Decode(&result); err == nil && result.Error != "" {
		err = errors.New(result.Error)
	}
	return result, err
}
