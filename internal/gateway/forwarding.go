package gateway

import (
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// maxForwardedFlowCount bounds a session's open flows of wire.NetworkDirectory, which no other flow limit counts.
const maxForwardedFlowCount = 8

// Forwarder passes the requests of users who reach no directory to one. *discovery.Forwarder implements it.
type Forwarder interface {
	// Forward calls done exactly once, on any goroutine.
	Forward(certificate identity.Certificate, request discovery.ForwardedRequest, done func(content []byte, err error))
}

// forwarding is a session's part in replacing the directories (docs/blocked-networks.md).
type forwarding struct {
	flowCount int
	// revision is that of the gateway's manifest at the session's start or at its last announcement.
	revision uint64
}

// HandleFlowOpened implements flows.Observer.
func (*forwarding) HandleFlowOpened(machine.Time, *flows.Flow) {}

// HandleFlowClosed implements flows.Observer.
func (f *forwarding) HandleFlowClosed(machine.Time, flows.Result) { f.flowCount-- }

// acceptForwardedRequest ignores the cell's overload, because a sender needs a lookup to leave such a cell.
// The flow never reaches the Dialer, so its target's host has no effect.
func (s *session) acceptForwardedRequest(now machine.Time, flow *flows.Flow, target wire.Target) {
	gateway, host := s.shard.gateway, s.shard.host
	if gateway.config.Forwarder == nil || s.forwarding.flowCount == maxForwardedFlowCount || !s.admitRequest(now, forwardRequest) {
		flow.Fail(now, wire.ReasonUserLimit)
		return
	}
	if !flow.SetObserver(&s.forwarding) {
		return
	}
	s.forwarding.flowCount++
	var socket *discovery.ExchangeSocket
	socket = discovery.NewExchangeSocket(host, discovery.MaxForwardedRequestSize, func(now machine.Time, stream []byte) {
		request, err := discovery.ParseForwardedRequest(target, stream)
		if err != nil {
			flow.Fail(now, wire.ReasonProtocolViolation)
			return
		}
		gateway.config.Forwarder.Forward(*s.certificate, request, func(content []byte, err error) {
			response := discovery.BuildForwardedResponse(gateway.manifest.Load().GetRevision(), content, err)
			host.Post(func(machine.Time) { socket.SetOutput(response.Encode()...) })
		})
	})
	flow.Accept(now, socket)
}

// announceManifest tells the sender of a newer manifest. A blocked sender may make no lookup before all gateways that it knows are gone.
func (s *session) announceManifest(now machine.Time) {
	if revision := s.shard.gateway.manifest.Load().GetRevision(); revision > s.forwarding.revision {
		s.forwarding.revision = revision
		s.SendMessage(now, wire.Message{Kind: wire.MessageManifestRevision, Value: revision})
	}
}
