package discovery

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"lirra.example/lirra/internal/wire"
)

const (
	// StallTimeout is the time without progress after which either end closes a directory connection.
	// At a round trip of 3 s, TCP's first retransmission timeout is 9 s, so one lost segment costs 12 s.
	// Failover does not wait for it: see hedgeRequest.
	StallTimeout = 20 * time.Second
	// minTransferRate is a quarter of the slowest supported link, which other traffic shares.
	minTransferRate = 16 * wire.Kbit
)

var errStalled = fmt.Errorf("no answer on its TCP port for %v: %w", StallTimeout, os.ErrDeadlineExceeded)

// GetWriteTimeout returns the time that a message of size bytes may take to reach the peer.
// A writer cannot observe progress, because the socket buffer accepts the message at once.
func GetWriteTimeout(size int) time.Duration {
	return StallTimeout + time.Duration(size)*time.Second/time.Duration(minTransferRate)
}

// ProgressReader calls OnProgress after each read that returns data.
type ProgressReader struct {
	io.Reader
	OnProgress func()
}

func (r ProgressReader) Read(buffer []byte) (int, error) {
	count, err := r.Reader.Read(buffer)
	if count > 0 {
		r.OnProgress()
	}
	return count, err
}

// repeatedCall is a request that a gateway repeats on a persistent connection.
type repeatedCall struct {
	replica *Replica
	// holdDuration is how long the directory may wait before it answers.
	holdDuration time.Duration
	// lastDuration is that of the last call, or zero if it failed.
	lastDuration time.Duration
}

// send abandons a call that takes far longer than the last one, because TCP's backoff outlasts a partition.
// The next call has no such limit, so a link that has become slow still works.
func (c *repeatedCall) send(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	if c.lastDuration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, c.holdDuration+redialDelay+4*max(c.lastDuration-c.holdDuration, 0))
		defer cancel()
	}
	startTime := time.Now()
	content, err := hedgeRequest(ctx, []int{0}, func(ctx context.Context, _ int) ([]byte, error) {
		return c.replica.Call(ctx, method, path, body)
	}, func(error) bool { return true })
	if c.lastDuration = 0; err == nil {
		c.lastDuration = time.Since(startTime)
	}
	return content, err
}
