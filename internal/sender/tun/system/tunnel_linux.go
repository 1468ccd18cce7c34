package system

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun"
	"lirra.example/lirra/internal/sender/tun/rewrite"
)

// repairInterval is the period in which a tunnel follows address changes, and restores the rules that a network manager has removed.
const repairInterval = 2 * time.Second

// Tunnel is the TUN device of this machine, with its routes and rules.
type Tunnel struct {
	device rewrite.Device
	logger *slog.Logger
	// wasBlocked means that a crashed sender's rules existed, which only an explicit stop may remove.
	wasBlocked, isStarted bool
	// repairError is the result of the last repair, or nil before the first.
	repairError atomic.Pointer[error]
	// stop ends the tasks.
	lifetime context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup
}

// OpenTunnel creates the device and blocks the traffic outside it, except that of
// protected sockets and local networks. The block outlives the process.
func OpenTunnel(logger *slog.Logger) (*Tunnel, error) {
	device, err := createDevice()
	if err != nil {
		return nil, err
	}
	t := &Tunnel{device: device, logger: logger, wasBlocked: hasFirewall()}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	local := listLocalPrefixes()
	if err = configureDevice(); err == nil {
		err = errors.Join(installFirewall(local), installRoutes(local))
	}
	if err != nil {
		return nil, errors.Join(err, t.Close(false))
	}
	abortConnections()
	configureResolved(logger)
	t.tasks.Go(func() { t.repairRules(local) })
	return t, nil
}

func (t *Tunnel) repairRules(installed []netip.Prefix) {
	for ticks := time.Tick(repairInterval); ; {
		select {
		case <-t.lifetime.Done():
			return
		case <-ticks:
		}
		local := listLocalPrefixes()
		err := errors.Join(configureDevice(), installRoutes(local))
		if !slices.Equal(local, installed) || !hasFirewall() {
			installed, err = local, errors.Join(err, installFirewall(local))
		}
		if err != nil && t.GetError() == nil {
			t.logger.Warn("cannot update the tunnel's rules", "error", err)
		}
		t.repairError.Store(&err)
	}
}

// GetError returns the reason for which the device, routes or rules are not in effect, or nil.
func (t *Tunnel) GetError() error { return *cmp.Or(t.repairError.Load(), new(error)) }

// StartStack carries the device's traffic through opener until Close.
func (t *Tunnel) StartStack(opener *client.Opener, server *proxy.Server) error {
	translator := newSupervisor(t.device, t.logger)
	stack, err := tun.StartStack(t.lifetime, tun.Config{Device: t.device, Translator: translator, Opener: opener, Server: server, IsSystemResolver: isSystemResolver})
	if t.isStarted = err == nil; t.isStarted {
		t.tasks.Go(func() { translator.run(t.lifetime, stack.HandlePacket) })
	}
	return err
}

// Close removes the device. Close the sender first, so that its resets reach the applications. Traffic stays
// blocked unless isRequested, which means that the user stopped the sender, or the first start has failed.
func (t *Tunnel) Close(isRequested bool) (err error) {
	t.stop()
	t.tasks.Wait()
	abortConnections()
	if isRequested || !t.isStarted && !t.wasBlocked {
		err = errors.Join(removeRoutes(), removeFirewall())
	} else {
		t.logger.Warn("traffic stays blocked until the sender runs again, or until 'lirra sender restore-network'")
	}
	return errors.Join(err, t.device.File.Close())
}

// RestoreNetwork removes what a crashed sender has left. It fails while a sender has the device.
func RestoreNetwork() error {
	device, err := createDevice()
	if err != nil {
		return err
	}
	return (&Tunnel{device: device, stop: func() {}}).Close(true)
}
