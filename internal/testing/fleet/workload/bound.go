package workload

import (
	"cmp"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// maxShortRequestBytes is the largest mean size, with the response, of the requests of a class that the nearest relays carry in the lower bound.
const maxShortRequestBytes = 100_000

// computeShortTrafficRate returns the mean bytes per second of the classes with short requests, without synchronized bursts.
func computeShortTrafficRate(s *scenario.Scenario) (bytesPerS float64) {
	for index := range s.TrafficClasses {
		class := &s.TrafficClasses[index]
		requestsPerS := class.SessionsPerUserS * max(class.RequestsPerFlow.GetMean(), 1)
		if intervalS := class.RequestIntervalS.GetMean(); class.Arrival == scenario.ArrivalPersistent && intervalS > 0 {
			requestsPerS = 1 / intervalS
		}
		if byteCount := class.RequestBytes.GetMean() + class.ResponseBytes.GetMean(); byteCount <= maxShortRequestBytes {
			bytesPerS += float64(s.Population.UserCount) * class.UserShare * class.FlowsPerSession.GetMean() * requestsPerS * byteCount
		}
	}
	return bytesPerS
}

// computeFairRelayRTT returns the mean round trip, weighted by capacity, of the nearest honest relays that together could carry the short traffic.
func computeFairRelayRTT(s *scenario.Scenario) time.Duration {
	var links []scenario.Link
	for index := range s.Population.RelayCount {
		if relay := s.GetRelay(index); relay.Group == nil {
			relay.Link.RTT += s.GetRegionRTT(relay.Link.RegionIndex, s.FindNearestGatewayRegion(relay.Link.RegionIndex))
			links = append(links, relay.Link)
		}
	}
	slices.SortStableFunc(links, func(a, b scenario.Link) int { return cmp.Compare(a.RTT, b.RTT) })
	var carriedRate, weightedSum float64
	demandRate := max(computeShortTrafficRate(s), 1)
	for _, link := range links {
		rate := min(cmp.Or(link.UplinkBytesPerS, demandRate), demandRate-carriedRate)
		carriedRate, weightedSum = carriedRate+rate, weightedSum+rate*float64(link.RTT)
	}
	return time.Duration(weightedSum / cmp.Or(carriedRate, 1))
}

// computeBound returns the lower bound on the time of a request that is the next one of the flow's connection, if any.
// The origin's connect overlaps the upload, and its slow start overlaps the serialization on the user's link.
func (f *flow) computeBound(now machine.Time, next *request) time.Duration {
	link, originRTT := f.user.getLinkState(now), f.destination.RTT
	rtt := link.RTT + f.user.regionRTT + f.user.generator.boundPathRTT + originRTT
	uploadTime, flowAge := getTransferTime(next.requestBytes, link.UplinkBytesPerS), max(next.scheduled.Sub(f.openTime), 0)
	window := slowStart{f.destination.InitialWindowBytes}
	if f.class.TLSHandshake {
		handshakeTime := rtt + max(originRTT, getTransferTime(tlsRequestBytes, link.UplinkBytesPerS)) +
			window.pipelineResponse(tlsResponseBytes, originRTT, link.DownlinkBytesPerS)
		uploadTime += max(handshakeTime-flowAge, 0)
	} else {
		uploadTime = max(uploadTime, originRTT-flowAge)
	}
	if f.socket != nil {
		window = f.socket.originWindow
	}
	readRate := link.DownlinkBytesPerS
	if limit := f.class.ReadLimitKbitS * scenario.BytesPerKbit; limit > 0 {
		readRate = min(cmp.Or(readRate, limit), limit)
	}
	return rtt + uploadTime + next.responseDelay + window.pipelineResponse(next.responseBytes, originRTT, readRate)
}
