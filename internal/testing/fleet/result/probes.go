package result

import (
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// ProbeBreakdown says where a set of probes spent their time, and whose they were.
type ProbeBreakdown struct {
	Count       int64  `json:"count"`
	FailedShare Number `json:"failed_share"`
	// Phases describes those that completed.
	Phases []ProbePhase `json:"phases"`
	// UserClassShares and NATShares each sum to 1.
	UserClassShares map[string]Number `json:"user_class_shares"`
	NATShares       map[string]Number `json:"nat_shares"`
}

// ProbePhase holds the mean time of one phase beside the same probes' mean ideal time.
type ProbePhase struct {
	Name   string `json:"name"`
	MeanS  Number `json:"mean_s"`
	IdealS Number `json:"ideal_s"`
}

// buildProbeBreakdown describes the slowest fraction of the probes.
func buildProbeBreakdown(s *scenario.Scenario, output *checker.Output, fraction float64) ProbeBreakdown {
	means, count := averageBins(output.ProbeBins, checker.ProbeUserClass+len(s.UserClasses), 1-fraction, 1)
	breakdown := ProbeBreakdown{Count: count, UserClassShares: map[string]Number{}, NATShares: map[string]Number{}}
	breakdown.FailedShare = means[checker.ProbeFailed]
	getMeanS := func(field checker.ProbeField) Number {
		return Number(ComputeRatio(float64(means[field]), float64(1-breakdown.FailedShare))) / 1e6
	}
	for index, name := range []string{"connect", "first_byte", "transfer"} {
		breakdown.Phases = append(breakdown.Phases, ProbePhase{name, getMeanS(checker.ProbeActual + index), getMeanS(checker.ProbeIdeal + index)})
	}
	for nat := scenario.NATPublic; nat <= scenario.NATSymmetric; nat++ {
		breakdown.NATShares[nat.String()] = means[checker.ProbeNAT+int(nat)]
	}
	for index, class := range s.UserClasses {
		breakdown.UserClassShares[class.Name] = means[checker.ProbeUserClass+index]
	}
	return breakdown
}
