package sender

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
)

const (
	// Each landmark gets up to landmarkRoundCount requests. The interval between them starts at landmarkInterval and doubles.
	landmarkRoundCount = 3
	landmarkInterval   = 500 * time.Millisecond
	// measurementMargin is the time after the first answer in which the other regions can still answer.
	measurementMargin = 300 * time.Millisecond
)

// landmark answers request without keeping state. It is a public relay, or a directory of a region that has none.
type landmark struct {
	address netip.AddrPort
	request wire.Signal
	// gatewayRTT is the round-trip time from the landmark to its gateway.
	gatewayRTT  time.Duration
	region      placement.RegionID
	hasAnswered bool
}

type landmarkRequest struct {
	*landmark
	sentAt machine.Time
}

// proximity ranks the regions by the round trip to their gateways. A sender never contacts a gateway,
// so it adds its own round trip to a landmark to the one that the gateway has measured.
type proximity struct {
	// preference is replaced, and never changed.
	preference *placement.Preference
	// rtts holds the minimum of all samples that were taken at address.
	rtts        map[placement.RegionID]time.Duration
	address     netip.Addr
	hasFinished bool

	// The other fields describe the running measurement.
	landmarks         []landmark
	requests          map[wire.AttachToken]landmarkRequest
	roundCount        int
	roundAt, finishAt machine.Time
}

func (p *proximity) isMeasuring() bool { return len(p.landmarks) > 0 }

func (p *proximity) isFirstMeasurement() bool { return p.isMeasuring() && !p.hasFinished }

// hasMoved reports whether the sender's public IP address differs from that of the samples.
func (s *Sender) hasMoved() bool {
	return s.proximity.address.IsValid() && s.proximity.address != s.nat.GetAddress().Addr()
}

func (s *Sender) countRegions() int {
	return len(placement.ListRegions(placement.ListCells(s.config.Manifest)))
}

func (s *Sender) needsLandmarks() bool {
	p, regionCount := &s.proximity, s.countRegions()
	return regionCount > 1 && !p.isMeasuring() && (len(p.rtts) < regionCount || s.hasMoved())
}

func (s *Sender) startMeasurement(now machine.Time, batches []discovery.Batch) {
	p := &s.proximity
	if p.isMeasuring() {
		return
	}
	for _, batch := range batches {
		if entry := s.config.Manifest.FindGateway(batch.Gateway); entry != nil {
			p.landmarks = append(p.landmarks, s.listLandmarks(batch, placement.GetRegionID(entry.Region))...)
		}
	}
	if p.address = cmp.Or(p.address, s.nat.GetAddress().Addr()); !p.isMeasuring() {
		return
	}
	if p.rtts == nil || s.hasMoved() {
		p.rtts = map[placement.RegionID]time.Duration{}
	}
	p.requests, p.roundCount, p.roundAt, p.finishAt = map[wire.AttachToken]landmarkRequest{}, 0, now, machine.Never
}

func (s *Sender) listLandmarks(batch discovery.Batch, region placement.RegionID) (landmarks []landmark) {
	for _, candidate := range batch.Candidates {
		address, request := s.nat.SelectPublicAddress(candidate), wire.Signal{Type: wire.TypeAttach, Gateway: batch.Gateway}
		s.config.Masks.SetRelayKey(address, candidate.Key)
		landmarks = append(landmarks, landmark{address: address, request: request, gatewayRTT: candidate.RTT, region: region})
	}
	for _, directory := range s.config.Manifest.Directories {
		if len(batch.Candidates) > 0 || directory.Region == "" || placement.GetRegionID(directory.Region) != region {
			continue
		}
		for _, address := range directory.Addresses {
			landmarks = append(landmarks, landmark{address: address, request: wire.Signal{Type: wire.TypeAddressRequest}, region: region})
		}
	}
	return landmarks
}

// advanceMeasurement returns the time of its next step.
func (s *Sender) advanceMeasurement(now machine.Time) machine.Time {
	p := &s.proximity
	switch {
	case !p.isMeasuring():
		return machine.Never
	case now >= p.finishAt || now >= p.roundAt && p.roundCount == landmarkRoundCount:
		s.finishMeasurement(now)
		return machine.Never
	case now >= p.roundAt:
		p.roundAt = now.Add(landmarkInterval << p.roundCount)
		p.roundCount++
		// A random order keeps a burst of loss, or a slow uplink, from penalizing one region.
		for _, index := range s.windowConfig.Random.Perm(len(p.landmarks)) {
			target := &p.landmarks[index]
			if target.hasAnswered {
				continue
			}
			target.request.Token = wire.AttachToken(s.windowConfig.Random.Uint64())
			p.requests[target.request.Token] = landmarkRequest{target, now}
			s.host.Send(target.address, target.request.Append(s.host.GetSendBuffer()))
		}
	}
	return min(p.roundAt, p.finishAt)
}

// finishMeasurement repeats a first assignment, which had no preference. After a later one the gateway redirects the user.
func (s *Sender) finishMeasurement(now machine.Time) {
	p, e := &s.proximity, s.exits[0]
	isFirst := p.isFirstMeasurement()
	*p = proximity{preference: new(placement.RankRegions(p.rtts)), rtts: p.rtts, address: s.nat.GetAddress().Addr(), hasFinished: true}
	if ranks := p.preference.Ranks; isFirst && len(ranks) > 0 && (ranks[len(ranks)-1].Rank > 0 || len(ranks) < s.countRegions()) {
		if e.active != nil && p.preference.GetRank(placement.GetRegionID(e.active.gateway.Region)) == 0 {
			e.active.window.StartLookup(now)
		} else {
			e.active, e.next, e.assignment.requestAt = nil, nil, 0
			return
		}
	}
	e.assignment.fallback = nil
}

// handleLandmarkSignal reports whether signal answers a request of the running measurement.
func (s *Sender) handleLandmarkSignal(now machine.Time, signal wire.Signal) bool {
	p := &s.proximity
	request, found := p.requests[signal.Token]
	if !found {
		return false
	}
	rtt := now.Sub(request.sentAt) + request.gatewayRTT
	if previous, found := p.rtts[request.region]; !found || rtt < previous {
		p.rtts[request.region] = rtt
	}
	s.signalRTT.AddSample(now, request.sentAt)
	request.hasAnswered, p.finishAt = true, min(p.finishAt, now.Add(measurementMargin))
	if !slices.ContainsFunc(p.landmarks, func(other landmark) bool { return !other.hasAnswered }) {
		p.finishAt = now
	}
	return true
}
