// Package lirra dials TCP connections through a Lirra network from inside a Go
// program, without a separate proxy process.
//
// A connection delivers its bytes in order and exactly once, or reports a
// [*FlowError]. It returns io.EOF only after the origin's last byte.
package lirra

import (
	"context"
	"log/slog"
	"net"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
)

// Config holds the parameters of a Dialer.
type Config struct {
	// Invitation is the secret string that the network's operator issued to the user.
	Invitation string
	// StateDirectory, unless empty, stores the network's manifest between runs.
	StateDirectory string
	// Routes is optional.
	Routes []Route
	// Logger may be nil. No record names an origin.
	Logger *slog.Logger
}

// Route sends the connections to Domain and its subdomains through the gateways of Region.
type Route = sender.Route

// Conn is the type of the connections that a Dialer returns. Besides net.Conn it has these methods:
//
//	CloseWrite() error                         // sends EOF after the written bytes
//	Abort()                                    // resets the connection
//	GetDeliveredOffset() int64                 // counts the bytes that the origin's TCP acknowledged
//	WaitForDelivery(ctx context.Context) error // waits until that covers all written bytes
//	WaitForEnd(ctx context.Context) error      // waits until both directions have ended
type Conn = client.Conn

// Dialer is one user's sender. It is safe for concurrent use. Its connections
// share one session and relay window per gateway, so a program needs only one.
type Dialer struct {
	client *client.Client
}

// NewDialer starts a sender. Without a stored manifest it first downloads one,
// which ctx limits. ctx has no effect after NewDialer returns.
func NewDialer(ctx context.Context, config Config) (*Dialer, error) {
	started, err := client.Start(ctx, client.Config{
		Invitation: config.Invitation, StateDirectory: config.StateDirectory, Routes: config.Routes, Logger: config.Logger,
	})
	if err != nil {
		return nil, err
	}
	return &Dialer{started}, nil
}

// DialContext connects to address, "host:port", and returns a [*Conn] once the origin
// has accepted. network must be "tcp". The gateway resolves the host. A refusal is a [*FlowError].
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d.client.DialContext(ctx, network, address)
}

// Dial is DialContext without a context.
func (d *Dialer) Dial(network, address string) (net.Conn, error) {
	return d.DialContext(context.Background(), network, address)
}

// Close resets every connection that has not ended, and stops the sender. Call
// WaitForDelivery first on a connection whose last bytes matter.
func (d *Dialer) Close() error { return d.client.Close() }
