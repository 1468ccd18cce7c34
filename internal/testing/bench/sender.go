//go:build linux

package bench

import (
	"context"
	"errors"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
)

// replaceSender stops the cluster's sender and starts one that binds udpAddress.
func (c *cluster) replaceSender(ctx context.Context, udpAddress netip.AddrPort) error {
	c.sender.Stop(processStopTimeout)
	successor, err := c.Network.NewNode(localnet.RoleSender, 1, "--udp-listen", udpAddress.String())
	if err != nil {
		return err
	}
	successor.Environment, c.sender, c.Nodes = c.sender.Environment, successor, append(c.Nodes, successor)
	if err := successor.Start(ctx); err != nil {
		return err
	}
	return successor.WaitForStatus(ctx, func(status daemon.Status) (err error) {
		if c.ProxyAddress, err = netip.ParseAddrPort(status.ListenAddress); !status.Ready {
			return errors.New(status.NotReadyReason)
		}
		return err
	})
}

// measureTCPFallback binds the sender's UDP socket to ::1, from which no datagram reaches the IPv4 relays.
func measureTCPFallback(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		startTime := time.Now()
		if err := c.replaceSender(ctx, netip.AddrPortFrom(netip.IPv6Loopback(), 0)); err != nil {
			return err
		}
		c.recordValue("process start to connected", time.Since(startTime).Seconds(), "s", Target{})
		return measureGoodput(d)(ctx, c)
	}
}
