package population

import (
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
)

// classifyUsers tells the checker which users have a session with a gateway that the event at eventIndex selects.
func (p *Population) classifyUsers(now machine.Time, eventIndex int) {
	gateways, targetNames := p.config.Manifest.Gateways, map[string]bool{}
	for _, index := range SelectOperatorNodes(p.config.Scenario, eventIndex, p.config.OperatorRegions, nil) {
		targetNames[gateways[index].Name] = true
	}
	isTargeted := func(destination sender.DestinationStatus) bool { return targetNames[destination.Gateway] }
	for _, user := range p.users {
		if user.sender != nil {
			user.applications.SetTargeted(slices.ContainsFunc(user.sender.GetStatus(now).Destinations, isTargeted))
		}
	}
}
