package client

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/direct"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// Opener opens flows on a sender from any goroutine other than the sender's loop.
type Opener struct {
	loop   *netio.Loop
	sender *sender.Sender
	direct *direct.Dialer
	logger *slog.Logger
	// deliveries is accessed only on the loop.
	deliveries deliveryTracker
}

// NewOpener returns an Opener for a sender on loop. Close the sender before stopping the loop.
func NewOpener(loop *netio.Loop, sender *sender.Sender) *Opener {
	return &Opener{loop: loop, sender: sender, direct: direct.NewDialer(loop, net.Dialer{}), logger: slog.New(slog.DiscardHandler)}
}

// flowHandle is a *sender.Flow or a *direct.Flow.
type flowHandle interface {
	Attach(now machine.Time, socket machine.Socket)
	SetEarlyData(data []byte)
	AllowEarlyReply()
	Abort(now machine.Time)
	Fail(now machine.Time, reason wire.Reason)
	GetDeliveredOffset() wire.Offset
	IsFinishDelivered() bool
}

// openFlow runs on the loop. region, unless it is empty, replaces the route of target.
func (o *Opener) openFlow(now machine.Time, region string, target wire.Target, observer flows.Observer) flowHandle {
	if target = encodeTarget(target); target.Network != wire.NetworkDNS && cmp.Or(region, o.FindRegion(target.Host)) == sender.DirectRegion {
		return o.direct.Open(target, observer)
	}
	return o.sender.OpenInRegion(now, region, target, observer)
}

// encodeTarget applies sender.EncodeHost, except to the name in a DNS query, which is exact.
func encodeTarget(target wire.Target) wire.Target {
	if target.Network != wire.NetworkDNS {
		target.Host = sender.EncodeHost(target.Host)
	}
	return target
}

// logResult reports a broken flow. An application that has closed its socket can learn of the failure only there.
func (o *Opener) logResult(result flows.Result) {
	if result.IsBroken() {
		o.logger.Warn("flow broken", "reason", result.Reason.String(), "delivered_bytes", uint64(result.DeliveredOffset))
	}
}

// convertResult returns nil for a clean end, and otherwise a *FlowError.
func convertResult(result flows.Result) error {
	if result.Reason == wire.ReasonNone {
		return nil
	}
	return &FlowError{Reason: result.Reason, Opened: !result.IsRefused, DeliveredOffset: int64(result.DeliveredOffset)}
}

// Dial returns a connection once the origin has accepted. Its error is a *FlowError or ctx's.
func (o *Opener) Dial(ctx context.Context, target wire.Target) (*Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	conn := o.startConn(target, connOptions{})
	if err := conn.WaitUntilOpen(ctx); err != nil {
		conn.Abort()
		return nil, err
	}
	return conn, nil
}

// HasRoutes reports whether any domain has a route.
func (o *Opener) HasRoutes() bool { return o.sender.HasRoutes() }

// FindRegion returns the region for the flows to host, or "" for the default one.
func (o *Opener) FindRegion(host string) string {
	if o.HasRoutes() && direct.IsSynthetic(host) {
		return sender.DirectRegion
	}
	return o.sender.FindRegion(host)
}

// AssignDirectAddress returns the address that stands for name, which has a direct route.
func (o *Opener) AssignDirectAddress(name string) netip.Addr {
	return o.direct.Names.AssignAddress(name)
}

// RecordAddress extends the route of name, if it has one, to the address in a DNS answer.
func (o *Opener) RecordAddress(name string, address netip.Addr, ttl time.Duration) {
	o.sender.RecordAddress(netio.Now(), name, address, ttl)
}
