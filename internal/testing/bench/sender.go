//go:build linux

package bench

import (
	"cmp"
	"context"
	"errors"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/localnet"
)

// replaceSender stops the cluster's sender and starts one that binds udpAddress.
func (c *cluster) replaceSender(ctx context.Context, udpAddress netip.AddrPort) (*process, error) {
	invitation, err := os.ReadFile(filepath.Join(c.directory, localnet.InvitationFileName))
	if err := cmp.Or(err, signalNodes(syscall.SIGTERM, c.sender)); err != nil {
		return nil, err
	}
	stateDirectory, address := filepath.Join(c.directory, "sender-1"), loopbackAddress.String()
	command := exec.Command(c.executable, "sender", "--state-dir", stateDirectory, "--listen", address, "--udp-listen", udpAddress.String(), "--admin", address)
	command.Env = []string{config.GetVariableName("invitation") + "=" + strings.TrimSpace(string(invitation))}
	started, err := startProcess(command, stateDirectory+".log")
	if err != nil {
		return nil, err
	}
	err = started.waitUntilReady(ctx, func() error {
		info, err := daemon.ReadProcessInfo(stateDirectory)
		if err != nil {
			return err
		}
		c.sender = node{localnet.NodeDescription{Name: filepath.Base(stateDirectory), Admin: info.AdminAddress}, command.Process}
		status, err := daemon.FetchStatus(ctx, info.AdminAddress)
		if !status.Ready {
			return cmp.Or(err, errors.New(status.NotReadyReason))
		}
		c.proxyAddress, err = netip.ParseAddrPort(status.ListenAddress)
		return err
	})
	if err != nil {
		started.stopAndWait()
	}
	return started, err
}

// measureTCPFallback binds the sender's UDP socket to ::1, from which no datagram reaches the IPv4 relays.
func measureTCPFallback(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		startTime := time.Now()
		sender, err := c.replaceSender(ctx, netip.AddrPortFrom(netip.IPv6Loopback(), 0))
		if err != nil {
			return err
		}
		defer sender.stopAndWait()
		c.recordValue("process start to connected", time.Since(startTime).Seconds(), "s", Target{})
		return measureGoodput(d)(ctx, c)
	}
}
