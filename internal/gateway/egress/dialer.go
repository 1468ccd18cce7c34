// Package egress connects a gateway to origins. It resolves names, applies the
// egress policy to the resolved addresses, and classifies failures.
package egress

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const (
	defaultTimeout = 8 * time.Second
	// maxResolutionCount bounds the concurrent name resolutions of one Dialer.
	maxResolutionCount = 1024
	// maxAddressCount bounds the addresses that one dial tries.
	maxAddressCount = 8
)

// Resolver resolves host names. *net.Resolver implements it.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Config holds the parameters of a Dialer. The zero value allows only public
// addresses of other hosts. Port 25 is always denied.
type Config struct {
	// Source is the local address of all connections. It restricts them to its IP
	// version. The zero value lets the kernel choose.
	Source netip.Addr
	// Allow lists prefixes that are reachable although they are not public, or are this host's.
	Allow []netip.Prefix
	// OwnAddresses are denied in addition to the addresses of the host's interfaces.
	OwnAddresses []netip.Addr
	// Timeout covers resolution and connection together. The default is 8 s.
	Timeout time.Duration
	// Resolver defaults to net.DefaultResolver.
	Resolver Resolver
	// Logger may be nil.
	Logger *slog.Logger
}

type (
	doneFunc    = func(now machine.Time, socket machine.Socket, reason wire.Reason)
	connectFunc = func(address netip.AddrPort, source netip.Addr, timeout time.Duration,
		done func(now machine.Time, socket machine.Socket, err error)) (cancel func())
)

// Dialer opens the origin connections of one event loop.
type Dialer struct {
	loop            *netio.Loop
	config          Config
	policy          *policy
	resolutionSlots chan struct{}
	connect         connectFunc
	listenUDP       func(source netip.Addr) (packetConn, error)
}

// NewDialer returns a Dialer for loop.
func NewDialer(loop *netio.Loop, config Config) *Dialer {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Resolver == nil {
		config.Resolver = net.DefaultResolver
	}
	if config.Source = config.Source.Unmap(); config.Source.IsUnspecified() {
		config.Source = netip.Addr{}
	}
	return &Dialer{
		loop: loop, config: config, policy: newPolicy(config), resolutionSlots: make(chan struct{}, maxResolutionCount),
		connect: loop.DialTCP, listenUDP: listenUDP,
	}
}

// Dial opens a connection to target. Call it on the loop. It calls done once, later,
// on the loop, with either a socket and wire.ReasonNone or the cause of the failure.
func (d *Dialer) Dial(now machine.Time, target wire.Target, done func(now machine.Time, socket machine.Socket, reason wire.Reason)) {
	switch target.Network {
	case wire.NetworkTCP:
		d.dialTCP(target, now.Add(d.config.Timeout), done)
	case wire.NetworkUDP:
		d.loop.Post(func(now machine.Time) {
			socket, reason := d.openAssociation()
			done(now, socket, reason)
		})
	default:
		d.postFailure(wire.ReasonProtocolViolation, done)
	}
}

func (d *Dialer) dialTCP(target wire.Target, deadline machine.Time, done doneFunc) {
	proceed := func(addresses []netip.AddrPort, reason wire.Reason) {
		if reason != wire.ReasonNone {
			d.postFailure(reason, done)
			return
		}
		d.startConnectRace(addresses, deadline, done)
	}
	if literal, err := netip.ParseAddr(target.Host); err == nil {
		proceed(d.selectAddresses([]netip.Addr{literal}, target.Port))
		return
	}
	go func() {
		addresses, reason := d.resolveName(target.Host, target.Port)
		d.loop.Post(func(machine.Time) { proceed(addresses, reason) })
	}()
}

func (d *Dialer) postFailure(reason wire.Reason, done doneFunc) {
	d.loop.Post(func(now machine.Time) { done(now, nil, reason) })
}

// resolveName blocks until it has the allowed addresses of host.
func (d *Dialer) resolveName(host string, port uint16) ([]netip.AddrPort, wire.Reason) {
	select {
	case d.resolutionSlots <- struct{}{}:
		defer func() { <-d.resolutionSlots }()
	default:
		return nil, wire.ReasonOverloaded
	}
	ctx, cancel := context.WithTimeout(context.Background(), d.config.Timeout)
	defer cancel()
	addresses, err := d.config.Resolver.LookupNetIP(ctx, "ip", host)
	if err != nil || len(addresses) == 0 {
		return nil, classifyResolverError(err)
	}
	return d.selectAddresses(addresses, port)
}

// selectAddresses applies the policy, and orders the remaining addresses with
// alternating IP versions, so that one unreachable version costs one attempt.
func (d *Dialer) selectAddresses(addresses []netip.Addr, port uint16) ([]netip.AddrPort, wire.Reason) {
	reason := wire.ReasonEgressDenied
	var current, other, selected []netip.AddrPort
	for _, address := range addresses {
		address = address.Unmap()
		switch destination := netip.AddrPortFrom(address, port); {
		case !d.policy.isAllowed(destination):
		case d.config.Source.IsValid() && d.config.Source.Is4() != address.Is4():
			reason = wire.ReasonNetworkUnreachable
		case len(current) == 0 || current[0].Addr().Is4() == address.Is4():
			current = append(current, destination)
		default:
			other = append(other, destination)
		}
	}
	if len(current) == 0 {
		return nil, reason
	}
	for len(current) > 0 && len(selected) < maxAddressCount {
		selected, current = append(selected, current[0]), current[1:]
		if len(other) > 0 {
			current, other = other, current
		}
	}
	return selected, wire.ReasonNone
}
