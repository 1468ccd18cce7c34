package contact

import (
	"context"
	"crypto/ed25519"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

// relayTurnDuration is the time after which the next connected relay gets the request as well.
const relayTurnDuration = 1500 * time.Millisecond

// relayCarrier is a public relay. Most that a sender knows may have exited, so all are dialed. They then take turns, because each response has several kilobytes.
type relayCarrier struct {
	identity.ListedRelay
	directory ed25519.PublicKey
	turn      chan struct{}
}

// String omits the volunteer's address, because errors are logged.
func (*relayCarrier) String() string { return "entry relay" }

func (c *relayCarrier) exchangeMessages(ctx context.Context, client *Client, request []byte) ([]byte, error) {
	stream, err := client.DialRelay(ctx, c.ListedRelay)
	if err != nil {
		return nil, err
	}
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	endTurn := sync.OnceFunc(func() { <-c.turn })
	time.AfterFunc(relayTurnDuration, endTurn)
	response, err := discovery.SendRelayContact(stream, c.directory, request)
	if err != nil {
		endTurn()
	}
	return response, err
}
