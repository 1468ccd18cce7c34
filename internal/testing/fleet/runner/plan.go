package runner

import (
	"fmt"
	"strings"

	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// disturbedCellMachineCount is the number of worker machines of a cell whose gateway an event targets.
// Its relays and users move to different cells, so up to three times the traffic crosses their machines' links.
const disturbedCellMachineCount = 3

// PrintHosts writes a hosts file with one machine for each gateway, directory and cell. Machine N is called namePrefix + N.
func PrintHosts(options Options, namePrefix string) error {
	s, err := options.loadScenario()
	if err != nil {
		return err
	}
	_, err = fmt.Fprint(options.Stdout, planHosts(s, placeOperatorNodes(s, options.GatewayCount, options.DirectoryCount), namePrefix))
	return err
}

func planHosts(s *scenario.Scenario, regions population.OperatorRegions, namePrefix string) string {
	var lines []string
	addHosts := func(count int, fields string) {
		for range count {
			lines = append(lines, fmt.Sprintf("%s%d %s\n", namePrefix, len(lines), fields))
		}
	}
	addHosts(len(regions.Gateways), "gateway")
	addHosts(len(regions.Directories), "directory")
	isDisturbed := map[int]bool{}
	for eventIndex, event := range s.Events {
		for _, gatewayIndex := range population.SelectOperatorNodes(s, eventIndex, regions, nil) {
			isDisturbed[gatewayIndex] = isDisturbed[gatewayIndex] || scenario.IsGatewayAction(event.Action)
		}
	}
	for gatewayIndex := range regions.Gateways {
		machineCount := 1
		if isDisturbed[gatewayIndex] {
			machineCount = disturbedCellMachineCount
		}
		addHosts(machineCount, fmt.Sprintf("worker weight=%d # gateway-%d", disturbedCellMachineCount/machineCount, gatewayIndex))
	}
	return strings.Join(lines, "")
}
