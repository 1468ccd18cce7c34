package result

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// The values of Machine.Roles.
const (
	RoleWorker    = "worker"
	RoleGateway   = "gateway"
	RoleDirectory = "directory"
)

// cpuOther is the busy time outside the harness's and Lirra's processes: the kernel's network stack, tunnels and other programs.
const cpuOther = "other"

var (
	processPurposes = []string{
		checker.UsageGatewayUser, checker.UsageGatewaySystem, checker.UsageDirectory, checker.UsageWorkerUser, checker.UsageWorkerSystem, checker.UsageRunner,
	}
	cpuPurposes = append(slices.Clone(processPurposes), cpuOther, checker.UsageDisk, checker.UsageStolen, checker.UsageIdle, checker.UsageRunnable)
)

// Machine describes one machine of a run on real sockets.
type Machine struct {
	Index int      `json:"index"`
	Name  string   `json:"name"`
	Roles []string `json:"roles"`
	// GatewayMachineIndexes lists the machines of the gateways to which a balanced network assigns this machine's users.
	GatewayMachineIndexes []int `json:"gateway_machine_indexes,omitempty"`
	// Phases is parallel to Result.Phases.
	Phases []MachinePhase `json:"phases,omitempty"`
}

// MachinePhase holds one machine's measurements in one phase.
type MachinePhase struct {
	// RequestCount, the times and the bound are those of the probes, or else of the first traffic class.
	RequestCount          int64  `json:"request_count,omitempty"`
	P50S                  Number `json:"p50_s,omitempty"`
	P99S                  Number `json:"p99_s,omitempty"`
	BoundP99S             Number `json:"bound_p99_s,omitempty"`
	FailedRequestFraction Number `json:"failed_request_fraction,omitempty"`
	OfferedMbitS          Number `json:"offered_mbit_s,omitempty"`
	// RelayCapacityMbitS is the uplink rate of the machine's honest relays.
	RelayCapacityMbitS Number `json:"relay_capacity_mbit_s,omitempty"`
	// NetworkRTTP99S is that of the real path to the first gateway machine. It is infinite at a loss above 1%.
	NetworkRTTP99S Number `json:"network_rtt_p99_s,omitempty"`

	CoreCount   Number `json:"core_count"`
	CPUFraction Number `json:"cpu_fraction"`
	// Cores holds the mean number of cores for each purpose. All but "runnable" sum to CoreCount.
	Cores        map[string]Number `json:"cores"`
	UDPDropsPerS Number            `json:"udp_drops_per_s"`

	GatewayLossFraction      Number `json:"gateway_loss_fraction,omitempty"`
	GatewayDownFraction      Number `json:"gateway_down_fraction,omitempty"`
	GatewayImpairedFraction  Number `json:"gateway_impaired_fraction,omitempty"`
	GatewaySaturatedFraction Number `json:"gateway_saturated_fraction,omitempty"`
	GatewayRefusalsPerS      Number `json:"gateway_refusals_per_s,omitempty"`
}

// AddMachine adds a machine with the measurements of its own output, before that is merged with the others.
func AddMachine(machines []Machine, s *scenario.Scenario, added Machine, output *checker.Output) []Machine {
	for phaseIndex, phase := range checker.ListRunPhases(s) {
		measured := summarizeUsage(output.Usage, phaseIndex, phase.Window)
		all := scopeReader{output, phase.NewQuery(0, scenario.All)}
		measured.FailedRequestFraction = all.getRatio(checker.FailedRequests, checker.Requests)
		measured.OfferedMbitS, measured.NetworkRTTP99S = all.getRate(checker.OfferedBytes)/BytesPerMbit, all.getQuantile(checker.NetworkRTTSeconds, 0.99)
		measured.RelayCapacityMbitS = all.getRate(checker.RelayCapacityBytes) / BytesPerMbit
		if len(s.TrafficClasses) > 0 {
			class := scopeReader{output, phase.NewClassQuery(s, checker.CompletionSeconds, checker.GetMainClassIndex(s))}
			measured.RequestCount, measured.BoundP99S = output.GetHistogram(class.query).Count, class.getQuantile(checker.BoundSeconds, 0.99)
			measured.P50S, measured.P99S = class.getQuantile(checker.CompletionSeconds, 0.5), class.getQuantile(checker.CompletionSeconds, 0.99)
		}
		added.Phases = append(added.Phases, measured)
	}
	index, _ := slices.BinarySearchFunc(machines, added, func(a, b Machine) int { return cmp.Compare(a.Index, b.Index) })
	return slices.Insert(machines, index, added)
}

func summarizeUsage(usage checker.PhaseTotals, phaseIndex int, window scenario.Window) MachinePhase {
	getRate := func(name string) Number { return Number(usage.GetTotal(name, phaseIndex) / window.GetSeconds()) }
	getRatio := func(numerator, denominator string) Number {
		return Number(ComputeRatio(usage.GetTotal(numerator, phaseIndex), usage.GetTotal(denominator, phaseIndex)))
	}
	measured := MachinePhase{
		CoreCount: Number(checker.ComputeCoreSeconds(usage, phaseIndex) / window.GetSeconds()), CPUFraction: Number(checker.ComputeCPUFraction(usage, phaseIndex)),
		Cores: map[string]Number{}, UDPDropsPerS: getRate(checker.UsageUDPDrops), GatewayRefusalsPerS: getRate(checker.UsageGatewayRefusedFlows),
		GatewayLossFraction:      getRatio(checker.UsageGatewayLostPackets, checker.UsageGatewaySentPackets),
		GatewayDownFraction:      getRatio(checker.UsageGatewayDownSeconds, checker.UsageGatewaySeconds),
		GatewaySaturatedFraction: getRatio(checker.UsageGatewaySaturatedSeconds, checker.UsageGatewaySeconds),
		GatewayImpairedFraction:  getRatio(checker.UsageGatewayImpairedSeconds, checker.UsageGatewaySeconds),
	}
	for _, purpose := range cpuPurposes {
		measured.Cores[purpose] = getRate(purpose)
	}
	otherCores := getRate(checker.UsageBusy)
	for _, purpose := range processPurposes {
		otherCores -= measured.Cores[purpose]
	}
	measured.Cores[cpuOther] = max(otherCores, 0)
	return measured
}

// machineRanking orders the machines by their users' service in one phase, the best first.
type machineRanking struct {
	phaseIndex int
	// workers omits the machines without a request. A gateway machine has the rank of its last worker machine.
	workers, gateways, directories []*Machine
}

func (r *Result) rankMachines(phaseIndex int) machineRanking {
	ranking, lastWorkerRanks := machineRanking{phaseIndex: phaseIndex}, map[int]int{}
	for index := range r.Machines {
		machine := &r.Machines[index]
		if slices.Contains(machine.Roles, RoleWorker) && machine.Phases[phaseIndex].RequestCount > 0 {
			ranking.workers = append(ranking.workers, machine)
		}
		if slices.Contains(machine.Roles, RoleGateway) {
			ranking.gateways = append(ranking.gateways, machine)
		}
		if slices.Contains(machine.Roles, RoleDirectory) {
			ranking.directories = append(ranking.directories, machine)
		}
	}
	slices.SortStableFunc(ranking.workers, func(a, b *Machine) int {
		left, right := &a.Phases[phaseIndex], &b.Phases[phaseIndex]
		return cmp.Or(cmp.Compare(left.P99S, right.P99S), cmp.Compare(left.FailedRequestFraction, right.FailedRequestFraction))
	})
	for rank, worker := range ranking.workers {
		for _, index := range worker.GatewayMachineIndexes {
			lastWorkerRanks[index] = rank
		}
	}
	slices.SortStableFunc(ranking.gateways, func(a, b *Machine) int { return cmp.Compare(lastWorkerRanks[a.Index], lastWorkerRanks[b.Index]) })
	return ranking
}

// getQuantileIndex returns the index of the nearest-rank quantile among count elements.
func getQuantileIndex(probability float64, count int) int {
	return int(checker.GetRank(probability, int64(count))) - 1
}

// listLastTenth returns at least one of machines, unless there is none.
func listLastTenth(machines []*Machine) []*Machine {
	return machines[len(machines)-int(math.Ceil(float64(len(machines))/10)):]
}

func (r *Result) buildMachineTable() Table {
	table := Table{Title: "The median, 90th percentile and last worker machine, by its probes' p99", Columns: []string{
		"seconds", "rank", "machine", "p50 (ms)", "p99 (ms)", "bound", "failed requests (%)", "CPU (%)", "network p99 (ms)",
	}}
	for phaseIndex, phase := range r.Phases {
		workers := r.rankMachines(phaseIndex).workers
		if len(r.Machines) < 2 || len(workers) == 0 {
			continue
		}
		for index, probability := range []float64{0.5, 0.9, 1} {
			machine := workers[getQuantileIndex(probability, len(workers))]
			measured := &machine.Phases[phaseIndex]
			table.addRow(FormatWindow(phase.Window), []string{"median", "90%", "last"}[index], machine.Name,
				measured.P50S.formatMilliseconds(), measured.P99S.formatMilliseconds(), measured.BoundP99S.formatMilliseconds(),
				(100 * measured.FailedRequestFraction).formatShort(), (100 * measured.CPUFraction).formatDecimals(0), (1000 * measured.NetworkRTTP99S).formatShort())
		}
	}
	return table
}

func (r *Result) buildCPUTable() Table {
	table := Table{Title: "CPU time by purpose (mean cores per machine)", Columns: appendKeyColumns([]string{"seconds", "machines", "cores"}, cpuPurposes)}
	table.Note = "Machines are ordered by their users' p99. User time is computing, and system time is mostly socket calls. " +
		"The runner includes the origin proxy, and other is the kernel and all other programs. Runnable counts threads that waited for a core, and is no part of the sum."
	for phaseIndex, phase := range r.Phases {
		addGroup := func(name string, machines []*Machine) {
			getMean := func(getValue func(*MachinePhase) Number) (mean Number) {
				for _, machine := range machines {
					mean += getValue(&machine.Phases[phaseIndex]) / Number(len(machines))
				}
				return mean
			}
			row := []any{FormatWindow(phase.Window), fmt.Sprintf("%s (%d)", name, len(machines)), getMean(func(p *MachinePhase) Number { return p.CoreCount }).formatDecimals(1)}
			for _, purpose := range cpuPurposes {
				row = append(row, getMean(func(p *MachinePhase) Number { return p.Cores[purpose] }).formatDecimals(2))
			}
			if len(machines) > 0 {
				table.addRow(row...)
			}
		}
		addRanked := func(role string, machines []*Machine) {
			if len(machines) < 2 {
				addGroup(role, machines)
				return
			}
			last := listLastTenth(machines)
			addGroup(role+", first half", machines[:len(machines)/2])
			if others := machines[:len(machines)-len(last)]; len(others) > len(machines)/2 {
				addGroup(role+", first 90%", others)
			}
			addGroup(role+", last 10%", last)
		}
		if len(r.Machines) == 1 {
			addGroup("all", []*Machine{&r.Machines[0]})
			continue
		}
		ranking := r.rankMachines(phaseIndex)
		addRanked(RoleWorker, ranking.workers)
		addRanked(RoleGateway, ranking.gateways)
		addGroup(RoleDirectory, ranking.directories)
	}
	return table
}
