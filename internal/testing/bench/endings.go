//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/localnet"
)

const (
	resetFaultOffset = megabyte
	// resetTimeout exceeds the session timeout, after which a gateway resets the flows of a dead sender.
	resetTimeout = 90 * time.Second
)

// checkReset returns nil only if err reports a TCP reset.
func checkReset(endName string, err error) error {
	switch {
	case errors.Is(err, syscall.ECONNRESET):
		return nil
	case err == nil:
		return fmt.Errorf("%s: expected a connection reset, got no error", endName)
	default:
		return fmt.Errorf("%s: expected a connection reset, got: %w", endName, err)
	}
}

// resetObserver checks that sockets end with a reset. Each socket has one caller,
// because Linux reports a reset to only one call.
type resetObserver struct {
	running sync.WaitGroup
	ends    []*observedEnd
}

type observedEnd struct {
	name    string
	target  Target
	err     error
	endTime time.Time
}

func (o *resetObserver) observeEnd(name string, target Target, useSocket func() error) {
	end := &observedEnd{name: name, target: target}
	o.ends = append(o.ends, end)
	o.running.Go(func() {
		end.err = checkReset(name, useSocket())
		end.endTime = time.Now()
	})
}

func (o *resetObserver) observeIdleEnd(name string, target Target, conn net.Conn) {
	o.observeEnd(name, target, func() error {
		_ = conn.SetReadDeadline(time.Now().Add(resetTimeout)) // Read reports a closed connection.
		_, err := conn.Read(make([]byte, 1))
		return err
	})
}

// observeReader verifies an endless stream, calls injectFault at resetFaultOffset,
// waits for all observed ends, and records the delay of each reset.
func (o *resetObserver) observeReader(trial *trial, name string, reader net.Conn, seed [32]byte, injectFault func() error) (err error) {
	var faultTime time.Time
	o.observeEnd(name, requireAtMost(10), func() error {
		_, err := transfer{direction: "stream", size: math.MaxInt64, faultOffset: resetFaultOffset, injectFault: func() error {
			faultTime = time.Now()
			return injectFault()
		}}.verifyStream(reader, seed)
		return err
	})
	o.running.Wait()
	for _, end := range o.ends {
		if end.err == nil && (faultTime.IsZero() || end.endTime.Before(faultTime)) {
			end.err = fmt.Errorf("%s: connection reset before the fault", end.name)
		}
		if err = errors.Join(err, end.err); end.err == nil {
			trial.recordValue("reset of the "+end.name, end.endTime.Sub(faultTime).Seconds(), "s", end.target)
		}
	}
	return err
}

// writeUntilError writes seed's ChaCha8 stream for at most resetTimeout.
func writeUntilError(writer net.Conn, seed [32]byte) error {
	_ = writer.SetWriteDeadline(time.Now().Add(resetTimeout)) // Write reports a closed connection.
	_, err := io.Copy(writer, rand.NewChaCha8(seed))
	return err
}

// measureKillReset kills a node under a download and an idle flow.
func measureKillReset(role localnet.Role) experiment {
	return func(ctx context.Context, c *cluster) error {
		idleFlow, err := c.openFlow(ctx)
		if err != nil {
			return err
		}
		activeFlow, err := c.openFlow(ctx)
		if err != nil {
			return err
		}
		var observer resetObserver
		seed := generateSeed()
		observer.observeIdleEnd("idle application", requireAtMost(10), idleFlow.application)
		// An idle flow survives its user's absence until the session timeout, so this end has no target.
		observer.observeIdleEnd("idle origin", Target{}, idleFlow.origin)
		observer.observeEnd("writing origin", requireAtMost(10), func() error { return writeUntilError(activeFlow.origin, seed) })
		return observer.observeReader(c.trial, "reading application", activeFlow.application, seed, func() error {
			return signalNodes(syscall.SIGKILL, c.getNode(role))
		})
	}
}

func measurePeerReset(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		opened, err := c.openFlow(ctx)
		if err != nil {
			return err
		}
		writer, reader := opened.getEnds(d)
		seed := generateSeed()
		go func() { _ = writeUntilError(writer, seed) }() // The fault closes writer.
		return new(resetObserver).observeReader(c.trial, "reader", reader, seed, func() error {
			return errors.Join(writer.(*net.TCPConn).SetLinger(0), writer.Close())
		})
	}
}

func measureHalfClose(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		opened, err := c.openFlow(ctx)
		if err != nil {
			return err
		}
		if _, err := opened.runTransfer(transfer{direction: d.getOpposite(), size: requestSize}); err != nil {
			return err
		}
		if err := waitForDuration(ctx, time.Second); err != nil {
			return err
		}
		result, err := opened.runTransfer(transfer{direction: d, size: 2 * megabyte})
		if err == nil {
			c.recordValue("longest gap after the half-close", result.maxGap.Seconds(), "s", requireAtMost(10))
		}
		return err
	}
}
