package discovery

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"time"
)

// addressAttemptDelay is the Connection Attempt Delay of RFC 8305.
const addressAttemptDelay = 250 * time.Millisecond

// DialFunc opens a TCP connection to a directory, as net.Dialer.DialContext does.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// DialAttempt is one way to open a connection.
type DialAttempt func(ctx context.Context) (net.Conn, error)

// dialAddresses returns the first connection to one of addresses.
func dialAddresses(ctx context.Context, dial DialFunc, addresses []netip.AddrPort) (net.Conn, error) {
	var attempts []DialAttempt
	for _, address := range addresses {
		attempts = append(attempts, func(ctx context.Context) (net.Conn, error) { return dial(ctx, "tcp", address.String()) })
	}
	return RaceDials(ctx, attempts)
}

// RaceDials returns the first connection. It starts the next attempt after a failure or after addressAttemptDelay, and keeps the earlier ones.
func RaceDials(ctx context.Context, attempts []DialAttempt) (net.Conn, error) {
	type dialResult struct {
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results, last := make(chan dialResult), dialResult{err: errors.New("directory has no address")}
	for pendingCount := 0; last.err != nil && len(attempts)+pendingCount > 0; {
		var nextAttempt <-chan time.Time
		if len(attempts) > 0 {
			go func(dial DialAttempt) {
				connection, err := dial(ctx)
				select {
				case results <- dialResult{connection, err}:
				case <-ctx.Done():
					if err == nil {
						_ = connection.Close() // It has carried no data.
					}
				}
			}(attempts[0])
			attempts, pendingCount, nextAttempt = attempts[1:], pendingCount+1, time.After(addressAttemptDelay)
		}
		select {
		case last = <-results:
			pendingCount--
		case <-nextAttempt:
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
	return last.connection, last.err
}
