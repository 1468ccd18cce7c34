package sender

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

const (
	maxBrokenFlowCount = 32
	lookupErrorPrefix  = "no relay delivers, and the directory lookup failed: "
)

// Status is a snapshot of a sender. Only Routes and BrokenFlows name origins, so it must not be logged or stored.
type Status struct {
	// Connected reports whether a relay is delivering to the gateway that gets new flows.
	Connected bool `json:"connected"`
	// Gateway and Region get the flows that match no route.
	Gateway string `json:"gateway,omitempty"`
	Region  string `json:"region,omitempty"`
	// RTT is the lowest round-trip time of the session with Gateway.
	RTT          time.Duration `json:"rtt_ns,omitempty"`
	Reachability string        `json:"reachability"`
	LastError    string        `json:"last_error,omitempty"`
	// Advice tells the user whether to wait or to act on LastError.
	Advice       string              `json:"advice,omitempty"`
	Destinations []DestinationStatus `json:"destinations"`
	Routes       []Route             `json:"routes,omitempty"`
	BrokenFlows  []BrokenFlow        `json:"broken_flows"`
	Counters     Counters            `json:"counters"`
}

// DestinationStatus is a snapshot of the window for one gateway.
type DestinationStatus struct {
	Gateway   string               `json:"gateway"`
	Region    string               `json:"region"`
	Connected bool                 `json:"connected"`
	FlowCount int                  `json:"flow_count"`
	Relays    []window.RelayStatus `json:"relays"`
	Evictions []window.Eviction    `json:"evictions"`
}

// BrokenFlow records a flow that lost bytes or ended with an error. DeliveredOffset counts its upload, and ReceivedBytes its download.
type BrokenFlow struct {
	Time            machine.Time `json:"time_unix_ns"`
	Reason          string       `json:"reason"`
	DeliveredOffset wire.Offset  `json:"delivered_offset"`
	ReceivedBytes   wire.Offset  `json:"received_bytes"`
	Site            string       `json:"site"`
	Advice          string       `json:"advice"`
}

// formatSite escapes the host, which an application has chosen, so that a terminal shows it as text.
func formatSite(target wire.Target) string {
	quoted := strconv.QuoteToASCII(target.Host)
	return quoted[1 : len(quoted)-1]
}

// Counters are a sender's cumulative totals.
type Counters struct {
	Transport transport.Counters `json:"transport"`
	Window    window.Counters    `json:"window"`
	// MovedOpens counts the unanswered opens that were repeated at another gateway.
	MovedOpens uint64 `json:"moved_opens"`
	// ForwardedRequests counts the lookups and introductions that went to a directory through a session.
	ForwardedRequests uint64 `json:"forwarded_requests"`
}

// GetSessionLookupCount returns how often the sender has asked a gateway for candidates, or a directory through a gateway.
func (s *Sender) GetSessionLookupCount() uint64 {
	return s.counters.Window.SessionLookups + s.counters.ForwardedRequests
}

// GetOfferBytes returns the size of all offers of relays that gateways have sent.
func (s *Sender) GetOfferBytes() uint64 { return s.counters.Window.OfferBytes }

// GetUnservedOpenCount returns how many opens were refused because no gateway could take them.
func (s *Sender) GetUnservedOpenCount() uint64 { return s.unservedOpenCount }

// GetStatus returns a snapshot of the sender.
func (s *Sender) GetStatus(now machine.Time) Status {
	status := Status{Reachability: s.nat.GetReachability().String(), BrokenFlows: slices.Clone(s.brokenFlows), Counters: s.counters, Routes: s.config.Routes}
	for _, connection := range s.connections {
		relays, evictions := connection.window.GetStatus(now)
		status.Destinations = append(status.Destinations, DestinationStatus{
			Gateway: connection.gateway.Name, Region: connection.gateway.Region, Connected: connection.window.IsDelivering(),
			FlowCount: connection.getFlowCount(), Relays: relays, Evictions: evictions,
		})
	}
	switch e, home := s.exits[0], s.exits[0].active; {
	case home == nil && !e.hasGateways() && e.region != "":
		status.LastError, status.Advice = fmt.Sprintf("the manifest lists no gateway in region %q", e.region), adviceChangeRegion
	case home == nil && !e.hasGateways():
		status.LastError, status.Advice = "the manifest lists no gateway", adviceAskOperator
	case home == nil && e.assignment.lastError != nil:
		status.LastError = lookupErrorPrefix + e.assignment.lastError.Error()
	case home == nil:
		status.LastError = "no directory has assigned a gateway yet"
	case home.isDelivering():
		status.Connected, status.Gateway, status.Region, status.RTT = true, home.gateway.Name, home.gateway.Region, home.session.GetMinRTT()
	case home.isSuspended && e.wasFailing:
		status.LastError = "no relay delivered when the sender last tried; it tries again at the next flow"
	case home.isSuspended:
		status.LastError = "idle: relays are attached again at the next flow"
	case home.refusal != wire.ReasonNone:
		status.LastError, status.Advice = "the gateway refused the session: "+home.refusal.String(), getAdvice(home.refusal)
	case home.retryAt != 0:
		status.LastError, status.Advice = "the network is crowded: the sender waits for its turn to connect", getAdvice(wire.ReasonOverloaded)
	case home.window.GetLookupError() != nil:
		status.LastError = lookupErrorPrefix + home.window.GetLookupError().Error()
	default:
		status.LastError = "no relay delivers"
	}
	switch e := s.exits[0]; {
	case status.Connected || status.Advice != "":
	case e.assignment.hasStatus(http.StatusForbidden):
		status.Advice = getAdvice(wire.ReasonUnauthorized)
	case e.active == nil || !e.active.isSuspended:
		status.Advice = AdviceWait
	}
	return status
}
