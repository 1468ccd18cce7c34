package result

import (
	"maps"
	"math"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/checker"
)

// RequestGroup says where a group of requests spent their time. The means are those of the requests that completed.
type RequestGroup struct {
	Count       int64             `json:"count"`
	FailedShare Number            `json:"failed_share"`
	MeanS       Number            `json:"mean_s"`
	BoundS      Number            `json:"bound_s"`
	StagesS     map[string]Number `json:"stages_s"`
	// CausesS exists only in virtual time.
	CausesS map[string]Number `json:"causes_s,omitempty"`
}

// averageBins returns the means of fieldCount fields over the requests between two quantiles of the completion time.
// The first field of a bin is its count. A bin at a boundary contributes in proportion.
func averageBins(bins map[int][]int64, fieldCount int, lowQuantile, highQuantile float64) (means []Number, count int64) {
	var totalCount int64
	keys := slices.DeleteFunc(slices.Sorted(maps.Keys(bins)), func(key int) bool { return len(bins[key]) == 0 || bins[key][0] <= 0 })
	for _, key := range keys {
		totalCount += bins[key][0]
	}
	firstRank, endRank := int64(lowQuantile*float64(totalCount)+1e-9), int64(math.Ceil(highQuantile*float64(totalCount)-1e-9))
	means, count = make([]Number, fieldCount), endRank-firstRank
	var rank int64
	for _, key := range keys {
		bin := bins[key]
		includedCount := max(min(rank+bin[0], endRank)-max(rank, firstRank), 0)
		for field := range min(len(bin), fieldCount) {
			means[field] += Number(bin[field]) / Number(bin[0]) * Number(includedCount) / Number(count)
		}
		rank += bin[0]
	}
	return means, count
}

func summarizeRequests(bins map[int][]int64, lowQuantile, highQuantile float64) *RequestGroup {
	if len(bins) == 0 {
		return nil
	}
	means, count := averageBins(bins, checker.RequestFieldCount, lowQuantile, highQuantile)
	getMeanS := func(field int, share Number) Number {
		return Number(ComputeRatio(float64(means[field]), float64(share))) / 1000
	}
	completedShare := means[checker.RequestCount] - means[checker.RequestFailed]
	group := &RequestGroup{Count: count, FailedShare: means[checker.RequestFailed], BoundS: getMeanS(checker.RequestBound, completedShare), StagesS: map[string]Number{}}
	for stage, name := range checker.StageNames {
		group.StagesS[name] = getMeanS(checker.RequestStages+stage, completedShare)
		group.MeanS += group.StagesS[name]
	}
	if tracedShare := means[checker.RequestTraced]; tracedShare > 0 {
		group.CausesS = map[string]Number{}
		for cause, name := range checker.CauseNames {
			group.CausesS[name] = getMeanS(checker.RequestCauses+cause, tracedShare)
		}
	}
	return group
}

func (r *Result) buildBreakdownTable(title string, names []string, getParts func(*RequestGroup) map[string]Number) Table {
	table := Table{Title: title, Columns: appendKeyColumns([]string{"seconds", "class", "requests", "failed (%)", "time", "bound"}, names)}
	table.Note = "Typical requests are those from p40 to p60. The means are those of the requests that completed, and the parts sum to the time."
	for _, phase := range r.Phases {
		for _, class := range phase.TrafficClasses {
			for index, group := range []*RequestGroup{class.Typical, class.Slowest} {
				if group == nil || getParts(group) == nil {
					continue
				}
				row := []any{FormatWindow(phase.Window), class.Name, []string{"typical", "slowest 1%"}[index], (100 * group.FailedShare).formatShort()}
				means := []Number{group.MeanS, group.BoundS}
				for _, name := range names {
					means = append(means, getParts(group)[name])
				}
				for _, meanS := range means {
					row = append(row, formatOptionalTime(meanS, group.FailedShare < 1))
				}
				table.addRow(row...)
			}
		}
	}
	return table
}
