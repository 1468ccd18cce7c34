package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/fleet/worker"
)

const (
	// workerStartDuration lets the workers build their populations before the warm-up.
	workerStartDuration = time.Second
	// resultTimeoutS bounds the wait for the workers' outputs after drain_end_s.
	resultTimeoutS = 60
)

// RunOptions are the parameters of Run.
type RunOptions struct {
	Options
	// WorkerCount is this machine's number of workers, or zero for a count that suits the scenario.
	WorkerCount, GatewayLoopCount int
	GatewayArguments              []string
	// LirraPath locates the lirra executable. If it is empty, Run finds or builds one.
	LirraPath      string
	WritesProfiles bool
	// BasePort is the first port of each machine's gateways and directories.
	BasePort int
	// ReservedPorts are UDP ports that no relay selects in a run on several machines.
	ReservedPorts []int
	// UsesOriginProxy generates response bytes on the gateway machines, which nearly halves the traffic
	// between machines. It is off by default because upload bytes in the proxy are acknowledged but not
	// yet observed. Turn it on when the network limits a run (journal/fleet-harness.md).
	UsesOriginProxy bool
	// HostsPath, unless empty, selects a run on several machines, of which this one has HostIndex.
	HostsPath string
	HostIndex int
	// StartTime is second 0 of the scenario. The zero value means as soon as possible.
	StartTime time.Time
}

// timedAction is a step of a run, at a time of the scenario.
type timedAction struct {
	atS     float64
	execute func(ctx context.Context) error
}

// machineRun is this machine's part of a run. One goroutine makes all calls.
type machineRun struct {
	*RunOptions
	scenario *scenario.Scenario
	layout   *layout
	// partition holds the relays and users of all workers of this machine.
	partition population.Partition
	// privateAddress is a loopback address that no other run on this machine uses.
	privateAddress netip.Addr
	// recorder measures time from second 0 of the scenario.
	recorder *checker.Recorder
	timeline []timedAction

	operator      *operatorNodes
	workers       []*workerProcess
	originProxies []originProxyProcess
	messages      chan workerMessage
	rankings      map[int][]*worker.Ranking
	outputs       []*checker.Output
}

// Run executes this machine's part of a scenario on real sockets and returns the exit status.
func Run(ctx context.Context, options RunOptions) (int, error) {
	s, err := options.prepareRun()
	if err != nil {
		return ExitInvalid, err
	}
	if options.HostsPath == "" && needsOwnNamespace(s) && !isInOwnNamespace() {
		exitStatus, err := repeatInOwnNamespace(ctx, &options.Options)
		if s.HasIPv6() || !errors.Is(err, errNoNamespace) {
			return exitStatus, err
		}
		options.printMessage("warning: the senders run without NAT traversal: %v", err)
	}
	privateAddress, reservation, err := reservePrivateAddress()
	if err != nil {
		return ExitInvalid, err
	}
	defer func() { _ = reservation.Close() }()
	if isInOwnNamespace() {
		if privateAddress, err = configureOwnNamespace(s.HasIPv6()); err != nil {
			return ExitInvalid, fmt.Errorf("configure the network namespace: %w", err)
		}
	}
	r := &machineRun{
		RunOptions: &options, scenario: s, privateAddress: privateAddress,
		recorder: checker.NewRecorder(s, 0), messages: make(chan workerMessage, 1024), rankings: map[int][]*worker.Ranking{},
	}
	if err := r.planLayout(ctx); err != nil {
		return ExitInvalid, err
	}
	switch err := r.runProcesses(ctx); {
	case r.HostsPath != "":
		return r.publishMachineFile(err)
	case err != nil:
		return ExitInvalid, err
	}
	output := r.mergeOutputs()
	return r.publishResult(s, output, result.AddMachine(nil, s, r.layout.describeHost(r.HostIndex), output))
}

func (r *machineRun) mergeOutputs() *checker.Output {
	output := r.recorder.Finish()
	for _, workerOutput := range r.outputs {
		output.Merge(workerOutput)
	}
	return output
}

// publishMachineFile also stores runError, so that the merged result names the cause of a machine's failure.
func (r *machineRun) publishMachineFile(runError error) (int, error) {
	if runError != nil {
		r.recorder.RecordInvalid(fmt.Sprintf("%s failed: %v", r.layout.formatHost(r.HostIndex), runError))
	}
	run := runIdentity{r.scenario, r.Policy, r.Scale, r.StartTime.UnixNano(), len(r.layout.hosts)}
	file := machineFile{checker.OutputVersion, run, r.layout.describeHost(r.HostIndex), r.mergeOutputs()}
	path, err := file.writeFile(r.OutputDirectory)
	if err := errors.Join(runError, err); err != nil {
		return ExitInvalid, err
	}
	r.printMessage("wrote %s; combine the files of all machines with lirra-fleet merge", path)
	return 0, nil
}

// reservePrivateAddress locks an address with an abstract socket, which the
// kernel releases with the process and scopes to the network namespace.
func reservePrivateAddress() (netip.Addr, *net.UnixListener, error) {
	var err error
	for slot := range byte(math.MaxUint8) {
		address := netip.AddrFrom4([4]byte{127, 250, slot, 1})
		var listener *net.UnixListener
		if listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: "@lirra-fleet/" + address.String()}); err == nil {
			return address, listener, nil
		}
	}
	return netip.Addr{}, nil, fmt.Errorf("reserve a loopback address: %w", err)
}

func (r *machineRun) planLayout(ctx context.Context) (err error) {
	hosts := []Host{{Name: "localhost", Address: r.privateAddress, Weight: 1}}
	if r.HostsPath != "" {
		if hosts, err = LoadHosts(ctx, r.HostsPath); err != nil {
			return err
		}
	}
	switch {
	case r.HostIndex < 0 || r.HostIndex >= len(hosts):
		return fmt.Errorf("--host-index %d is not from 0 to %d", r.HostIndex, len(hosts)-1)
	case r.HostsPath != "" && r.StartTime.IsZero():
		return errors.New("--hosts needs --start-time")
	case r.HostsPath != "" && r.scenario.HasRateLimits():
		return errors.New("--hosts cannot emulate packets_per_user_s or bytes_per_user_s, because their queues need the shared memory of one machine")
	case r.WorkerCount < 0 || r.GatewayLoopCount < 1:
		return fmt.Errorf("--workers (%d) must not be negative, and --gateway-loops (%d) must be positive", r.WorkerCount, r.GatewayLoopCount)
	}
	if r.HostsPath != "" {
		if err := checkHostIndex(hosts, r.HostIndex, r.scenario.HasIPv6()); err != nil {
			return err
		}
	}
	if r.layout, err = newLayout(r.scenario, hosts, r.RunOptions); err == nil && r.UsesOriginProxy {
		err = r.validateOriginProxy()
	}
	return err
}

func (r *machineRun) runProcesses(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for _, w := range r.workers {
			<-w.exited
		}
	}()
	if err := os.MkdirAll(r.getLogPath(""), 0o755); err != nil {
		return err
	}
	stopOriginProxies, err := r.startOriginProxies(ctx)
	if err != nil {
		return err
	}
	defer stopOriginProxies()
	r.operator = &operatorNodes{run: r}
	defer r.operator.stopNodes()
	if err := r.operator.startNodes(ctx); err != nil {
		return err
	}
	if r.partition = population.NewPartition(r.scenario); r.HostsPath != "" {
		r.partition = r.layout.placePopulation(r.scenario, r.operator.network.Manifest, r.HostIndex)
	}
	earliestStart := time.Now().Add(workerStartDuration + r.WarmUp)
	if r.StartTime.IsZero() {
		r.StartTime = earliestStart
	} else if shortfall := earliestStart.Sub(r.StartTime); shortfall > 0 {
		return fmt.Errorf("--start-time is %s too early for start-up and a warm-up of %s", shortfall.Round(time.Millisecond), r.WarmUp)
	}
	stopProbes, err := r.startNetworkProbes()
	if err != nil {
		return err
	}
	defer stopProbes()
	if err := r.startWorkers(ctx); err != nil {
		return err
	}
	defer r.startUsageSampling(ctx)()
	printer := newProgressPrinter(r.Stderr, r.scenario.Run.DrainEndS)
	defer printer.clearLine()
	r.scheduleSampling(printer)
	r.operator.scheduleActions()
	return r.executeTimeline(ctx)
}

func (r *machineRun) getLogPath(name string) string {
	return filepath.Join(r.OutputDirectory, "logs", name)
}

func (r *machineRun) startWorkers(ctx context.Context) error {
	coreCount := runtime.NumCPU()
	if len(r.operator.listPIDs()) > 0 {
		coreCount = coreCount * 2 / 3
	}
	workerCount := r.layout.getHostWorkerCount(r.scenario, r.HostIndex, r.WorkerCount, coreCount)
	r.printMessage("%s: %d relays, %d users, %d gateways, %d directories; %d workers on this machine", r.scenario.Name,
		r.scenario.Population.RelayCount, r.scenario.Population.UserCount, len(r.layout.gateways), len(r.layout.directories), workerCount)
	for workerIndex := range workerCount {
		name := fmt.Sprintf("worker-%d", workerIndex)
		assignment := &worker.Assignment{
			Scenario: r.scenario, Policy: r.Policy, Partition: r.partition.GetPart(workerIndex, workerCount), StartTime: r.StartTime, WarmUp: r.WarmUp,
			Manifest: r.operator.network.Manifest, RootKey: r.operator.network.RootKey, OperatorRegions: r.layout.regions,
			MachineAddress: r.layout.hosts[r.HostIndex].Address, SharesAddress: r.HostsPath != "",
			Senders: population.SenderOptions{FastOpen: r.FastOpen, TraversesNATs: isInOwnNamespace()},
		}
		assignment.QueueStatePath = r.operator.getQueueStatePath()
		assignment.SocketLimit = getSocketLimit(assignment.SharesAddress, workerCount)
		if r.UsesOriginProxy {
			assignment.OriginProxyAddress = r.getOriginProxyAddress(r.HostIndex, workerIndex)
		}
		if r.WritesProfiles {
			assignment.ProfilePath = r.getLogPath(name + ".pprof")
		}
		started, err := startWorker(ctx, assignment, r.getLogPath(name+".log"), r.messages)
		if started != nil {
			r.workers = append(r.workers, started)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *machineRun) scheduleAt(seconds float64, execute func(ctx context.Context) error) {
	if seconds <= r.scenario.Run.DrainEndS {
		r.timeline = append(r.timeline, timedAction{seconds, execute})
	}
}

func (r *machineRun) scheduleSampling(printer *progressPrinter) {
	run := &r.scenario.Run
	sampler := usageSampler{recorder: r.recorder, previousTime: machine.Time(-time.Second), cpuTimes: map[int]time.Duration{}}
	for second := range int(math.Ceil(run.DrainEndS)) + 1 {
		seconds := min(float64(second), run.DrainEndS)
		r.scheduleAt(seconds, func(context.Context) error {
			var total checker.Progress
			var workerPIDs []int
			for _, w := range r.workers {
				total.Add(w.progress)
				workerPIDs = append(workerPIDs, w.command.Process.Pid)
			}
			sampler.sampleProcesses(machine.Time(scenario.ConvertSeconds(seconds)), r.operator.listPIDs(), workerPIDs)
			if len(r.workers) > 0 {
				printer.printProgress(seconds, total)
			}
			r.operator.reportCrashes(seconds)
			return nil
		})
	}
}

func (r *machineRun) executeTimeline(ctx context.Context) error {
	slices.SortStableFunc(r.timeline, func(a, b timedAction) int { return cmp.Compare(a.atS, b.atS) })
	timeout := timedAction{r.scenario.Run.DrainEndS + resultTimeoutS, func(context.Context) error {
		return fmt.Errorf("%d workers sent no output within %d s of drain_end_s", len(r.workers)-len(r.outputs), resultTimeoutS)
	}}
	r.timeline = append(r.timeline, timeout)
	for len(r.timeline) > 1 || len(r.outputs) < len(r.workers) {
		var err error
		select {
		case <-ctx.Done():
			err = fmt.Errorf("run interrupted: %w", context.Cause(ctx))
		case message := <-r.messages:
			err = r.handleMessage(message)
		case <-time.After(time.Until(r.StartTime.Add(scenario.ConvertSeconds(r.timeline[0].atS)))):
			err = r.timeline[0].execute(ctx)
			r.timeline = r.timeline[1:]
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *machineRun) handleMessage(message workerMessage) error {
	switch {
	case message.err != nil:
		return message.err
	case message.Progress != nil:
		message.source.progress = *message.Progress
	case message.Output != nil:
		r.outputs = append(r.outputs, message.Output)
	case message.Ranking != nil:
		return r.handleRanking(message.Ranking)
	}
	return nil
}

// handleRanking selects an event's targets once every worker has reported its candidates.
func (r *machineRun) handleRanking(ranking *worker.Ranking) error {
	eventIndex := ranking.EventIndex
	if r.rankings[eventIndex] = append(r.rankings[eventIndex], ranking); len(r.rankings[eventIndex]) < len(r.workers) {
		return nil
	}
	var traffic []population.Traffic
	for _, received := range r.rankings[eventIndex] {
		traffic = append(traffic, received.Traffic...)
	}
	quota := getRankingQuota(r.scenario, &r.scenario.Events[eventIndex], r.partition)
	selection := worker.Selection{EventIndex: eventIndex, Indexes: population.SelectTop(traffic, quota)}
	for _, w := range r.workers {
		if err := w.encoder.Encode(selection); err != nil {
			return fmt.Errorf("send an event to a worker: %w", err)
		}
	}
	return nil
}
