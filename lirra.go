// Package lirra dials TCP and UDP connections through a Lirra network from inside a Go
// program, without a separate proxy process.
//
// A connection delivers its bytes in order and exactly once, or reports a
// [*FlowError]. It returns io.EOF only after the origin's last byte.
package lirra

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"strings"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const closeTimeout = 3 * time.Second

// Config holds the parameters of a Dialer.
type Config struct {
	// Invitation is the secret string that the network's operator issued to the user.
	Invitation string
	// StateDirectory, unless empty, stores the network's manifest between runs.
	StateDirectory string
	// Routes is optional.
	Routes []Route
	// Region, unless empty, carries the flows that match no route. The default is the nearest region.
	Region string
	// FastOpen makes DialContext return before the origin has accepted, which saves a round trip. It is off because a
	// refusal then arrives as the error of a Read or Write. Turn it on where latency matters more: journal/early-replies.md.
	FastOpen bool
	// Logger may be nil. No record names an origin.
	Logger *slog.Logger
}

// Route sends the connections to Domain and its subdomains through the gateways of Region. Domain may also be an address or a range.
type Route = sender.Route

// DirectRegion is the Route.Region of connections that leave from this machine's own address.
const DirectRegion = sender.DirectRegion

// Dialer is one user's sender. It is safe for concurrent use. Its connections
// share one session and relay window per gateway, so a program needs only one.
type Dialer struct {
	client *client.Client
}

// NewDialer starts a sender. Without a stored manifest it first downloads one,
// which ctx limits. ctx has no effect after NewDialer returns.
func NewDialer(ctx context.Context, config Config) (*Dialer, error) {
	started, err := client.Start(ctx, client.Config{
		Invitation: config.Invitation, StateDirectory: config.StateDirectory, Routes: config.Routes, Region: config.Region, FastOpen: sender.SelectFastOpen(config.FastOpen), Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	return &Dialer{started}, nil
}

var networkFamilies = map[string]wire.Family{
	"tcp": wire.FamilyAny, "tcp4": wire.FamilyIPv4, "tcp6": wire.FamilyIPv6,
	"udp": wire.FamilyAny, "udp4": wire.FamilyIPv4, "udp6": wire.FamilyIPv6,
}

// parseTarget accepts the networks and the service names that net.Dial does.
func parseTarget(network, address string) (wire.Target, error) {
	family, isKnown := networkFamilies[network]
	if !isKnown {
		return wire.Target{}, net.UnknownNetworkError(network)
	}
	if host, service, err := net.SplitHostPort(address); err == nil {
		if port, err := net.LookupPort(network, service); err == nil {
			address = net.JoinHostPort(host, strconv.Itoa(port))
		}
	}
	target, err := wire.ParseTarget(address)
	target.Family = family
	return target, err
}

// DialContext connects to address, "host:port". The gateway resolves the host. For the networks "tcp", "tcp4"
// and "tcp6" it returns a [*Conn] once the origin has accepted. For "udp", "udp4" and "udp6" it returns
// a connection that is also a net.PacketConn. A refusal is a [*FlowError].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	target, err := parseTarget(network, address)
	if err != nil {
		return nil, exportNetError("dial", network, err)
	}
	if strings.HasPrefix(network, "udp") {
		conn, err := d.client.DialUDP(ctx, target)
		if err != nil {
			return nil, exportNetError("dial", network, err)
		}
		return udpConn{conn}, nil
	}
	conn, err := d.client.Dial(ctx, target)
	if err != nil {
		return nil, exportNetError("dial", network, err)
	}
	return &Conn{conn}, nil
}

// DialEarly is DialContext for TCP without the wait for the origin, so the first bytes written travel with
// the open and save a round trip. Read, Write and [Conn.WaitUntilOpen] report a refusal. If the gateway
// fails before it answers, the connection breaks, whereas DialContext would try another gateway.
func (d *Dialer) DialEarly(ctx context.Context, network, address string) (net.Conn, error) {
	if !strings.HasPrefix(network, "tcp") {
		return nil, net.UnknownNetworkError(network)
	}
	target, err := parseTarget(network, address)
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, exportNetError("dial", network, err)
	}
	return &Conn{d.client.StartConn(target, nil)}, nil
}

// Dial is DialContext without a context.
func (d *Dialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

// ListWarnings returns what the user must be told: that the network keeps a flow log, that
// the invitation expires soon, that a newer version exists, or that the disk has failed.
func (d *Dialer) ListWarnings() []string { return d.client.ListWarnings(identity.GetModuleVersion()) }

// Shutdown refuses new connections, and waits until the origins have every written byte, and the EOF of
// every closed connection, or until ctx ends. It then resets the connections that are still open and
// stops the sender. It returns nil only if all of those bytes were delivered, including those of
// connections that were closed or broke earlier. Otherwise its error wraps the first [*FlowError], and ctx's error.
func (d *Dialer) Shutdown(ctx context.Context) error {
	if err := d.client.Shutdown(ctx); err != nil {
		return errors.Join(exportError(err), ctx.Err())
	}
	return nil
}

// Close is Shutdown with a timeout of 3 s.
func (d *Dialer) Close() error {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return d.Shutdown(ctx)
}
