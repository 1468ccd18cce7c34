package discovery

import (
	"encoding/binary"
	"fmt"
	"testing"

	"lirra.example/lirra/internal/placement"
)

// The directories are upgraded first, and then pass the summaries of the earlier gateways on.
func TestSummaryOfThePreviousReleaseKeepsItsStateAndCapacity(t *testing.T) {
	const format = `{"Gateway":3,"RelayCount":5,"UserCount":2,"FlowCount":0,"ExcludedRelayCount":0,"Capacity":2500000,"Load":15,"RefusedFlowCount":0,"BlackholeCount":0,` +
		`"Saturated":false,"Draining":false,"Impaired":false,"Pressure":0,"Headroom":%v,"SupplyCount":5,"ProtocolVersion":2}`
	for headroom, expected := range map[float64]placement.State{1: placement.StateOpen, 0.1: placement.StateOpen, 0: placement.StateFull, -2: placement.StateFull} {
		encoded := fmt.Appendf(nil, format, headroom)
		table, err := ParseEncodedTable(append(binary.BigEndian.AppendUint16(nil, uint16(len(encoded))), encoded...))
		if err != nil {
			t.Fatal(err)
		}
		if summary := table.Summary; summary.GetState() != expected || summary.SupplyCapacity != summary.Capacity {
			t.Errorf("Headroom %v gives state %v and %+v, expected state %v and the whole capacity", headroom, summary.GetState(), summary, expected)
		}
	}
}
