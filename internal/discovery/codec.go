package discovery

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"lirra.example/lirra/internal/wire"
)

// The paths of the directory's HTTPS API.
const (
	LookupPath        = "/v1/lookup"
	IntroductionsPath = "/v1/introductions"
	TablePath         = "/v1/table"
	ManifestPath      = "/v1/manifest"
	ContactPath       = "/v1/contact"
	PortPath          = "/v1/port"
)

const (
	// RevisionHeader carries the revision of the directory's manifest in every response.
	RevisionHeader = "Lirra-Revision"
	// CursorParameter is the query parameter of a table push that holds the gateway's cursor in the SummaryFeed.
	CursorParameter = "cursor"
	// InstanceParameter is the query parameter of a table push that identifies the gateway's process.
	InstanceParameter = "instance"
	// MaxTableSize bounds an encoded table.
	MaxTableSize = 4 << 20
	// MaxRequestSize bounds any request of a sender.
	MaxRequestSize = 8 << 10

	rateUnit = 8 * wire.Kbit
)

// IntroductionBatch is the JSON body of a sender's introductions.
type IntroductionBatch struct {
	Gateway       wire.GatewayID
	Introductions []Introduction
}

func (r LookupRequest) getWeighting() byte {
	switch {
	case r.Uniform:
		return 1
	case r.Advertised:
		return 2
	default:
		return 0
	}
}

// Append encodes r after buffer.
func (r LookupRequest) Append(buffer []byte) []byte {
	buffer = append(binary.BigEndian.AppendUint32(buffer, uint32(r.Gateway)), packClasses(r.Reachability, r.IPv6Reachability, r.NeedsHTTPSPort, r.CanTraverse), r.getWeighting())
	return r.append(buffer)
}

// ParseLookupRequest reverses LookupRequest.Append.
func ParseLookupRequest(data []byte) (LookupRequest, error) {
	reader := wire.NewReader(data)
	request := LookupRequest{Gateway: wire.GatewayID(reader.ReadUint(4))}
	request.Reachability, request.IPv6Reachability, request.NeedsHTTPSPort, request.CanTraverse = readClasses(&reader)
	weighting := reader.ReadUint(1)
	if weighting > 2 {
		reader.Fail()
	}
	request.Uniform, request.Advertised = weighting == 1, weighting == 2
	request.AssignmentRequest = readAssignmentRequest(&reader)
	return request, reader.Err()
}

// packClasses puts two NAT classes of three bits each and two flags into one byte.
func packClasses(first, second wire.Reachability, flags ...bool) byte {
	packed := byte(first) | byte(second)<<3
	for index, isSet := range flags {
		if isSet {
			packed |= 1 << (6 + index)
		}
	}
	return packed
}

func readClasses(reader *wire.Reader) (first, second wire.Reachability, firstFlag, secondFlag bool) {
	packed := reader.ReadUint(1)
	if first, second = wire.Reachability(packed&7), wire.Reachability(packed>>3&7); max(first, second) > wire.ReachabilityNone {
		reader.Fail()
	}
	return first, second, packed&(1<<6) != 0, packed&(1<<7) != 0
}

func appendRate(buffer []byte, rate wire.Rate) []byte {
	return wire.AppendUint(buffer, uint64(min(max(rate/rateUnit, 0), 1<<24-1)), 3)
}

func readRate(reader *wire.Reader) wire.Rate { return wire.Rate(reader.ReadUint(3)) * rateUnit }

// Append encodes c after buffer.
func (c *Candidate) Append(buffer []byte) []byte {
	buffer = wire.AppendAddress(append(binary.BigEndian.AppendUint64(buffer, uint64(c.ID)), c.Key[:]...), c.Address)
	buffer = append(buffer, packClasses(c.Reachability, c.Alternate.Reachability, c.IsReserved, c.Alternate.Address.IsValid()))
	if c.Alternate.Address.IsValid() {
		buffer = wire.AppendAddress(buffer, c.Alternate.Address)
	}
	buffer = appendRate(binary.BigEndian.AppendUint32(buffer, c.Group), c.Capacity)
	return binary.BigEndian.AppendUint16(buffer, uint16(min(max(c.RTT.Milliseconds(), 0), math.MaxUint16)))
}

func readCandidate(reader *wire.Reader) Candidate {
	c := Candidate{ID: wire.RelayID(reader.ReadUint(8))}
	reader.ReadInto(c.Key[:])
	c.Address = reader.ReadAddress()
	var hasAlternate bool
	if c.Reachability, c.Alternate.Reachability, c.IsReserved, hasAlternate = readClasses(reader); hasAlternate {
		c.Alternate.Address = reader.ReadAddress()
	}
	c.Group = uint32(reader.ReadUint(4))
	c.Capacity, c.RTT = readRate(reader), time.Duration(reader.ReadUint(2))*time.Millisecond
	return c
}

// minCandidateSize is the encoded size of a candidate with an IPv4 address.
const minCandidateSize = 57

// minEntrySize adds a table entry's weight and advertised rate.
const minEntrySize = minCandidateSize + 7

// ParseCandidates decodes a sequence of candidates.
func ParseCandidates(data []byte) ([]Candidate, error) {
	reader, candidates := wire.NewReader(data), make([]Candidate, 0, min(len(data)/minCandidateSize, MaxCandidateCount))
	for reader.Len() > 0 && len(candidates) < MaxCandidateCount {
		candidates = append(candidates, readCandidate(&reader))
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode candidates: %w", err)
	}
	return candidates, nil
}

// Encode returns the summary's length, the summary in JSON and the entries.
func (t CellTable) Encode() ([]byte, error) {
	summary, err := json.Marshal(t.Summary)
	buffer := make([]byte, 0, 2+len(summary)+minEntrySize*len(t.Entries))
	buffer = append(binary.BigEndian.AppendUint16(buffer, uint16(len(summary))), summary...)
	for index := range t.Entries {
		entry := &t.Entries[index]
		buffer = appendRate(binary.BigEndian.AppendUint32(entry.Append(buffer), math.Float32bits(entry.getWeights().measured)), entry.AdvertisedRate)
	}
	return buffer, err
}

func (e *TableEntry) hasValidWeight() bool { return e.Weight >= 0 && e.Weight <= math.MaxFloat32 }

// parseSummary also reads the summary of release de06272, whose gateways serve their users until the end of an upgrade.
// That has a headroom, which is positive while the cell takes users, instead of Weight and SupplyCapacity.
func parseSummary(data []byte) (CellSummary, error) {
	var decoded struct {
		CellSummary
		Headroom *float64
	}
	err := json.Unmarshal(data, &decoded)
	if decoded.Headroom != nil {
		decoded.Weight, decoded.SupplyCapacity = float64(selectFlag(*decoded.Headroom > 0, 1)), decoded.Capacity
	}
	return decoded.CellSummary, err
}

// parseTable calls addEntry with each entry and the bounds of its candidate in data.
func parseTable(data []byte, addEntry func(entry *TableEntry, start, end int)) (summary CellSummary, err error) {
	reader := wire.NewReader(data)
	if summary, err = parseSummary(reader.ReadBytes(int(reader.ReadUint(2)))); err != nil {
		return CellSummary{}, fmt.Errorf("decode cell summary: %w", err)
	}
	var entry TableEntry
	for reader.Len() > 0 {
		start := len(data) - reader.Len()
		entry.Candidate = readCandidate(&reader)
		end := len(data) - reader.Len()
		entry.Weight, entry.AdvertisedRate = math.Float32frombits(uint32(reader.ReadUint(4))), readRate(&reader)
		if reader.Err() != nil || !entry.hasValidWeight() {
			return CellSummary{}, fmt.Errorf("decode the table entry at offset %d: %w", start, wire.ErrMalformed)
		}
		addEntry(&entry, start, end)
	}
	return summary, nil
}
