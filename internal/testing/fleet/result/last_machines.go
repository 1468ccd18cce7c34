package result

import (
	"fmt"
	"slices"
	"strings"

	"lirra.example/lirra/internal/testing/fleet/checker"
)

const (
	// maxExplainedMachineCount bounds the rows of one phase. result.json has the measurements of all machines.
	maxExplainedMachineCount = 3
	// outlierFactor is how far above the other machines' median an indicator must be.
	outlierFactor = 1.5
)

// indicator is a measurement that can explain why a machine was last.
type indicator struct {
	// format takes the value.
	format string
	// minValue is the least value that can slow requests down.
	minValue Number
	getValue func(p *MachinePhase) Number
}

var (
	machineIndicators = []indicator{
		{"slower machine: %s%% of its CPU time stolen", 10, func(p *MachinePhase) Number { return 100 * p.Cores[checker.UsageStolen] / p.CoreCount }},
		{"busy machine: %s%% CPU", 100 * maxHostCPUFraction, func(p *MachinePhase) Number { return 100 * p.CPUFraction }},
		{"busy machine: %s threads waited for a core", 0.2, func(p *MachinePhase) Number { return p.Cores[checker.UsageRunnable] }},
		{"full socket buffers: %s drops/s", 10, func(p *MachinePhase) Number { return p.UDPDropsPerS }},
	}
	workerIndicators = append(slices.Clone(machineIndicators), []indicator{
		{"more work: %s Mbit/s offered per core", 5, func(p *MachinePhase) Number { return p.OfferedMbitS / p.CoreCount }},
		{"more work: %s%% of its relays' capacity offered", 70, func(p *MachinePhase) Number {
			return 100 * Number(ComputeRatio(float64(p.OfferedMbitS), float64(p.RelayCapacityMbitS)))
		}},
		{"slow network: p99 round trip of %s ms", 50, func(p *MachinePhase) Number { return 1000 * p.NetworkRTTP99S }},
		{"distant users or origins: bound of %s ms", 0, func(p *MachinePhase) Number { return 1000 * p.BoundP99S }},
	}...)
	gatewayIndicators = append([]indicator{
		{"fault: down or paused for %s%% of the time", 10, func(p *MachinePhase) Number { return 100 * p.GatewayDownFraction }},
		{"impaired for %s%% of the time", 10, func(p *MachinePhase) Number { return 100 * p.GatewayImpairedFraction }},
		{"saturated for %s%% of the time", 10, func(p *MachinePhase) Number { return 100 * p.GatewaySaturatedFraction }},
		{"%s%% of its packets lost", 3, func(p *MachinePhase) Number { return 100 * p.GatewayLossFraction }},
		{"%s flows/s refused", 1, func(p *MachinePhase) Number { return p.GatewayRefusalsPerS }},
	}, machineIndicators...)
)

// listOutliers describes the indicators in which machine stands out from the rest of peers.
func listOutliers(machine *Machine, peers []*Machine, phaseIndex int, indicators []indicator) (outliers []string) {
	for _, checked := range indicators {
		var others []Number
		for _, peer := range peers {
			if peer != machine {
				others = append(others, checked.getValue(&peer.Phases[phaseIndex]))
			}
		}
		value := checked.getValue(&machine.Phases[phaseIndex])
		text, isOutlier := fmt.Sprintf(checked.format, value.formatShort()), value >= checked.minValue
		if slices.Sort(others); len(others) > 0 {
			median := others[getQuantileIndex(0.5, len(others))]
			text, isOutlier = fmt.Sprintf("%s (median %s)", text, median.formatShort()), isOutlier && value > outlierFactor*median
		}
		if isOutlier {
			outliers = append(outliers, text)
		}
	}
	return outliers
}

// explainRank lists the outliers of worker and of its gateways' machines.
func (r *machineRanking) explainRank(worker *Machine) string {
	reasons := listOutliers(worker, r.workers, r.phaseIndex, workerIndicators)
	for _, gateway := range r.gateways {
		if !slices.Contains(worker.GatewayMachineIndexes, gateway.Index) {
			continue
		}
		if outliers := listOutliers(gateway, r.gateways, r.phaseIndex, gatewayIndicators); len(outliers) > 0 {
			reasons = append(reasons, fmt.Sprintf("its gateway on %s: %s", gateway.Name, strings.Join(outliers, ", ")))
		}
	}
	if len(reasons) == 0 {
		return "no measurement stands out"
	}
	return strings.Join(reasons, "; ")
}

func (r *Result) buildLastMachineTable() Table {
	table := Table{
		Title: "Why the last worker machines were last", Columns: []string{"seconds", "machine", "p99 (ms)", "failed requests (%)", "what stands out"},
		Note: "The measurements in which the machine, or that of its gateway, is far above the other machines' median.", EndsWithText: true,
	}
	for phaseIndex, phase := range r.Phases {
		ranking := r.rankMachines(phaseIndex)
		if len(ranking.workers) < 2 {
			continue
		}
		last := listLastTenth(ranking.workers)
		for _, worker := range slices.Backward(last[max(len(last)-maxExplainedMachineCount, 0):]) {
			measured := &worker.Phases[phaseIndex]
			table.addRow(FormatWindow(phase.Window), worker.Name, measured.P99S.formatMilliseconds(), (100 * measured.FailedRequestFraction).formatShort(), ranking.explainRank(worker))
		}
	}
	return table
}
