package checker

import (
	"math"
	"slices"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// maxPlottedRelayCount bounds Output.RelayLoads.
const maxPlottedRelayCount = 1000

type relayRecord struct {
	group *scenario.HostileGroup
	// linkScopes holds the class whose link the relay uses.
	linkScopes [1]scopeID
	// loadScopes holds "all" and the class for an honest relay, and only the group for a hostile one.
	loadScopes []scopeID
	// intervalBytes counts uplink bytes since the last RecordRelayInterval.
	intervalBytes         float64
	measuredBytes         float64
	measuredCapacityBytes float64
}

func (r *Recorder) getRelay(index int) *relayRecord {
	if r.relays[index] == nil {
		relay := r.scenario.GetRelay(index)
		classScope := getScopeID(relayClassScope, relay.ClassIndex)
		r.relays[index] = &relayRecord{group: relay.Group, linkScopes: [1]scopeID{classScope}, loadScopes: []scopeID{scopeAll, classScope}}
		if relay.Group != nil {
			r.relays[index].loadScopes = []scopeID{getScopeID(hostileGroupScope, relay.GroupIndex)}
		}
	}
	return r.relays[index]
}

// getLinkScopes omits the scopes without a link query, because it runs for every datagram.
func (r *Recorder) getLinkScopes(user int) []scopeID {
	if user < 0 {
		return fleetScopes
	}
	if r.linkScopeIndexes[user] == 0 {
		scopes := slices.DeleteFunc(listLinkScopes(r.scenario, user), r.lacksLinkQuery)
		if len(scopes) <= 1 {
			scopes = fleetScopes
		}
		index := slices.IndexFunc(r.linkScopeSets, func(known []scopeID) bool { return slices.Equal(known, scopes) })
		if index < 0 {
			index, r.linkScopeSets = len(r.linkScopeSets), append(r.linkScopeSets, scopes)
		}
		r.linkScopeIndexes[user] = int32(index)
	}
	return r.linkScopeSets[r.linkScopeIndexes[user]]
}

func (r *Recorder) lacksLinkQuery(scope scopeID) bool {
	for _, quantity := range []Quantity{UserMilliseconds, accessBytes, RelayInputBytes, EvictionSeconds} {
		for range r.findAccumulators(quantity, []scopeID{scope}) {
			return false
		}
	}
	return true
}

func (r *Recorder) addDatagram(quantity Quantity, relay *relayRecord, user int, seconds float64, wireBytes int) {
	r.addAmount(quantity, r.getLinkScopes(user), user, seconds, float64(wireBytes))
	r.addAmount(quantity, relay.linkScopes[:], user, seconds, float64(wireBytes))
}

// RecordRelayInput records a datagram sent to a relay slot. Wire bytes include the IP and UDP headers.
func (r *Recorder) RecordRelayInput(now machine.Time, relay, user, wireBytes int) {
	record, seconds := r.getRelay(relay), r.getSeconds(now)
	r.addDatagram(RelayInputBytes, record, user, seconds, wireBytes)
	if record.group != nil {
		r.addDatagram(HostileInputBytes, record, user, seconds, wireBytes)
	}
}

// RecordRelayUplink records a datagram that leaves a relay's uplink.
func (r *Recorder) RecordRelayUplink(now machine.Time, relay, wireBytes int) {
	record, seconds := r.getRelay(relay), r.getSeconds(now)
	r.addAmount(RelayUplinkBytes, record.loadScopes, -1, seconds, float64(wireBytes))
	record.intervalBytes += float64(wireBytes)
	if r.scenario.Run.GetMeasurementWindow().Contains(seconds) {
		record.measuredBytes += float64(wireBytes)
	}
}

// RecordRelayInterval records a live relay's rate during about one second that has just ended.
func (r *Recorder) RecordRelayInterval(start, end machine.Time, relay int, uplinkBytesPerS float64, collapsed bool) {
	record, interval := r.getRelay(relay), scenario.Window{r.getSeconds(start), r.getSeconds(end)}
	r.addInterval(RelayCapacityBytes, record.loadScopes, interval, uplinkBytesPerS, 0)
	r.addInterval(RelayMilliseconds, record.loadScopes, interval, 1000, 0)
	if collapsed {
		r.addInterval(CollapsedMilliseconds, record.loadScopes, interval, 1000, 0)
	}
	if capacityBytes := uplinkBytesPerS * interval.GetSeconds(); capacityBytes > 0 {
		r.addSample(RelayUtilization, record.loadScopes, interval[0], min(record.intervalBytes/capacityBytes, 1))
	}
	record.intervalBytes = 0
	record.measuredCapacityBytes += uplinkBytesPerS * getOverlapSeconds(interval, r.scenario.Run.GetMeasurementWindow())
}

// RecordOperatorBytes records a datagram between a relay and a gateway, in either direction.
func (r *Recorder) RecordOperatorBytes(now machine.Time, wireBytes int) {
	r.addAmount(OperatorWireBytes, fleetScopes, -1, r.getSeconds(now), float64(wireBytes))
}

// RecordAccessBytes records a datagram on the link of one of this loop's users, in either direction.
func (r *Recorder) RecordAccessBytes(now machine.Time, user, wireBytes int) {
	r.addAmount(accessBytes, r.getLinkScopes(user), user, r.getSeconds(now), float64(wireBytes))
}

// RecordDirectoryRequest records an attempt at relay discovery, successful or not.
func (r *Recorder) RecordDirectoryRequest(now machine.Time, user int) {
	r.addAmount(DirectoryRequests, r.getLinkScopes(user), user, r.getSeconds(now), 1)
}

// RecordDirectoryBytes records bytes between a user and a directory, in either direction.
func (r *Recorder) RecordDirectoryBytes(now machine.Time, user, byteCount int) {
	r.addAmount(DirectoryBytes, r.getLinkScopes(user), user, r.getSeconds(now), float64(byteCount))
}

// RecordOfferBytes records the payload of a gateway's offers of relays to a user.
func (r *Recorder) RecordOfferBytes(now machine.Time, user, byteCount int) {
	r.addAmount(OfferBytes, r.getLinkScopes(user), user, r.getSeconds(now), float64(byteCount))
}

func (r *Recorder) finishLinks() {
	stride := (len(r.relays) + maxPlottedRelayCount - 1) / maxPlottedRelayCount
	for index := 0; index < len(r.relays); index += stride {
		if relay := r.relays[index]; relay != nil && relay.measuredCapacityBytes > 0 {
			r.output.RelayLoads[index] = []int64{
				int64(math.Round(relay.measuredBytes / scenario.BytesPerKbit)),
				int64(math.Round(relay.measuredCapacityBytes / scenario.BytesPerKbit)),
			}
		}
	}
}
