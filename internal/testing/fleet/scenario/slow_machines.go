package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Values of Bottleneck.Direction, besides DirectionBoth.
const (
	DirectionOut = "out"
	DirectionIn  = "in"
)

// minMeanPauseMs bounds the number of pauses, and keeps them longer than the error of a real timer.
const minMeanPauseMs = 2

// Bottleneck holds the keys that slow gateways and shared links have in common.
type Bottleneck struct {
	Name string `key:"name"`
	// ShareOffset is the fraction of the nodes that precede the entry's own in the order of selection.
	ShareOffset float64 `key:"share_offset" max:"1"`
	StartS      float64 `key:"start_s"`
	DurationS   float64 `key:"duration_s"`

	PacketsPerUserS float64 `key:"packets_per_user_s"`
	BytesPerUserS   float64 `key:"bytes_per_user_s"`
	QueueMs         float64 `key:"queue_ms" max:"600000"`
	Direction       string  `key:"direction" enum:"both,out,in"`
}

// HasRateLimit reports whether the entry limits packets or bytes.
func (b *Bottleneck) HasRateLimit() bool { return b.PacketsPerUserS > 0 || b.BytesPerUserS > 0 }

// GetWindow returns the time in which the entry applies.
func (b *Bottleneck) GetWindow(run Run) Window {
	return Window{b.StartS, min(b.StartS+cmp.Or(b.DurationS, math.Inf(1)), run.DrainEndS)}
}

// SlowGateway describes gateways on machines that lose CPU time or have a slow network.
type SlowGateway struct {
	Bottleneck

	Share      float64      `key:"share" default:"1" max:"1"`
	PauseShare float64      `key:"pause_share" max:"1"`
	PauseMs    Distribution `key:"pause_ms" default:"40"`
}

// SharedLink describes links that each connect a group of users and relays to all other nodes.
type SharedLink struct {
	Bottleneck

	UserShare  float64 `key:"user_share" max:"1"`
	RelayShare float64 `key:"relay_share" max:"1"`
	LinkCount  int     `key:"link_count" default:"1" max:"1000"`
}

// HasRateLimits reports whether a slow gateway or a shared link has a queue.
func (s *Scenario) HasRateLimits() bool {
	return len(s.SharedLinks) > 0 || slices.ContainsFunc(s.SlowGateways, func(slow SlowGateway) bool { return slow.HasRateLimit() })
}

// ListSlowGateways returns the indexes of the gateways that slow selects among gatewayCount.
func (s *Scenario) ListSlowGateways(slow *SlowGateway, gatewayCount int) []int {
	return selectShare(s.NewRandom("slow gateways").Perm(gatewayCount), slow.ShareOffset, slow.Share)
}

// ListLinkMembers returns the indexes of the users and relays behind the link at linkIndex of shared.
func (s *Scenario) ListLinkMembers(shared *SharedLink, linkIndex int) (userIndexes, relayIndexes []int) {
	selectMembers := func(purpose string, hostCount int, share float64) []int {
		members := selectShare(s.interleaveIndexes(purpose, hostCount), shared.ShareOffset, share)
		return members[len(members)*linkIndex/shared.LinkCount : len(members)*(linkIndex+1)/shared.LinkCount]
	}
	return selectMembers("shared link users", s.Population.UserCount, shared.UserShare),
		selectMembers("shared link relays", s.Population.RelayCount, shared.RelayShare)
}

// interleaveIndexes orders the indexes below count by a low-discrepancy sequence. Every
// interval of the result then has its share of each relay class, even of a small one.
func (s *Scenario) interleaveIndexes(purpose string, count int) []int {
	phase, indexes, positions := s.NewRandom(purpose).Float64(), make([]int, count), make([]float64, count)
	for index := range indexes {
		indexes[index] = index
		_, positions[index] = math.Modf(phase + float64(index)*math.Phi)
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(positions[a], positions[b]) })
	return indexes
}

// shareRoundingError absorbs the error of sums and products of decimal fractions.
const shareRoundingError = 1e-9

// selectShare rounds both ends up, so that adjacent shares neither overlap nor leave a gap.
func selectShare(order []int, offset, share float64) []int {
	getPosition := func(fraction float64) int {
		return int(math.Ceil(min(fraction, 1)*float64(len(order)) - shareRoundingError))
	}
	return order[getPosition(offset):getPosition(offset+share)]
}

// GatewayPause is one pause of a slow gateway.
type GatewayPause struct {
	GatewayIndex int
	Window       Window
}

// ListGatewayPauses returns the pauses of all slow gateways among gatewayCount. Those of different entries can overlap.
func (s *Scenario) ListGatewayPauses(gatewayCount int) (pauses []GatewayPause) {
	for entryIndex := range s.SlowGateways {
		slow := &s.SlowGateways[entryIndex]
		if slow.PauseShare == 0 {
			continue
		}
		window, meanGapS := slow.GetWindow(s.Run), slow.PauseMs.GetMean()/1000*(1/slow.PauseShare-1)
		for _, gatewayIndex := range s.ListSlowGateways(slow, gatewayCount) {
			random := s.NewRandom("gateway pauses", entryIndex, gatewayIndex)
			for startS := window[0] + meanGapS*random.ExpFloat64(); startS < window[1]; {
				endS := min(startS+slow.PauseMs.Sample(random)/1000, window[1])
				pauses = append(pauses, GatewayPause{gatewayIndex, Window{startS, endS}})
				startS = endS + meanGapS*random.ExpFloat64()
			}
		}
	}
	return pauses
}

func (s *Scenario) validateSlowGateways() error {
	for index, slow := range s.SlowGateways {
		path := formatItemPath("slow_gateway", index, slow.Name)
		switch {
		case slow.Share == 0:
			return newValueError(path+".share", 0, "a positive share")
		case slow.PauseShare == 0 && !slow.HasRateLimit():
			return newValueError(path+".pause_share", 0, "a positive pause_share, packets_per_user_s or bytes_per_user_s")
		case slow.PauseShare == 1:
			return newValueError(path+".pause_share", 1, "a share below 1; the event pause_gateways gives one long pause")
		case slow.PauseMs.GetMean() < minMeanPauseMs:
			return newValueError(path+".pause_ms", slow.PauseMs.GetMean(), fmt.Sprintf("a mean of at least %d", minMeanPauseMs))
		}
		if err := slow.validate(path, slow.Share, s.Run); err != nil {
			return err
		}
	}
	return validateNames("slow_gateway", s.SlowGateways, func(slow SlowGateway) string { return slow.Name })
}

func (s *Scenario) validateSharedLinks() error {
	for index, shared := range s.SharedLinks {
		path := formatItemPath("shared_link", index, shared.Name)
		switch {
		case shared.UserShare == 0 && shared.RelayShare == 0:
			return newValueError(path+".user_share", 0, "a positive user_share or relay_share")
		case shared.LinkCount == 0:
			return newValueError(path+".link_count", 0, "at least 1")
		case !shared.HasRateLimit():
			return newValueError(path+".packets_per_user_s", 0, "a positive packets_per_user_s or bytes_per_user_s")
		}
		if err := shared.validate(path, max(shared.UserShare, shared.RelayShare), s.Run); err != nil {
			return err
		}
	}
	return validateNames("shared_link", s.SharedLinks, func(shared SharedLink) string { return shared.Name })
}

func (b *Bottleneck) validate(path string, share float64, run Run) error {
	switch {
	case b.Name == "":
		return newValueError(path+".name", "", "a name for the entry's counters")
	case b.ShareOffset+share > 1+shareRoundingError:
		return newValueError(path+".share_offset", b.ShareOffset, fmt.Sprintf("at most 1 minus the share of %v", share))
	case b.StartS >= run.DrainEndS:
		return newValueError(path+".start_s", b.StartS, fmt.Sprintf("a time before drain_end_s = %v", run.DrainEndS))
	case b.HasRateLimit() && b.QueueMs == 0:
		return newValueError(path+".queue_ms", 0, "a positive number beside packets_per_user_s or bytes_per_user_s")
	case !b.HasRateLimit() && b.QueueMs > 0:
		return newValueError(path+".queue_ms", b.QueueMs, "no value without packets_per_user_s or bytes_per_user_s")
	}
	return nil
}
