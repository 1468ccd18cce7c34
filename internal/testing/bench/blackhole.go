//go:build linux

package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/testing/hostile"
)

const (
	// wrappedRelayCount relays run in the benchmark's process, so that the sender's window almost surely contains one.
	wrappedRelayCount = 20
	// evictionTimeout is the promised limit for the eviction of a blackhole.
	evictionTimeout = 15 * time.Second
)

// wrappedRelay controls a production relay that, once isDropping is set, still
// sends receipts and heartbeats but forwards nothing.
type wrappedRelay struct {
	isDropping                 atomic.Bool
	lastDropTime, droppedBytes atomic.Int64
}

// addWrappedRelays adds wrappedRelayCount relays to loop, which must not run yet, and returns them by ID.
func (c *cluster) addWrappedRelays(loop *netio.Loop) (map[string]*wrappedRelay, error) {
	relays := map[string]*wrappedRelay{}
	for range wrappedRelayCount {
		key, err := identity.GenerateKeyPair(rand.Reader)
		if err != nil {
			return nil, err
		}
		endpoint, err := loop.ListenUDP(loopbackAddress, netio.ListenConfig{})
		if err != nil {
			return nil, err
		}
		control, masks := &wrappedRelay{}, relay.NewMaskLayer(endpoint, generateSeed())
		wrapper, err := hostile.NewWrapper(masks, hostile.Config{
			Behavior: "drop", AffectedFraction: 1,
			IsActive: func(machine.Time) bool { return control.isDropping.Load() },
			OnDrop: func(now machine.Time, drop hostile.Drop) {
				control.lastDropTime.Store(int64(now))
				control.droppedBytes.Add(int64(drop.GetWireSize()))
			},
		})
		if err != nil {
			return nil, err
		}
		core := relay.New(wrapper, relay.Config{Key: key, Manifest: c.Network.Manifest, Rate: standardSize.relayRate, Seed: generateSeed()})
		wrapper.SetRelay(core)
		masks.SetMachine(wrapper, core)
		endpoint.Start(masks)
		relays[core.GetStatus(netio.Now()).ID.String()] = control
	}
	return relays, nil
}

// waitForRelayCount returns once the directory offers expectedCount classified relays.
func waitForRelayCount(ctx context.Context, expectedCount int, fetchStatus func() (daemon.Status, error)) error {
	ctx, cancel := context.WithTimeout(ctx, ioTimeout)
	defer cancel()
	err := waitUntil(ctx, func() error {
		status, err := fetchStatus()
		if err == nil && status.Directory.Total.RelayCount < expectedCount {
			return fmt.Errorf("the directory lists %d of %d relays", status.Directory.Total.RelayCount, expectedCount)
		}
		return err
	})
	// A relay's reachability arrives with a later table than its registration.
	return cmp.Or(err, waitForDuration(ctx, 2*discovery.PushInterval))
}

func measureBlackhole(d direction) experiment {
	return func(ctx context.Context, c *cluster) error {
		loop, err := netio.NewLoop(netio.LoopConfig{})
		if err != nil {
			return err
		}
		relays, err := c.addWrappedRelays(loop)
		if err != nil {
			loop.Close()
			return err
		}
		ctx, stopLoop := context.WithCancel(ctx)
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return loop.Run(ctx) })
		err = c.transferThroughBlackhole(ctx, d, relays)
		stopLoop()
		return errors.Join(err, group.Wait())
	}
}

func (c *cluster) transferThroughBlackhole(ctx context.Context, d direction, relays map[string]*wrappedRelay) error {
	if err := c.waitForRelays(ctx, len(c.relaysByID)+len(relays)); err != nil {
		return err
	}
	// The first sender has cached its candidates.
	if err := c.replaceSender(ctx, loopbackAddress); err != nil {
		return err
	}
	var (
		blackholeID string
		faultTime   machine.Time
	)
	// The transfer continues long after the target, so that the end of the data does not hide a late eviction.
	result, err := c.transferOnNewFlow(ctx, transfer{direction: d, size: 2 * bulkSize, faultOffset: bulkFaultOffset, injectFault: func() error {
		members, _, err := c.fetchWindow(ctx)
		index := slices.IndexFunc(members, func(member window.RelayStatus) bool { return relays[member.Relay] != nil })
		if index < 0 {
			return cmp.Or(err, errors.New("the sender's window contains no wrapped relay"))
		}
		blackholeID, faultTime = members[index].Relay, netio.Now()
		relays[blackholeID].isDropping.Store(true)
		return nil
	}})
	if err != nil {
		return err
	}
	eviction, err := c.waitForEviction(ctx, blackholeID)
	if err != nil {
		return err
	}
	blackhole := relays[blackholeID]
	if blackhole.droppedBytes.Load() == 0 {
		return fmt.Errorf("relay %s received no datagram after the fault", blackholeID)
	}
	// Encryption hides which datagrams are probes, so the last datagram is an upper bound for the last data.
	c.recordValue("last datagram, probes included", machine.Time(blackhole.lastDropTime.Load()).Sub(faultTime).Seconds(), "s", requireAtMost(3))
	c.recordValue("eviction", eviction.Time.Sub(faultTime).Seconds(), "s", requireAtMost(evictionTimeout.Seconds()))
	c.recordValue("dropped traffic", float64(blackhole.droppedBytes.Load())/kilobyte, "KB", Target{})
	c.recordValue("longest gap", result.maxGap.Seconds(), "s", Target{})
	if eviction.Verdict != "blackhole" {
		return fmt.Errorf("relay %s was evicted with verdict %q, expected \"blackhole\"", blackholeID, eviction.Verdict)
	}
	return nil
}

func (c *cluster) waitForEviction(ctx context.Context, relayID string) (eviction window.Eviction, err error) {
	pollContext, cancel := context.WithTimeout(ctx, evictionTimeout)
	defer cancel()
	err = waitUntil(pollContext, func() error {
		_, evictions, err := c.fetchWindow(ctx)
		index := slices.IndexFunc(evictions, func(entry window.Eviction) bool { return entry.Relay == relayID })
		if index < 0 {
			return cmp.Or(err, fmt.Errorf("the sender did not evict relay %s, which drops all data", relayID))
		}
		eviction = evictions[index]
		return nil
	})
	return eviction, err
}
