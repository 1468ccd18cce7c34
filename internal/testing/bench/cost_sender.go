//go:build linux

package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/testing/payload"
)

const (
	flowRelayCount  = 8
	senderFlowCount = 1000
	// parallelFlowCount is the number of the sender's flows that download at one time.
	parallelFlowCount = 32
)

// transferPattern sends size bytes from writer to reader, or as many as arrive
// within duration, and returns the count that it has verified.
func transferPattern(writer, reader net.Conn, size uint64, duration time.Duration) (int64, error) {
	go func() {
		for unsent := (payload.Stream{Size: size}); unsent.Size > 0; {
			count, err := writer.Write(unsent.GetNextChunk())
			if unsent.SkipBytes(count); err != nil {
				return
			}
		}
	}()
	expected, endTime := payload.Stream{Size: size}, time.Now().Add(duration)
	_ = reader.SetReadDeadline(endTime.Add(ioTimeout))
	for buffer := make([]byte, min(size, payload.MaxChunkSize)); expected.Size > 0 && time.Now().Before(endTime); {
		count, err := reader.Read(buffer)
		if err := errors.Join(err, expected.VerifyBytes(buffer[:count])); err != nil {
			return 0, err
		}
	}
	return int64(expected.Offset), nil
}

// measureSingleFlows measures one flow per front end and direction, from its start. A new
// session first probes the rate of its link. The warm flows reuse the session of the first two.
func measureSingleFlows(ctx context.Context, trial *trial) error {
	return trial.runCluster(ctx, clusterSize{relayCount: flowRelayCount}, func(ctx context.Context, c *cluster) error {
		dialer, err := lirra.NewDialer(ctx, lirra.Config{Invitation: c.Invitation})
		if err != nil {
			return err
		}
		defer dialer.Close()
		for _, frontEnd := range []struct {
			name string
			dial dialFunc
		}{{"SOCKS5", c.dialSOCKS}, {"HTTP CONNECT, warm,", c.dialHTTP}, {"SOCKS5, warm,", c.dialSOCKS}, {"Go dialer", dialer.Dial}} {
			for _, d := range []direction{download, upload} {
				name := fmt.Sprint(frontEnd.name, " ", d)
				rate, err := measureFlowRate(ctx, frontEnd.dial, d, c.Duration)
				if err != nil {
					return fmt.Errorf("%s: %w", name, err)
				}
				c.recordValue(name, rate, "Gbit/s", requireAtLeast(2))
			}
		}
		return nil
	})
}

func measureFlowRate(ctx context.Context, dial dialFunc, d direction, duration time.Duration) (gigabitRate float64, err error) {
	opened, err := dialFlow(ctx, dial)
	if err != nil {
		return 0, err
	}
	writer, reader := opened.getEnds(d)
	startTime := time.Now()
	byteCount, err := transferPattern(writer, reader, math.MaxInt64, duration)
	defer writer.Close() // It may report the reset that closing the reader causes.
	return convertToGigabits(byteCount) / time.Since(startTime).Seconds(), errors.Join(err, reader.Close())
}

// measureSenderMemory keeps 1,000 SOCKS5 flows open, each after one response.
func measureSenderMemory(ctx context.Context, trial *trial) error {
	return trial.runCluster(ctx, clusterSize{relayCount: flowRelayCount}, func(ctx context.Context, c *cluster) error {
		flows, untilFailure := errgroup.WithContext(ctx)
		flows.SetLimit(parallelFlowCount)
		for index := 0; index < senderFlowCount && untilFailure.Err() == nil; index++ {
			flows.Go(func() error {
				opened, err := c.openFlow(ctx)
				if err == nil {
					_, err = transferPattern(opened.origin, opened.application, responseSize, ioTimeout)
				}
				return err
			})
		}
		if err := errors.Join(flows.Wait(), ctx.Err()); err != nil {
			return err
		}
		rssBytes, err := readRSSBytes(c.sender)
		if err == nil {
			c.recordValue("RSS with 1,000 open flows", rssBytes/mebibyte, "MiB", requireAtMost(40))
		}
		return err
	})
}
