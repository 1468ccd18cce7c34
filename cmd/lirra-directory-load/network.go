//go:build linux

package main

import (
	"context"
	"crypto/ed25519"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	cellSize          = 1000
	meanRelayLifetime = 5 * time.Minute
)

// network holds the keys and the manifest, which both processes derive from the seed.
type network struct {
	rootKey, directoryKey identity.NodeKey
	gatewayKeys           []identity.NodeKey
	manifest              *identity.Manifest
}

func newNetwork(o options) (*network, error) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], o.seed)
	random, keys := rand.NewChaCha8(seed), make([]identity.NodeKey, 2+o.relayCount/cellSize)
	for index := range keys {
		var err error
		if keys[index], err = identity.GenerateNodeKey(random); err != nil {
			return nil, err
		}
	}
	getPublicKey := func(key identity.NodeKey) ed25519.PublicKey { return key.Signing.Public().(ed25519.PublicKey) }
	n := &network{rootKey: keys[0], directoryKey: keys[1], gatewayKeys: keys[2:]}
	n.manifest = &identity.Manifest{
		Serial: 1, RootKey: getPublicKey(n.rootKey),
		Directories: []identity.DirectoryEntry{{Addresses: make([]netip.AddrPort, 1), SigningKey: getPublicKey(n.directoryKey)}},
	}
	for index, key := range n.gatewayKeys {
		n.manifest.Gateways = append(n.manifest.Gateways, identity.GatewayEntry{ID: wire.GatewayID(index + 1), SigningKey: getPublicKey(key)})
	}
	return n, nil
}

// issueAuthorizations returns the Authorization headers of count new users.
func (n *network) issueAuthorizations(count int) []string {
	authorizations, workerCount := make([]string, count), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for first := range workerCount {
		group.Go(func() {
			for index := first; index < count; index += workerCount {
				credential, _ := identity.IssueCredential(n.rootKey.Signing, wire.UserID(rand.Uint64()), cryptorand.Reader) // This reader never fails.
				authorizations[index] = discovery.BuildUserAuthorization(credential)
			}
		})
	}
	group.Wait()
	return authorizations
}

// updateEntries fills empty entries, replaces the relays that leave within one push interval, and changes all weights.
func updateEntries(entries []discovery.TableEntry, random *rand.Rand) {
	for index := range entries {
		entry := &entries[index]
		if entry.ID == 0 || random.Int64N(int64(meanRelayLifetime/discovery.PushInterval)) == 0 {
			id := random.Uint64()
			entry.Candidate = discovery.Candidate{
				ID: wire.RelayID(id), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, 0, 2, byte(id)}), uint16(id>>8)),
				Reachability: wire.Reachability(1 + random.IntN(3)), Group: random.Uint32(),
				Capacity: wire.Mbit.Scale(0.2 + random.ExpFloat64()*random.ExpFloat64()), RTT: 60 * time.Millisecond,
			}
			binary.BigEndian.PutUint64(entry.Key[:], id)
		}
		entry.Weight = float32(entry.Capacity) * (0.1 + random.Float32())
	}
}

// startGateways runs one production publisher per cell, and returns once each has pushed a table.
func (n *network) startGateways(ctx context.Context, seed uint64) (stop func(), err error) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	stop = func() { cancel(); group.Wait() }
	pushed := make(chan struct{}, len(n.gatewayKeys))
	for index, key := range n.gatewayKeys {
		random := rand.New(rand.NewPCG(seed, uint64(index)))
		table := discovery.CellTable{Summary: discovery.CellSummary{RelayCount: cellSize}, Entries: make([]discovery.TableEntry, cellSize)}
		reportPush := sync.OnceFunc(func() { pushed <- struct{}{} })
		publisher := discovery.Publisher{
			Gateway: n.manifest.Gateways[index].ID, Key: key, Store: identity.NewStaticManifestStore(n.manifest), Logger: slog.Default(),
			BuildTable:          func() (discovery.CellTable, bool) { updateEntries(table.Entries, random); return table, true },
			HandleCells:         func([]discovery.CellSummary) { reportPush() },
			HandleIntroductions: func([]discovery.Introduction) {},
		}
		group.Go(func() {
			time.Sleep(time.Duration(random.Int64N(int64(discovery.PushInterval))))
			publisher.Run(ctx)
		})
	}
	for range n.gatewayKeys {
		select {
		case <-pushed:
		case <-ctx.Done():
			return stop, ctx.Err()
		case <-time.After(20 * time.Second):
			return stop, errors.New("a gateway pushed no table within 20 s")
		}
	}
	return stop, nil
}
