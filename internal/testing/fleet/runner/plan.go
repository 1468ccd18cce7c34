package runner

import (
	"fmt"
	"slices"
	"strings"

	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// disturbedCellMachineCount is the number of worker machines of a cell whose gateway an event targets.
// Its relays and users move to different cells, so up to three times the traffic crosses their machines' links.
const disturbedCellMachineCount = 3

// PrintHosts writes a hosts file with one machine for each gateway, directory and cell.
// The machines have the given names, or if there is one with "%d", that name with each machine's index.
func PrintHosts(options Options, names []string) error {
	s, err := options.loadScenario()
	if err != nil {
		return err
	}
	lines := planHosts(s, placeOperatorNodes(s, options.GatewayCount, options.DirectoryCount))
	for index := range lines {
		switch {
		case len(names) == 1 && strings.Contains(names[0], "%d"):
			lines[index] = strings.Replace(names[0], "%d", fmt.Sprint(index), 1) + " " + lines[index]
		case index < len(names):
			lines[index] = names[index] + " " + lines[index]
		default:
			return fmt.Errorf("--names has %d names, but the run needs %d machines", len(names), len(lines))
		}
	}
	_, err = fmt.Fprintln(options.Stdout, strings.Join(lines, "\n"))
	return err
}

// planHosts returns the lines of a hosts file without the names.
func planHosts(s *scenario.Scenario, regions population.OperatorRegions) (lines []string) {
	addHosts := func(count int, fields string) { lines = append(lines, slices.Repeat([]string{fields}, count)...) }
	addHosts(len(regions.Gateways), "gateway")
	addHosts(len(regions.Directories), "directory")
	isDisturbed := map[int]bool{}
	for eventIndex, event := range s.Events {
		for _, gatewayIndex := range population.SelectOperatorNodes(s, eventIndex, regions, nil) {
			isDisturbed[gatewayIndex] = isDisturbed[gatewayIndex] || scenario.IsGatewayAction(event.Action) && !scenario.IsRestartAction(event.Action)
		}
	}
	for gatewayIndex := range regions.Gateways {
		machineCount := 1
		if isDisturbed[gatewayIndex] {
			machineCount = disturbedCellMachineCount
		}
		addHosts(machineCount, fmt.Sprintf("worker weight=%d # gateway-%d", disturbedCellMachineCount/machineCount, gatewayIndex))
	}
	return lines
}
