// Package policy holds the baseline window policies and the behavior of
// colluding users. All of them run on the production transport.
package policy

import (
	"cmp"
	"fmt"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire"
)

// Policy names a way to select, weight and evict relays.
type Policy string

// The policies. The empty Policy equals Adaptive.
const (
	// Adaptive is the product's default.
	Adaptive Policy = "adaptive"
	// Single uses one relay at a time.
	Single Policy = "single"
	// Uniform draws relays without weights.
	Uniform Policy = "uniform"
	// RelayAck weights and evicts relays by what they say themselves.
	RelayAck Policy = "relay-ack"
)

// Parse returns the policy with the given name.
func Parse(name string) (Policy, error) {
	switch policy := Policy(name); policy {
	case Adaptive, Single, Uniform, RelayAck:
		return policy, nil
	default:
		return "", fmt.Errorf("unknown policy %q, expected %s, %s, %s or %s", name, Adaptive, Single, Uniform, RelayAck)
	}
}

// NewWindowPolicy returns the policy of one user. colludingWith is nil for an honest user.
func (p Policy) NewWindowPolicy(colludingWith func(wire.RelayID) bool) window.Policy {
	var policy window.Policy
	switch p {
	case Single:
		policy = single{}
	case Uniform:
		policy = uniform{}
	case RelayAck:
		policy = relayAck{}
	default:
		policy = window.Adaptive{}
	}
	if colludingWith != nil {
		return &colluder{Policy: policy, isGroupMember: colludingWith}
	}
	return policy
}

type single struct{ window.Adaptive }

func (single) GetSize() window.Size { return window.Size{Min: 1, Base: 1, Max: 1} }

type uniform struct{ window.Adaptive }

func (uniform) PrepareLookup(request discovery.LookupRequest) discovery.LookupRequest {
	request.Uniform = true
	return request
}

type relayAck struct{ window.Adaptive }

// receiptTimeout matches the time in which the adaptive policy evicts a dead relay.
const receiptTimeout = 3 * time.Second

func (relayAck) PrepareLookup(request discovery.LookupRequest) discovery.LookupRequest {
	request.Advertised = true
	return request
}

func (relayAck) Review(observation window.Observation) window.Decision {
	if observation.ReceiptAge > receiptTimeout {
		return window.Decision{CloseReason: wire.PathDead}
	}
	if observation.ReceiptAge < receiptTimeout/2 {
		// The receipt counts as a confirmation, at both ends.
		observation.Session.ResetPath(observation.Time, observation.Path)
		observation.Session.SendMessage(observation.Time, wire.Message{Kind: messageReceipt, Subject: uint64(observation.Path.ID)})
	}
	return window.Decision{NeedsReceipt: true}
}

// messageReceipt reports a receipt for the path Subject. A production gateway ignores it.
const messageReceipt wire.MessageKind = 0xff

// HandleGatewayMessage is the gateway's part of RelayAck, for gateway.Config.HandleUnknownMessage.
func HandleGatewayMessage(now machine.Time, session *transport.Session, message wire.Message) {
	if path := session.FindPath(wire.PathID(message.Subject)); message.Kind == messageReceipt && path != nil {
		session.ResetPath(now, path)
	}
}

// falseReportLimit exceeds what a gateway accepts from one user. A report closes
// its path, so more reports would only keep the user from running ordinary traffic.
var falseReportLimit = machine.RateLimit{PerSecond: 0.3, Burst: 8}

// colluder never reports its group's relays, and reports every other relay as a blackhole.
// It runs ordinary traffic, so its false reports quarantine no relay in its own window.
type colluder struct {
	window.Policy
	isGroupMember func(wire.RelayID) bool
	falseReports  machine.TokenBucket
}

func (c *colluder) Review(observation window.Observation) window.Decision {
	decision := c.Policy.Review(observation)
	switch {
	case !c.isGroupMember(observation.Candidate.ID):
		if c.falseReports.Take(observation.Time, falseReportLimit, 1) {
			sendFalseReport(observation)
			decision.CloseReason = cmp.Or(decision.CloseReason, wire.PathRetired)
		}
	case decision.CloseReason != wire.PathOpen:
		decision.CloseReason = wire.PathRetired
	}
	return decision
}

// sendFalseReport closes the path at the gateway, with the relay ID that makes the message a failure report.
func sendFalseReport(observation window.Observation) {
	observation.Session.SendMessage(observation.Time, wire.Message{
		Kind: wire.MessageClosePath, Subject: uint64(observation.Path.ID), Value: uint64(wire.PathBlackhole),
		Payload: wire.AppendUint(nil, uint64(observation.Path.Relay), 8),
	})
}
