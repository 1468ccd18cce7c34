package scenario

import (
	"math"
	"testing"
)

func expectWithin(t *testing.T, name string, actual, expected, relativeError float64) {
	t.Helper()
	if math.IsNaN(actual) || math.Abs(actual-expected) > expected*relativeError {
		t.Errorf("%s = %v, expected %v within %v%%", name, actual, expected, relativeError*100)
	}
}

func TestDistributionMoments(t *testing.T) {
	// The mean residual of a renewal process is E[X²] / 2E[X].
	for _, testCase := range []struct {
		distribution       Distribution
		mean, secondMoment float64
	}{
		{Distribution{Kind: "constant", Value: 4}, 4, 16},
		{Distribution{Kind: "uniform", Min: 2, Max: 8}, 5, 28},
		{Distribution{Kind: "exponential", Mean: 3}, 3, 18},
		{Distribution{Kind: "weibull", Shape: 0.5, Scale: 1}, 2, 24},
		{Distribution{Kind: "choice", Values: []float64{1, 5, 9}, Weights: []float64{3, 0, 1}}, 3, 21},
		{Distribution{Kind: "bounded_pareto", Alpha: 1, Min: 1, Max: 10}, math.Ln10 / 0.9, 10},
		{Distribution{Kind: "bounded_pareto", Alpha: 3, Min: 1, Max: 2}, 9.0 / 7, 12.0 / 7},
		{Distribution{Kind: "lognormal", Median: 1, Sigma: 1}, math.Exp(0.5), math.Exp(2)},
		{Distribution{Kind: "lognormal", Median: 2, Sigma: 1000, Min: 1, Max: 3}, 2, 5},
	} {
		distribution, random := testCase.distribution, (&Scenario{}).NewRandom("test")
		var sampleMean, residualMean float64
		for range 50000 {
			sampleMean += distribution.Sample(random) / 50000
		}
		for range 1500 {
			residualMean += distribution.SampleResidual(random) / 1500
		}
		expectWithin(t, distribution.Kind+" mean", distribution.GetMean(), testCase.mean, 0.002)
		expectWithin(t, distribution.Kind+" sample mean", sampleMean, testCase.mean, 0.04)
		expectWithin(t, distribution.Kind+" residual mean", residualMean, testCase.secondMoment/2/testCase.mean, 0.15)
	}
}

func TestPeakPopulationMatchesItsDeclaration(t *testing.T) {
	s := mustParse(t, readScenarioText(t, "peak"))
	capacity, firstUser := s.ComputeHonestCapacity(), s.GetUser(0)
	expectWithin(t, "honest capacity", capacity*8/1e6, s.LoadPhases[0].HonestCapacityMbitS, 0.01)
	if s.Seed++; s.ComputeHonestCapacity() != capacity || s.GetUser(0) == firstUser {
		t.Error("the seed must change the users but not the capacity")
	}
	counts := map[string]float64{}
	for index := range s.Population.UserCount {
		user := s.GetUser(index)
		for name, matches := range map[string]bool{
			"mobile": user.Class.Name == "mobile", "symmetric": user.Link.NAT == NATSymmetric, "SOCKS": user.UsesSOCKS,
			"colluding": s.GetColludingGroup(index) == 0, "victim": s.IsVictim(3, index),
		} {
			if matches {
				counts[name]++
			}
		}
	}
	expectWithin(t, "mobile users", counts["mobile"], 0.65*3750, 0.05)
	expectWithin(t, "users behind symmetric NAT", counts["symmetric"], (0.65*0.3+0.35*0.05)*3750, 0.12)
	expectWithin(t, "victims", counts["victim"], 1875, 0.07)
	expectWithin(t, "SOCKS users", counts["SOCKS"], 188, 0)
	expectWithin(t, "colluding users", counts["colluding"], 20, 0)
	if relay := s.GetRelay(970); relay.Group.Name != "blackhole" || relay.Class.Name != "fiber" || s.GetRelay(969).Group != nil {
		t.Errorf("first hostile relay = %+v", relay)
	}
}

func TestUsersOfAnExclusiveClassRunNoOther(t *testing.T) {
	s := mustParse(t, readScenarioText(t, "hostile-users-held-flows"))
	for userIndex := range s.Population.UserCount {
		if runsProbes := s.IsSelected(0, 0, userIndex); runsProbes == s.IsSelected(len(s.TrafficClasses)-1, 0, userIndex) {
			t.Fatalf("user %d: IsSelected = %t for both the probe and the exclusive class", userIndex, runsProbes)
		}
	}
}
