package checker

import (
	"math"
	"net/netip"
	"slices"
	"strings"
)

const (
	// OutputVersion is the format version of a stored Output.
	OutputVersion = 3
	// maxMessageCount bounds the invalid reasons of an Output, and its incidents of each kind.
	maxMessageCount = 40
)

// Output holds the observations of any number of recorders. Merging does not
// change any statistic. The zero value is empty.
type Output struct {
	Series     map[string][]int64   `json:"series,omitempty"`
	Histograms map[string]Histogram `json:"histograms,omitempty"`
	// ProbeBins maps a logarithmic bin of completion time to sums indexed by ProbeField.
	ProbeBins map[int][]int64 `json:"probe_bins,omitempty"`
	// RequestBins holds such bins, with the fields from RequestCount on, for each phase and traffic class.
	RequestBins map[string]map[int][]int64 `json:"request_bins,omitempty"`
	// DatagramCounts and DatagramBytes are keyed by purpose.
	DatagramCounts PhaseTotals `json:"datagram_counts,omitempty"`
	DatagramBytes  PhaseTotals `json:"datagram_bytes,omitempty"`
	// RelayLoads maps a sample of relay slots to their uplink kbit and capacity kbit in the measurement window.
	RelayLoads map[int][]int64 `json:"relay_loads,omitempty"`
	// Transfers maps a traffic class's index to the bytes and microseconds of
	// its successful requests in the measurement window.
	Transfers map[int][]int64 `json:"transfers,omitempty"`
	// SourceFlows maps a query to the number of flows that origins saw from each address.
	SourceFlows map[string]map[netip.Addr]int64 `json:"source_flows,omitempty"`
	// FailureReasons counts the whole run's failed requests by cause.
	FailureReasons map[string]int64   `json:"failure_reasons,omitempty"`
	Diagnostics    map[string]float64 `json:"diagnostics,omitempty"`
	// NetworkRTTs maps the real path from a worker machine to a gateway machine to its round-trip times. Those of lost probes are infinite.
	NetworkRTTs map[string]Histogram `json:"network_rtts,omitempty"`
	// Usage holds what the runner has sampled on its machine.
	Usage PhaseTotals `json:"usage,omitempty"`
	// HostCPU maps a host to its mean CPU use, from 0 to 1. WorkerHostCPU holds the hosts with workers.
	WorkerHostCPU  map[string]float64 `json:"worker_host_cpu,omitempty"`
	HostCPU        map[string]float64 `json:"host_cpu,omitempty"`
	InvalidReasons []string           `json:"invalid_reasons,omitempty"`
	// Incidents describes a bounded sample of violations and broken flows, for debugging.
	Incidents []string `json:"incidents,omitempty"`
}

// GetSeries returns the buckets of a summed quantity.
func (o *Output) GetSeries(query Query) []float64 {
	values := make([]float64, query.GetBucketCount())
	stored := o.Series[query.getKey()]
	for index := range min(len(values), len(stored)) {
		values[index] = float64(stored[index])
	}
	return values
}

// GetHistogram returns the samples of a sampled quantity.
func (o *Output) GetHistogram(query Query) *Histogram {
	histogram := o.Histograms[query.getKey()]
	return &histogram
}

// Merge adds the observations of other, without retaining any of its memory.
func (o *Output) Merge(other *Output) {
	mergeMaps(&o.Series, other.Series, addVectors)
	mergeMaps(&o.Histograms, other.Histograms, addHistograms)
	mergeMaps(&o.NetworkRTTs, other.NetworkRTTs, addHistograms)
	mergeMaps(&o.ProbeBins, other.ProbeBins, addVectors)
	mergeMaps(&o.RequestBins, other.RequestBins, func(sum, addend map[int][]int64) map[int][]int64 {
		mergeMaps(&sum, addend, addVectors)
		return sum
	})
	mergePhaseTotals(&o.DatagramCounts, other.DatagramCounts)
	mergePhaseTotals(&o.DatagramBytes, other.DatagramBytes)
	mergeMaps(&o.RelayLoads, other.RelayLoads, addVectors)
	mergeMaps(&o.Transfers, other.Transfers, addVectors)
	mergeMaps(&o.SourceFlows, other.SourceFlows, func(sum, addend map[netip.Addr]int64) map[netip.Addr]int64 {
		mergeMaps(&sum, addend, addNumbers)
		return sum
	})
	mergeMaps(&o.FailureReasons, other.FailureReasons, addNumbers)
	mergeMaps(&o.Diagnostics, other.Diagnostics, addNumbers)
	mergePhaseTotals(&o.Usage, other.Usage)
	mergeMaps(&o.HostCPU, other.HostCPU, math.Max)
	mergeMaps(&o.WorkerHostCPU, other.WorkerHostCPU, math.Max)
	o.InvalidReasons = appendMessages(o.InvalidReasons, other.InvalidReasons...)
	o.Incidents = appendIncidents(o.Incidents, other.Incidents...)
}

func mergeMaps[K comparable, V any](target *map[K]V, source map[K]V, combine func(V, V) V) {
	if *target == nil {
		*target = map[K]V{}
	}
	for key, value := range source {
		(*target)[key] = combine((*target)[key], value)
	}
}

func addNumbers[T int64 | float64](sum, addend T) T { return sum + addend }

func addHistograms(sum, addend Histogram) Histogram {
	sum.Merge(addend)
	return sum
}

func addVectors[T int64 | float64](sum, addend []T) []T {
	sum = append(sum, make([]T, max(len(addend)-len(sum), 0))...)
	for index, value := range addend {
		sum[index] += value
	}
	return sum
}

// appendIncidents limits each kind separately, so that broken flows cannot displace a violation.
func appendIncidents(list []string, incidents ...string) (kept []string) {
	counts := map[string]int{}
	for _, incident := range slices.Concat(list, incidents) {
		kind, _, _ := strings.Cut(incident, " at ")
		if counts[kind]++; counts[kind] <= maxMessageCount {
			kept = append(kept, incident)
		}
	}
	return kept
}

// NameMachine adds the machine that has observed them to the incidents.
func (o *Output) NameMachine(name string) {
	for index, incident := range o.Incidents {
		o.Incidents[index] = strings.Replace(incident, ": ", " on "+name+": ", 1)
	}
}

func appendMessages(list []string, messages ...string) []string {
	for _, message := range messages {
		if len(list) < maxMessageCount && !slices.Contains(list, message) {
			list = append(list, message)
		}
	}
	return list
}
