//go:build linux

package bench

import (
	"context"
	"fmt"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/localnet"
)

const (
	bulkSize        = 16 * megabyte
	bulkFaultOffset = 4 * megabyte
	requestSize     = 50 * kilobyte
)

func measureGoodput(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		result, err := c.transferOnNewFlow(ctx, transfer{direction: d, size: bulkSize})
		if err == nil {
			c.recordValue("goodput", computeMegabitRate(bulkSize, result.openDuration+result.duration), "Mbit/s", requireAtLeast(12))
			c.recordValue("longest gap", result.maxGap.Seconds(), "s", Target{})
		}
		return err
	}
}

// relayFault is a signal to the relayCount busiest relays during a transfer.
type relayFault struct {
	signal     syscall.Signal
	relayCount int
	gapTarget  Target
}

func (f relayFault) measureGap(d direction) experiment {
	// The fault is late, because a window that still grows replaces its relays without detecting their failure.
	const faultOffset, size = 24 * megabyte, 32 * megabyte
	return func(ctx context.Context, c *cluster) error {
		result, err := c.transferOnNewFlow(ctx, transfer{
			direction: d, size: size, faultOffset: faultOffset,
			injectFault: func() error { return c.signalBusiestRelays(ctx, f.signal, f.relayCount) },
		})
		if err == nil {
			c.recordValue("longest gap", result.maxGap.Seconds(), "s", f.gapTarget)
		}
		return err
	}
}

func measureIdlePush(ctx context.Context, c *cluster) error {
	const idleDuration = 5 * time.Second
	idleFlow, err := c.openFlow(ctx)
	if err != nil {
		return err
	}
	if err := waitForDuration(ctx, idleDuration); err != nil {
		return err
	}
	if err := c.signalBusiestRelays(ctx, syscall.SIGKILL, allRelays); err != nil {
		return err
	}
	result, err := idleFlow.runTransfer(transfer{direction: download, size: requestSize})
	if err == nil {
		c.recordValue("time to the last byte", result.duration.Seconds(), "s", requireAtMost(10))
	}
	return err
}

func measureDirectoryLoss(ctx context.Context, c *cluster) error {
	const killedRelayCount = 4
	result, err := c.transferOnNewFlow(ctx, transfer{direction: download, size: bulkSize, faultOffset: bulkFaultOffset, injectFault: func() error {
		if err := signalNodes(syscall.SIGKILL, c.getNode(localnet.RoleDirectory)); err != nil {
			return err
		}
		return c.signalBusiestRelays(ctx, syscall.SIGKILL, killedRelayCount)
	}})
	if err != nil {
		return fmt.Errorf("open flow: %w", err)
	}
	c.recordValue("longest gap of the open flow", result.maxGap.Seconds(), "s", requireAtMost(10))
	duration, err := c.runBurst(ctx)
	if err != nil {
		return fmt.Errorf("new flow: %w", err)
	}
	c.recordValue("burst of new flows", duration.Seconds(), "s", requireAtMost(10))
	return nil
}
