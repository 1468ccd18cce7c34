package discovery

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// EntryRelaysFileName is the sender's stored EntryRelays.
	EntryRelaysFileName = "entry-relays.json"
	entryRelaysVersion  = 1

	// maxEntryCellCount is the number of cells that a directory lists for one user and region.
	maxEntryCellCount     = 3
	maxEntryRelaysPerCell = 32
)

// EntryRelay is a public relay through which a sender can start a session without a directory.
type EntryRelay struct {
	Candidate
	// The relay was listed or delivered at both times, at the same address.
	FirstSeenAt, LastSeenAt machine.Time
}

// getExpectedExit ranks the relay. One that has run for longer will probably run for longer.
func (r *EntryRelay) getExpectedExit() machine.Time {
	return r.LastSeenAt.Add(r.LastSeenAt.Sub(r.FirstSeenAt) / 2)
}

// EntryCell holds the entry relays of one cell, those that are most likely to run first.
type EntryCell struct {
	Gateway wire.GatewayID
	Relays  []EntryRelay
}

// EntryRelays holds the most recently recorded cells, newest first.
type EntryRelays []EntryCell

// RecordLookup records the public relays of response.
func (e *EntryRelays) RecordLookup(now machine.Time, response LookupResponse) {
	e.RecordRelays(now, response.Standby.Gateway, response.Standby.Candidates)
	e.RecordRelays(now, response.Gateway, response.Candidates)
}

// SelectList returns the relays that are most likely to run, of those that were seen from start on. The cells take turns.
// Up to half of the relays are at HTTPSPort while there are others. An IPv4 address is preferred, because every network reaches it.
func (e EntryRelays) SelectList(start machine.Time) identity.RelayList {
	var atHTTPSPort, others identity.RelayList
	for rank := range maxEntryRelaysPerCell {
		for _, cell := range e {
			if rank >= len(cell.Relays) || cell.Relays[rank].LastSeenAt < start {
				continue
			}
			relay := &cell.Relays[rank]
			listed := identity.ListedRelay{Key: relay.Key, Address: relay.Address}
			if relay.Reachability != wire.ReachabilityPublic {
				listed.Address = relay.Alternate.Address
			}
			if listed.Address.Port() == HTTPSPort {
				atHTTPSPort = append(atHTTPSPort, listed)
			} else {
				others = append(others, listed)
			}
		}
	}
	firstCount := min(len(atHTTPSPort), identity.MaxRelayListLength/2)
	list := slices.Concat(atHTTPSPort[:firstCount], others, atHTTPSPort[firstCount:])
	return list[:min(len(list), identity.MaxRelayListLength)]
}

// RecordRelays notes that the public ones among candidates serve gateway now.
func (e *EntryRelays) RecordRelays(now machine.Time, gateway wire.GatewayID, candidates []Candidate) {
	var relays []EntryRelay
	for _, candidate := range candidates {
		if candidate.Reachability == wire.ReachabilityPublic || candidate.Alternate.Reachability == wire.ReachabilityPublic {
			relays = append(relays, EntryRelay{candidate, now, now})
		}
	}
	// A directory lists the few relays at HTTPSPort last, and they are the only ones that some firewalls pass.
	slices.SortStableFunc(relays, func(a, b EntryRelay) int {
		return cmp.Compare(selectFlag(b.HasHTTPSPort(), 1), selectFlag(a.HasHTTPSPort(), 1))
	})
	e.addRelays(gateway, relays)
}

// addRelays replaces the earlier records of added in all cells, because relays move between them.
func (e *EntryRelays) addRelays(gateway wire.GatewayID, added []EntryRelay) {
	if len(added) == 0 {
		return
	}
	var relays []EntryRelay
	cells := EntryRelays{{Gateway: gateway}}
	for _, cell := range *e {
		kept := slices.DeleteFunc(cell.Relays, func(known EntryRelay) bool {
			index := slices.IndexFunc(added, func(relay EntryRelay) bool { return relay.ID == known.ID })
			if index >= 0 && (added[index].Address == known.Address || added[index].Alternate.Address == known.Address) {
				added[index].FirstSeenAt = min(added[index].FirstSeenAt, known.FirstSeenAt)
			}
			return index >= 0
		})
		if cell.Gateway == gateway {
			relays = kept
		} else if len(kept) > 0 && len(cells) < maxEntryCellCount {
			cells = append(cells, EntryCell{cell.Gateway, kept})
		}
	}
	relays = append(added, relays...)
	slices.SortStableFunc(relays, func(a, b EntryRelay) int { return cmp.Compare(b.getExpectedExit(), a.getExpectedExit()) })
	cells[0].Relays = slices.Clone(relays[:min(len(relays), maxEntryRelaysPerCell)])
	*e = cells
}

// Clone returns a copy that shares no memory with e.
func (e EntryRelays) Clone() EntryRelays {
	cells := slices.Clone(e)
	for index := range cells {
		cells[index].Relays = slices.Clone(cells[index].Relays)
	}
	return cells
}

type storedEntryRelays struct {
	FormatVersion int               `json:"format_version"`
	Cells         []storedEntryCell `json:"cells"`
}

type storedEntryCell struct {
	Gateway wire.GatewayID     `json:"gateway"`
	Relays  []storedEntryRelay `json:"relays"`
}

type storedEntryRelay struct {
	Candidate   []byte       `json:"candidate"`
	FirstSeenAt machine.Time `json:"first_seen_unix_ns"`
	LastSeenAt  machine.Time `json:"last_seen_unix_ns"`
}

// Encode returns the content of EntryRelaysFileName.
func (e EntryRelays) Encode() []byte {
	file := storedEntryRelays{FormatVersion: entryRelaysVersion}
	for _, cell := range e {
		stored := storedEntryCell{Gateway: cell.Gateway}
		for _, relay := range cell.Relays {
			stored.Relays = append(stored.Relays, storedEntryRelay{relay.Append(nil), relay.FirstSeenAt, relay.LastSeenAt})
		}
		file.Cells = append(file.Cells, stored)
	}
	content, _ := json.Marshal(file) // Its fields cannot fail to encode.
	return append(content, '\n')
}

// ParseEntryRelays reverses Encode, and skips malformed relays. It limits their times to now, because the clock may have been corrected.
func ParseEntryRelays(now machine.Time, content []byte) (entries EntryRelays, err error) {
	var file storedEntryRelays
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, err
	}
	if file.FormatVersion != entryRelaysVersion {
		return nil, fmt.Errorf("format_version is %d, but this release reads only %d", file.FormatVersion, entryRelaysVersion)
	}
	for _, cell := range slices.Backward(file.Cells) {
		var relays []EntryRelay
		for _, stored := range cell.Relays {
			if parsed, err := ParseCandidates(stored.Candidate); err == nil && len(parsed) == 1 {
				lastSeenAt := min(max(stored.LastSeenAt, 0), now)
				relays = append(relays, EntryRelay{parsed[0], min(max(stored.FirstSeenAt, 0), lastSeenAt), lastSeenAt})
			}
		}
		entries.addRelays(cell.Gateway, relays)
	}
	return entries, nil
}
