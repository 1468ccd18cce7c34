package contact

import (
	"context"
	"crypto/ed25519"
	"net"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// The next connected relay gets the request as well after minTurnDuration, or turnRoundTripCount on a slow link.
const minTurnDuration, turnRoundTripCount = 1500 * time.Millisecond, 6

// RelayDialer opens connections for discovery.SendRelayContact. *browsertls.Dialer implements it.
type RelayDialer interface {
	Dial(ctx context.Context, network, address string) (net.Conn, error)
	StartRelayContact(ctx context.Context, socket net.Conn, relay wire.PublicKey) (net.Conn, error)
}

// relayCarrier is a public relay. Most that a sender knows may have exited, so all are dialed. They then take turns, because each response has several kilobytes.
type relayCarrier struct {
	identity.ListedRelay
	directory ed25519.PublicKey
	turn      chan struct{}
}

// String implements fmt.Stringer.
func (*relayCarrier) String() string { return "entry relay" }

func (c *relayCarrier) exchangeMessages(ctx context.Context, client *Client, request []byte) ([]byte, error) {
	startTime := time.Now()
	socket, err := client.Relays.Dial(ctx, "tcp", c.Address.String())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	turnDuration := max(minTurnDuration, turnRoundTripCount*time.Since(startTime))
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-c.turn })
	time.AfterFunc(turnDuration, endTurn)
	var response []byte
	stream, err := client.Relays.StartRelayContact(ctx, socket, c.Key)
	if err == nil {
		response, err = discovery.SendRelayContact(stream, c.directory, request)
	}
	if err != nil {
		endTurn()
	}
	return response, err
}
