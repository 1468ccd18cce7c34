package discovery

const (
	// fullPushCellCount is the number of cells up to which every push has its entries. A larger
	// fleet pushes them less often, so that a replica's inbound traffic does not grow with it.
	fullPushCellCount = 128
	// maxEntryAge bounds the age of a replica's entries, in pushes.
	maxEntryAge = 10
	// maxRelayCountChange is the relative change in a cell's size that does not wait for that age.
	maxRelayCountChange = 0.05
)

// PushState is a gateway's state for one replica.
type PushState struct {
	SummaryView
	// entryAge counts the pushes since the last one with entries, of which it had relayCount.
	entryAge, relayCount int
}

// EncodePush encodes table, without its entries if the replica has recent ones.
func (s *PushState) EncodePush(table CellTable) ([]byte, error) {
	s.entryAge++
	change := float64(len(table.Entries)-s.relayCount) / float64(max(s.relayCount, 1))
	if s.isContinued && s.entryAge < min(len(s.Cells)/fullPushCellCount, maxEntryAge) && max(change, -change) <= maxRelayCountChange {
		table.Entries = nil
	} else {
		s.entryAge, s.relayCount = 0, len(table.Entries)
	}
	s.isContinued = false
	return table.Encode()
}

// CompleteFrom returns t if it has entries. Otherwise it returns t's summary with the entries of previous, or nil if that is nil.
func (t *EncodedTable) CompleteFrom(previous *EncodedTable) *EncodedTable {
	switch {
	case len(t.bounds) > 0 || t.Summary.RelayCount == 0:
		return t
	case previous == nil:
		return nil
	default:
		return &EncodedTable{Summary: t.Summary, HasHTTPSPort: previous.HasHTTPSPort, data: previous.data, bounds: previous.bounds, indexes: previous.indexes}
	}
}
