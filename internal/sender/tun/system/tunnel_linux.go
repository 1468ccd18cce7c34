package system

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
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
	// earlierConnections are reset only by StartStack, so that they survive a start that fails.
	earlierConnections []rewrite.Endpoints

	device rewrite.Device
	logger *slog.Logger
	// wasBlocked means that a crashed sender's rules existed, which only an explicit stop may remove.
	wasBlocked  bool
	stopSignals chan os.Signal
	// repairError is the result of the last repair, or nil before the first.
	repairError atomic.Pointer[error]
	// stop ends the tasks.
	lifetime context.Context
	stop     context.CancelFunc
	tasks    sync.WaitGroup

	// mutex guards the fields below it.
	mutex    sync.Mutex
	firewall firewall
	// stack is nil until it has started.
	stack *tun.Stack
}

// hasCrashRemains also finds a running sender, for which createDevice then fails. A firewall's reload may have removed the table.
func hasCrashRemains() bool {
	_, err := net.InterfaceByName(deviceName)
	return err == nil || hasFirewall()
}

// OpenTunnel creates the device and blocks the traffic outside it, except that of
// protected sockets and local networks. The block outlives the process.
func OpenTunnel(logger *slog.Logger) (*Tunnel, error) {
	hasCrashed := hasCrashRemains()
	device, err := createDevice()
	if err != nil {
		return nil, err
	}
	t := &Tunnel{device: device, logger: logger, wasBlocked: hasFirewall(), stopSignals: make(chan os.Signal, 1)}
	t.lifetime, t.stop = context.WithCancel(context.Background())
	// A repeated signal must not end the process while it still blocks the traffic.
	signal.Notify(t.stopSignals, syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	if err := t.installRules(); err != nil {
		return nil, errors.Join(err, t.Close(false))
	}
	if hasCrashed {
		abortConnections(device)
	}
	t.earlierConnections = slices.DeleteFunc(listCarriedConnections(), hasDeviceSource)
	configureResolved(logger)
	t.tasks.Go(t.repairRules)
	return t, nil
}

// installRules adds what is missing from the device, the firewall and the routes.
func (t *Tunnel) installRules() (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	config := firewallConfig{localPrefixes: listLocalPrefixes(), bridgeNames: listBridgeNames(), hasStrictReversePathFilter: hasStrictReversePathFilter()}
	if config.boundServers = listBoundServers(); t.stack != nil && len(config.boundServers) > 0 {
		config.redirectPorts, err = t.stack.ListenForLinkLocalQueries()
	}
	return errors.Join(err, configureDevice(), t.firewall.installRules(config), installRoutes(config.localPrefixes))
}

func (t *Tunnel) repairRules() {
	for ticks := time.Tick(repairInterval); ; {
		select {
		case <-t.lifetime.Done():
			return
		case <-ticks:
		}
		err := t.installRules()
		if err == nil && !isRoutedToDevice(dummyAddress, false) {
			err = fmt.Errorf("a routing rule with a priority below %d takes the traffic past %s: see 'ip rule'", bypassPriority, deviceName)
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
	// A reverse path filter drops their inbound segments, so they would not draw a reset by themselves.
	if len(t.earlierConnections) > 0 {
		rewrite.ResetConnections(t.device, t.earlierConnections)
	}
	translator := newSupervisor(t.device, t.logger)
	stack, err := tun.StartStack(t.lifetime, tun.Config{
		Device: t.device, Translator: translator, Opener: opener, Server: server, IsSystemResolver: isSystemResolver, ClassifyUDPSources: classifyUDPSources,
	})
	if err != nil {
		return err
	}
	t.tasks.Go(func() { translator.run(t.lifetime, stack.HandlePacket) })
	t.mutex.Lock()
	t.stack = stack
	t.mutex.Unlock()
	_ = t.installRules() // repairRules reports an error that persists.
	return nil
}

// Close removes the device. Close the sender first, so that its resets reach the applications. Traffic stays
// blocked unless isRequested, which means that the user stopped the sender and no restart follows, or the first start has failed.
func (t *Tunnel) Close(isRequested bool) (err error) {
	defer signal.Stop(t.stopSignals)
	t.stop()
	t.tasks.Wait()
	// Without the routes, a pending connect would retransmit its SYN outside the tunnel.
	destroyDeviceSockets()
	t.firewall.guard.removeRules()
	if isRequested || t.stack == nil && !t.wasBlocked {
		err = errors.Join(removeRoutes(), removeFirewall())
		deleteTrackedQueries()
	} else {
		t.logger.Warn("traffic stays blocked until the sender runs again, or until 'lirra sender restore-network'")
	}
	setPersistence(t.device.File.Fd(), 0)
	err = errors.Join(err, t.device.File.Close())
	// A connect that has begun since then would keep repeating its SYN from the vanished address.
	destroyDeviceSockets()
	return err
}

// RestoreNetwork removes what a crashed sender has left. It fails while a sender has the device.
func RestoreNetwork() error {
	hasCrashed := hasCrashRemains()
	device, err := createDevice()
	if err != nil {
		return err
	}
	if hasCrashed && errors.Join(configureDevice(), installRoutes(listLocalPrefixes())) == nil {
		abortConnections(device)
	}
	return (&Tunnel{device: device, stop: func() {}}).Close(true)
}
