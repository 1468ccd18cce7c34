// Package egress connects a gateway to origins. It resolves names, applies the
// egress policy to the resolved addresses, and classifies failures.
package egress

import (
	"cmp"
	"log/slog"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const (
	defaultTimeout     = 8 * time.Second
	defaultBudgetBytes = 1 << 30
)

// Config holds the parameters of a Dialer. The zero value allows only public
// addresses of other hosts. Port 25 is always denied.
type Config struct {
	// Sources gives each user one local address per family. Unless it is empty, it restricts connections to its families.
	Sources SourcePool
	// Allow lists prefixes that are reachable although they are not public, or are this host's.
	Allow []netip.Prefix
	// GetManifest, unless nil, provides the deny list and the operator's nodes, which are denied too.
	GetManifest func() *identity.Manifest
	// AllSources, unless nil, provides the source addresses of the other gateways, which are denied too.
	AllSources *discovery.SourceTable
	// FlowLog may be nil.
	FlowLog *flowlog.Log
	// Timeout covers resolution and connection together. The default is 8 s.
	Timeout time.Duration
	// Names may be shared by several Dialers. The default is a cache of the system's resolver.
	Names *dns.Cache
	// Budget is shared by all Dialers of a host. The default has defaultBudgetBytes.
	Budget *Budget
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
	loop      *netio.Loop
	config    Config
	policy    *policy
	connect   connectFunc
	listenUDP func(source netip.Addr) (packetConn, error)
	// maxDatagramDelay is the constant of that name, except in tests.
	maxDatagramDelay time.Duration

	sockets []*originSocket
}

// NewDialer returns a Dialer for loop.
func NewDialer(loop *netio.Loop, config Config) *Dialer {
	config.Timeout = cmp.Or(config.Timeout, defaultTimeout)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Names == nil {
		config.Names = dns.NewCache(dns.LookUpSystem)
	}
	if config.Budget == nil {
		config.Budget = NewBudget(defaultBudgetBytes)
	}
	config.Sources = slices.DeleteFunc(slices.Clone(config.Sources), netip.Addr.IsUnspecified)
	return &Dialer{
		loop: loop, config: config, policy: newPolicy(config, listLocalAddresses),
		connect: loop.DialTCP, listenUDP: config.Budget.listenUDP, maxDatagramDelay: maxDatagramDelay,
	}
}

// Dial opens user's connection to target. Call it on the loop. It calls done once, later,
// on the loop, with either a socket and wire.ReasonNone or the cause of the failure.
func (d *Dialer) Dial(user wire.UserID, target wire.Target, done func(now machine.Time, socket machine.Socket, reason wire.Reason)) {
	switch target.Network {
	case wire.NetworkTCP:
		d.startConnectRace(user, target, done)
	case wire.NetworkDNS:
		d.startQuery(user, target, done)
	case wire.NetworkUDP:
		d.loop.Post(func(now machine.Time) {
			socket, reason := d.openAssociation(user, target.Family)
			done(now, socket, reason)
		})
	default:
		d.loop.Post(func(now machine.Time) { done(now, nil, wire.ReasonProtocolViolation) })
	}
}
