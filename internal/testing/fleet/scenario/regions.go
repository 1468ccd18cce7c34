package scenario

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// FlowsPerGateway leaves a margin below a limit of 20,000 descriptors.
const FlowsPerGateway = 16_000

// Region is a part of the world. A scenario without regions has one without a name, at index 0.
type Region struct {
	Name         string  `key:"name"`
	UserShare    float64 `key:"user_share" max:"1"`
	RelayShare   float64 `key:"relay_share" max:"1"`
	GatewayShare float64 `key:"gateway_share" max:"1"`
}

func getUserShare(region *Region) float64    { return region.UserShare }
func getRelayShare(region *Region) float64   { return region.RelayShare }
func getGatewayShare(region *Region) float64 { return region.GatewayShare }

// RegionLink holds the round-trip time between two regions.
type RegionLink struct {
	Regions []string `key:"regions"`
	RTTMs   float64  `key:"rtt_ms"`
}

// FindRegion returns the index of the region called name, or -1.
func (s *Scenario) FindRegion(name string) int {
	return slices.IndexFunc(s.Regions, func(region Region) bool { return region.Name == name })
}

// GetRegionName returns the name of the region at index.
func (s *Scenario) GetRegionName(index int) string {
	if len(s.Regions) == 0 {
		return ""
	}
	return s.Regions[index].Name
}

func (s *Scenario) findRegionLink(first, second string) int {
	return slices.IndexFunc(s.RegionLinks, func(link RegionLink) bool {
		return slices.Contains(link.Regions, first) && slices.Contains(link.Regions, second)
	})
}

// GetRegionRTT returns the round-trip time between the regions at two indexes.
func (s *Scenario) GetRegionRTT(first, second int) time.Duration {
	if first == second {
		return 0
	}
	return ConvertMilliseconds(s.RegionLinks[s.findRegionLink(s.Regions[first].Name, s.Regions[second].Name)].RTTMs)
}

// FindNearestGatewayRegion returns the index of the region with a gateway that is nearest to the one at regionIndex.
func (s *Scenario) FindNearestGatewayRegion(regionIndex int) int {
	nearest := regionIndex
	for index, region := range s.Regions {
		if region.GatewayShare > 0 && (s.Regions[nearest].GatewayShare == 0 || s.GetRegionRTT(regionIndex, index) < s.GetRegionRTT(regionIndex, nearest)) {
			nearest = index
		}
	}
	return nearest
}

// GetRelayRegion returns the region index of the relay slot at index.
func (s *Scenario) GetRelayRegion(index int) int {
	return s.pickRegion("relay region", index, getRelayShare)
}

// pickRegion uses a low-discrepancy sequence, so that each class and hostile group follows the shares even if it is small.
func (s *Scenario) pickRegion(purpose string, hostIndex int, getShare func(*Region) float64) int {
	if len(s.Regions) == 0 {
		return 0
	}
	_, probability := math.Modf(s.NewRandom(purpose).Float64() + float64(hostIndex)*math.Phi)
	return pickWeighted(s.Regions, getShare, probability)
}

func (s *Scenario) sumShares(getShare func(*Region) float64) (total float64) {
	for index := range s.Regions {
		total += getShare(&s.Regions[index])
	}
	return total
}

// PlaceNodes returns the region index of each of at least minCount gateways or directories. Each region with a gateway_share
// gets one node, and one per FlowsPerGateway of its nearest users' part of flowCount. The other nodes follow the shares.
func (s *Scenario) PlaceNodes(minCount int, flowCount float64) []int {
	if len(s.Regions) == 0 {
		return make([]int, minCount)
	}
	flowCounts, nodeCounts := make([]float64, len(s.Regions)), make([]float64, len(s.Regions))
	for index, region := range s.Regions {
		flowCounts[s.FindNearestGatewayRegion(index)] += flowCount * region.UserShare / s.sumShares(getUserShare)
	}
	var regionIndexes []int
	for index, region := range s.Regions {
		for ; region.GatewayShare > 0 && nodeCounts[index] < max(flowCounts[index]/FlowsPerGateway, 1); nodeCounts[index]++ {
			regionIndexes = append(regionIndexes, index)
		}
	}
	for len(regionIndexes) < minCount {
		next := 0
		for index, region := range s.Regions {
			if region.GatewayShare/(nodeCounts[index]+0.5) > s.Regions[next].GatewayShare/(nodeCounts[next]+0.5) {
				next = index
			}
		}
		regionIndexes = append(regionIndexes, next)
		nodeCounts[next]++
	}
	slices.Sort(regionIndexes)
	return regionIndexes
}

// maxRegionCount lets a port number or a byte hold a region index.
const maxRegionCount = 64

func (s *Scenario) validateRegions() error {
	if len(s.Regions) > maxRegionCount {
		return fmt.Errorf("region: %d tables, expected at most %d", len(s.Regions), maxRegionCount)
	}
	for index, getShare := range []func(*Region) float64{getUserShare, getRelayShare, getGatewayShare} {
		if len(s.Regions) > 0 && s.sumShares(getShare) == 0 {
			return newValueError("region."+[]string{"user", "relay", "gateway"}[index]+"_share", 0, "a positive share in at least one region")
		}
	}
	for index, link := range s.RegionLinks {
		switch path, names := formatItemPath("region_link", index, "")+".regions", link.Regions; {
		case len(names) != 2 || names[0] == names[1] || min(s.FindRegion(names[0]), s.FindRegion(names[1])) < 0:
			return newValueError(path, names, "the names of two different regions")
		case s.findRegionLink(names[0], names[1]) != index:
			return newValueError(path, names, "a pair that no other region_link has")
		}
	}
	for index, region := range s.Regions {
		if region.Name == "" || region.Name == All {
			return newValueError(formatItemPath("region", index, "")+".name", region.Name, `a name other than "all"`)
		}
		for _, other := range s.Regions[:index] {
			if s.findRegionLink(other.Name, region.Name) < 0 {
				return fmt.Errorf("region_link: expected a table with regions = [%q, %q]", other.Name, region.Name)
			}
		}
	}
	return nil
}
