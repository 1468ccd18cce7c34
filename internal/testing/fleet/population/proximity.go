package population

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

const proximityCheckDelay = 10 * time.Second

// scheduleProximityCheck counts whether the sender that starts now is in its nearest region after proximityCheckDelay.
func (u *userSlot) scheduleProximityCheck(now machine.Time) {
	config, started := &u.population.config, u.sender
	if len(config.Scenario.Regions) == 0 {
		return
	}
	nearest := config.Scenario.Regions[config.Scenario.FindNearestGatewayRegion(u.parameters.Link.RegionIndex)].Name
	u.population.scheduler.scheduleCallback(now.Add(proximityCheckDelay), func(now machine.Time) {
		if u.sender != started {
			return
		}
		name := "sender.starts_outside_nearest_region"
		if started.GetStatus(now).Region == nearest {
			name = "sender.starts_in_nearest_region"
		}
		config.Recorder.AddDiagnostic(name, 1)
	})
}
