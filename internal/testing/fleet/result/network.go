package result

import (
	"cmp"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/checker"
)

// NetworkPath describes the real network between a worker machine and its gateway's machine, over the whole run.
type NetworkPath struct {
	Name string `json:"name"`
	// The round-trip times are those of the probes that were not lost.
	RTTP50S      Number `json:"rtt_p50_s"`
	RTTP99S      Number `json:"rtt_p99_s"`
	RTTMaxS      Number `json:"rtt_max_s"`
	LossFraction Number `json:"loss_fraction"`
}

// listNetworkPaths returns the paths in descending order of their p99.
func listNetworkPaths(output *checker.Output) (paths []NetworkPath) {
	for name, samples := range output.NetworkRTTs {
		lossFraction := Number(samples.InfiniteCount) / Number(samples.Count)
		samples.Count, samples.InfiniteCount = samples.Count-samples.InfiniteCount, 0
		paths = append(paths, NetworkPath{name, Number(samples.GetQuantile(0.5)), Number(samples.GetQuantile(0.99)), Number(samples.FiniteMax), lossFraction})
	}
	slices.SortFunc(paths, func(a, b NetworkPath) int {
		return cmp.Or(cmp.Compare(b.RTTP99S, a.RTTP99S), cmp.Compare(a.Name, b.Name))
	})
	return paths
}

func (r *Result) buildNetworkTable() Table {
	table := Table{Title: "The real network between the machines, in the whole run", Columns: []string{"worker to gateway", "RTT p50 (ms)", "p99 (ms)", "max (ms)", "loss (%)"}}
	for _, path := range r.Summary.NetworkPaths {
		table.addRow(path.Name, path.RTTP50S*1000, path.RTTP99S*1000, path.RTTMaxS*1000, path.LossFraction*100)
	}
	return table
}
