// Package result evaluates a run's merged observations against its scenario.
package result

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// The exit statuses of lirra-fleet.
const (
	ExitPassed  = 0
	ExitFailed  = 1
	ExitInvalid = 2
)

// Beyond these limits the harness distorts what it measures.
const (
	maxLagP99S         = 0.05
	maxHostCPUFraction = 0.85
)

// Number is a measured value. JSON encodes an infinite one as null.
type Number float64

// MarshalJSON implements json.Marshaler.
func (n Number) MarshalJSON() ([]byte, error) {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return []byte("null"), nil
	}
	return json.Marshal(float64(n))
}

// UnmarshalJSON implements json.Unmarshaler.
func (n *Number) UnmarshalJSON(data []byte) error {
	*n = Number(math.Inf(1))
	return json.Unmarshal(data, (*float64)(n))
}

// String formats the value with at least four significant digits and no exponent.
func (n Number) String() string { return n.formatDigits(4) }

func (n Number) formatShort() string { return n.formatDigits(3) }

// formatMilliseconds converts seconds to whole milliseconds.
func (n Number) formatMilliseconds() string { return (1000 * n).formatDecimals(0) }

func (n Number) formatDecimals(decimalCount int) string {
	if math.IsInf(float64(n), 0) || math.IsNaN(float64(n)) {
		return n.String()
	}
	return strconv.FormatFloat(float64(n), 'f', decimalCount, 64)
}

func (n Number) formatDigits(digitCount int) string {
	value := float64(n)
	if math.IsInf(value, 0) || math.IsNaN(value) {
		return "infinite"
	}
	if value >= 1000 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value, 'g', digitCount, 64), 64)
	return strconv.FormatFloat(rounded, 'f', -1, 64)
}

// RunInfo holds the command-line settings that are not part of the scenario.
type RunInfo struct {
	Policy string  `json:"policy"`
	Scale  float64 `json:"scale"`
}

// Result is the content of result.json.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     int64  `json:"seed"`
	RunInfo
	Valid bool `json:"valid"`
	// Passed means that the run is valid and every promise and derived criterion holds.
	Passed         bool        `json:"passed"`
	InvalidReasons []string    `json:"invalid_reasons,omitempty"`
	Criteria       []Criterion `json:"criteria"`
	Summary        Summary     `json:"summary"`
	// Phases is the time table. Its first element is the measurement window.
	Phases []PhaseSummary `json:"phases"`
	// Machines is empty in virtual time.
	Machines  []Machine `json:"machines,omitempty"`
	Incidents []string  `json:"incidents,omitempty"`
}

// Evaluate computes the criteria and the summary from the merged output of all recorders.
func Evaluate(s *scenario.Scenario, output *checker.Output, info RunInfo) *Result {
	r := &Result{
		Scenario: s.Name, Seed: s.Seed, RunInfo: info, Criteria: []Criterion{},
		Summary: buildSummary(s, output), Phases: summarizePhases(s, output), Incidents: output.Incidents,
	}
	r.InvalidReasons = listInvalidReasons(&r.Summary, output)
	r.Valid = len(r.InvalidReasons) == 0
	r.Passed = r.Valid
	for _, criterion := range s.Criteria {
		evaluated := evaluateCriterion(s, output, criterion)
		r.Criteria = append(r.Criteria, evaluated)
		r.Passed = r.Passed && (evaluated.Passed || criterion.Basis == basisAdvisory)
	}
	return r
}

func listInvalidReasons(summary *Summary, output *checker.Output) []string {
	reasons := slices.Clone(output.InvalidReasons)
	checkLag := func(component string, lagS Number) {
		if lagS > maxLagP99S {
			reasons = append(reasons, fmt.Sprintf("the %s's p99 lag is %v s, above %v s", component, lagS, maxLagP99S))
		}
	}
	checkLag("load generator", summary.GeneratorLagP99S)
	checkLag("link emulator", summary.LinkLagP99S)
	for _, host := range slices.Sorted(maps.Keys(output.WorkerHostCPU)) {
		if fraction := output.WorkerHostCPU[host]; fraction > maxHostCPUFraction {
			reasons = append(reasons, fmt.Sprintf("the mean CPU use of %s, which runs workers, is %.1f%%, above %v%%", host, fraction*100, maxHostCPUFraction*100))
		}
	}
	return reasons
}

// GetExitStatus returns the process exit status for this result.
func (r *Result) GetExitStatus() int {
	switch {
	case !r.Valid:
		return ExitInvalid
	case !r.Passed:
		return ExitFailed
	default:
		return ExitPassed
	}
}

// GetVerdict returns "passed", "failed" or "invalid".
func (r *Result) GetVerdict() string {
	return [...]string{"passed", "failed", "invalid"}[r.GetExitStatus()]
}

// WriteJSON writes result.json.
func (r *Result) WriteJSON(writer io.Writer) error {
	encoder := json.NewEncoder(writer)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(r)
}
