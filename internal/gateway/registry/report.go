package registry

import (
	"regexp"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
)

// versionPattern keeps a relay's own text from controlling the operator's terminal.
var versionPattern = regexp.MustCompile(`^[[:graph:]]*$`)

// RecordFailure counts a path that a session has closed because of the relay. It is goroutine-safe.
func (r *Relay) RecordFailure() { r.failureCount.Add(1) }

// ListRelays describes the registered relays for the operator.
func (r *Registry) ListRelays(now machine.Time) []discovery.RelayReport {
	reports := make([]discovery.RelayReport, len(r.relays))
	for index, relay := range r.relays {
		snapshot := relay.State.GetSnapshot(now)
		reports[index] = discovery.RelayReport{
			ID: relay.ID.String(), Gateway: r.config.Gateway, Prefix: getGroupPrefix(relay.Address.Addr()),
			Version: versionPattern.FindString(relay.registration.Version), Reachability: relay.getReachability().String(),
			RelayCount: 1, Load: snapshot.Load, Capacity: max(snapshot.Capacity, snapshot.Load), FailureCount: relay.failureCount.Load(),
		}
		if snapshot.Excluded {
			reports[index].ExcludedCount = 1
		}
	}
	return reports
}
