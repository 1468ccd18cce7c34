package placement

import (
	"cmp"
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	// MaxRegionCount is the number of regions that a node measures and ranks.
	MaxRegionCount = 32
	// regionTolerance is the difference in round-trip time below which two regions share a rank.
	regionTolerance = 15 * time.Millisecond
	unrankedRegion  = math.MaxUint8
)

// RegionID is the hash of a region's name.
type RegionID uint32

// GetRegionID ignores the case of name. Gateways without a region share the empty name.
func GetRegionID(name string) RegionID {
	return RegionID(crc32.ChecksumIEEE([]byte(strings.ToLower(name))))
}

// ListCells returns the gateways of manifest, in its order, in StateOpen and with the weight 1.
func ListCells(manifest *identity.Manifest) []Cell {
	cells := make([]Cell, len(manifest.Gateways))
	for index := range cells {
		cells[index] = Cell{Gateway: manifest.Gateways[index].ID, Region: GetRegionID(manifest.Gateways[index].Region), Weight: 1}
		if addresses := manifest.Gateways[index].Addresses; len(addresses) > 0 {
			cells[index].Host = crc32.ChecksumIEEE(addresses[0].Addr().AsSlice())
		}
	}
	return cells
}

// ListRegions returns the first MaxRegionCount distinct regions of cells.
func ListRegions(cells []Cell) (regions []RegionID) {
	for _, cell := range cells {
		if len(regions) < MaxRegionCount && !slices.Contains(regions, cell.Region) {
			regions = append(regions, cell.Region)
		}
	}
	return regions
}

// RegionRank is a region's position in a Preference. The nearest regions have rank 0.
type RegionRank struct {
	Region RegionID
	Rank   uint8
}

// Preference is a node's order of regions. It has no round-trip times, which would locate the node.
// The zero value ranks all regions equally.
type Preference struct {
	Ranks []RegionRank
	// IsStrict excludes the regions without a rank. Otherwise they come last.
	IsStrict bool
}

// RequireRegion returns the Preference that admits only region.
func RequireRegion(region RegionID) Preference {
	return Preference{Ranks: []RegionRank{{Region: region}}, IsStrict: true}
}

// RankRegions orders regions by their round-trip times.
func RankRegions(rtts map[RegionID]time.Duration) (preference Preference) {
	var rank uint8
	var rankRTT time.Duration
	regions := slices.SortedFunc(maps.Keys(rtts), func(a, b RegionID) int { return cmp.Or(cmp.Compare(rtts[a], rtts[b]), cmp.Compare(a, b)) })
	for index, region := range regions[:min(len(regions), MaxRegionCount)] {
		if index == 0 || rtts[region] >= rankRTT+regionTolerance {
			rank, rankRTT = uint8(index), rtts[region]
		}
		preference.Ranks = append(preference.Ranks, RegionRank{region, rank})
	}
	return preference
}

// GetRank returns the rank of region, or a higher value than any rank.
func (p Preference) GetRank(region RegionID) uint8 {
	for _, entry := range p.Ranks {
		if entry.Region == region {
			return entry.Rank
		}
	}
	return unrankedRegion
}

// Append encodes p after buffer, in at most 161 bytes.
func (p Preference) Append(buffer []byte) []byte {
	header := byte(len(p.Ranks)) << 1
	if p.IsStrict {
		header |= 1
	}
	buffer = append(buffer, header)
	for _, entry := range p.Ranks {
		buffer = append(wire.AppendUint(buffer, uint64(entry.Region), 4), entry.Rank)
	}
	return buffer
}

// ReadPreference reverses Preference.Append. It returns the zero value if reader fails.
func ReadPreference(reader *wire.Reader) Preference {
	header := reader.ReadUint(1)
	if header>>1 > MaxRegionCount {
		reader.Fail()
	}
	preference := Preference{IsStrict: header&1 != 0}
	for range header >> 1 {
		preference.Ranks = append(preference.Ranks, RegionRank{RegionID(reader.ReadUint(4)), uint8(reader.ReadUint(1))})
	}
	if reader.Err() != nil {
		return Preference{}
	}
	return preference
}

// ParsePreference is ReadPreference for a whole field.
func ParsePreference(data []byte) Preference { return ReadPreference(new(wire.NewReader(data))) }
