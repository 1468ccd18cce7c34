package sender

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

var (
	errForwardInterrupted = errors.New("the session failed during a forwarded request")
	errForwardLimit       = &discovery.StatusError{Code: http.StatusTooManyRequests, Message: "the gateway limits the user's requests", RetryAfter: 2 * time.Second}
)

// forwardedRequest is one request that a gateway answers in place of a directory.
type forwardedRequest struct {
	connection *gatewayConnection
	flow       *flows.Flow
	// done is nil once the request has ended.
	done func(now machine.Time, content []byte, err error)
}

// forwardRequest needs a session. Unless the request is canceled, it calls done exactly once, later.
// The error is a *discovery.StatusError if the gateway has answered, or wraps errForwardInterrupted.
func (c *gatewayConnection) forwardRequest(now machine.Time, kind discovery.RequestKind, body []byte, done func(machine.Time, []byte, error)) *forwardedRequest {
	s := c.sender
	request := discovery.ForwardedRequest{Kind: kind, UserKey: s.config.Credential.Key.Public, Body: body}
	r := &forwardedRequest{connection: c, done: done}
	socket := discovery.NewExchangeSocket(s.host, identity.MaxPublicManifestSize, r.handleResponse)
	socket.SetOutput(request.Encode())
	r.flow = flows.NewFlow(now, request.GetTarget(), r, &s.counters.Transport.Counters)
	r.flow.Attach(now, socket)
	c.session.GetFlows().AddFlow(now, r.flow)
	return r
}

func (r *forwardedRequest) handleResponse(now machine.Time, stream []byte) {
	response, err := discovery.ParseForwardedResponse(stream)
	if err != nil {
		r.finishRequest(now, nil, fmt.Errorf("%w: %w", errForwardInterrupted, err))
		return
	}
	r.connection.sender.manifestUpdate.recordRevision(response.Revision, now)
	if response.Refusal != nil {
		err = response.Refusal
	}
	r.finishRequest(now, response.Content, err)
}

func (r *forwardedRequest) finishRequest(now machine.Time, content []byte, err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(now, content, err)
	}
}

// cancelRequest ends r, which may be nil, without a call of done.
func (r *forwardedRequest) cancelRequest(now machine.Time) {
	if r != nil {
		r.done = nil
		r.flow.Abort(now)
	}
}

// HandleFlowOpened implements flows.Observer.
func (*forwardedRequest) HandleFlowOpened(machine.Time, *flows.Flow) {}

// HandleFlowClosed implements flows.Observer. A complete response has been posted before it.
func (r *forwardedRequest) HandleFlowClosed(_ machine.Time, result flows.Result) {
	err := fmt.Errorf("%w: %v", errForwardInterrupted, result.Reason)
	if result.Reason == wire.ReasonUserLimit {
		err = errForwardLimit
	}
	r.connection.sender.host.Post(func(now machine.Time) { r.finishRequest(now, nil, err) })
}

// findForwardingConnection returns the newest connection that delivers, or nil. Its gateway may be draining or unlisted.
func (s *Sender) findForwardingConnection() (found *gatewayConnection) {
	for _, connection := range s.connections {
		if connection.window.IsDelivering() {
			found = connection
		}
	}
	return found
}
