package result

import (
	"maps"
	"slices"

	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// DatagramRate describes the datagrams of one purpose. Bytes include the IP and UDP headers.
type DatagramRate struct {
	CountPerUserS Number `json:"count_per_user_s"`
	BytesPerUserS Number `json:"bytes_per_user_s"`
}

func summarizeDatagrams(s *scenario.Scenario, output *checker.Output, phaseIndex int, window scenario.Window) map[string]DatagramRate {
	rates, userSeconds := map[string]DatagramRate{}, float64(s.Population.UserCount)*window.GetSeconds()
	for purpose := range output.DatagramCounts {
		rates[purpose] = DatagramRate{
			Number(output.DatagramCounts.GetTotal(purpose, phaseIndex) / userSeconds), Number(output.DatagramBytes.GetTotal(purpose, phaseIndex) / userSeconds),
		}
	}
	return rates
}

func (r *Result) buildDatagramTable() Table {
	table := Table{Title: "Datagrams per user and second, by purpose", Columns: []string{"purpose", "bytes in " + FormatWindow(r.Phases[0].Window)}}
	table.Note = "A datagram that a relay forwards counts once. On real sockets, a gateway's packets count when they reach the sender, and its resends count as data."
	if len(r.Phases[0].Datagrams) == 0 {
		return table
	}
	for _, phase := range r.Phases {
		table.Columns = append(table.Columns, FormatWindow(phase.Window))
	}
	purposes := slices.Sorted(maps.Keys(r.Phases[0].Datagrams))
	addSums := func(name string, summed ...string) {
		var byteSum Number
		countSums := make([]Number, len(r.Phases))
		for _, purpose := range summed {
			byteSum += r.Phases[0].Datagrams[purpose].BytesPerUserS
			for index, phase := range r.Phases {
				countSums[index] += phase.Datagrams[purpose].CountPerUserS
			}
		}
		row := []any{name, byteSum.formatDecimals(0)}
		for _, sum := range countSums {
			row = append(row, sum.formatDecimals(2))
		}
		table.addRow(row...)
	}
	for _, purpose := range purposes {
		addSums(purpose, purpose)
	}
	addSums("all", purposes...)
	return table
}
