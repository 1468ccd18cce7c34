package relay

import (
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

// surveyGatewayCount is the number of gateways per region that each round of a survey contacts.
const surveyGatewayCount = 3

// gatewaySurvey sends Hellos to several gateways beside those of an attempt. It finds a live gateway, and ranks the regions.
type gatewaySurvey struct {
	// regionCount is the number of regions to measure, or 1 if any answer ends the survey.
	regionCount int
	rtts        map[placement.RegionID]time.Duration
	// finishTime is machine.Never until gateway has sent the first cookie, from source.
	finishTime machine.Time
	gateway    *identity.GatewayEntry
	source     netip.AddrPort
	cookie     relaywire.Packet
}

// newSurvey measures only while the relay has no link. A failover keeps the ranks, so that the relay can return.
func (r *Relay) newSurvey() *gatewaySurvey {
	survey := &gatewaySurvey{regionCount: 1, rtts: map[placement.RegionID]time.Duration{}, finishTime: machine.Never}
	if r.link == nil {
		survey.regionCount = len(placement.ListRegions(placement.ListCells(r.config.Manifest)))
	}
	return survey
}

func (r *Relay) sendSurveyHellos(now machine.Time) {
	gateways, counts := r.config.Manifest.Gateways, map[placement.RegionID]int{}
	for _, index := range r.random.Perm(len(gateways)) {
		gateway := &gateways[index]
		if region := placement.GetRegionID(gateway.Region); counts[region] < surveyGatewayCount && gateway != r.search.gateway && !slices.Contains(r.search.unavailable, gateway.ID) {
			counts[region]++
			r.sendHellos(now, gateway)
		}
	}
}

// recordSurveyCookie reports whether a survey has consumed cookie, which took rtt.
func (r *Relay) recordSurveyCookie(now machine.Time, source netip.AddrPort, cookie relaywire.Packet, rtt time.Duration) bool {
	survey := r.search.survey
	if survey == nil || cookie.Version != wire.RelayProtocolVersion {
		return false
	}
	gateway := r.findGatewayByAddress(source)
	if gateway == nil || slices.Contains(r.search.unavailable, gateway.ID) {
		return false
	}
	region := placement.GetRegionID(gateway.Region)
	if previous, found := survey.rtts[region]; !found || rtt < previous {
		survey.rtts[region] = rtt
	}
	if survey.gateway == nil {
		// The next round repeats a lost Hello.
		survey.gateway, survey.source, survey.cookie, survey.finishTime = gateway, source, cookie, now.Add(retransmitInterval)
	} else if survey.gateway == gateway && wire.GetIPVersion(source) == wire.IPv6 {
		survey.source, survey.cookie = source, cookie
	}
	if len(survey.rtts) >= survey.regionCount {
		survey.finishTime = now
	}
	return true
}

func (r *Relay) finishSurvey(now machine.Time) {
	s, survey := r.search, r.search.survey
	if s.survey = nil; survey.regionCount > 1 {
		r.regions.rtts, r.preference = survey.rtts, placement.RankRegions(survey.rtts)
	}
	if s.ticket == nil {
		s.gateway = survey.gateway
	}
	s.transmitTime, s.transmissionCount = now, 0
	r.handleCookie(now, survey.source, survey.cookie)
}
