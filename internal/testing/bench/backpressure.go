//go:build linux

package bench

import (
	"context"
	"fmt"
	"time"
)

// measureBlockedReader blocks the reader of one flow, runs another flow in the
// same direction once the first has filled its buffers, and then finishes the first.
func measureBlockedReader(d direction) experiment {
	const (
		blockDuration = 20 * time.Second
		fillDuration  = 10 * time.Second
		// blockedSize exceeds the kernel's and the transport's buffers together.
		blockedSize = 2 * bulkSize
	)
	return func(ctx context.Context, c *cluster) error {
		_, err := c.transferOnNewFlow(ctx, transfer{direction: d, size: blockedSize, faultOffset: megabyte, injectFault: func() error {
			resumeTime := time.Now().Add(blockDuration)
			if err := waitForDuration(ctx, fillDuration); err != nil {
				return err
			}
			if err := measureGoodput(d)(ctx, c); err != nil {
				return fmt.Errorf("flow beside the blocked one: %w", err)
			}
			return waitForDuration(ctx, time.Until(resumeTime))
		}})
		return err
	}
}
