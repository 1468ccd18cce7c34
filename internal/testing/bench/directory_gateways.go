//go:build linux

package bench

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"path/filepath"
	"runtime"
	"sync"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

const (
	cellSize          = 1000
	meanRelayLifetime = 5 * time.Minute
)

// startDirectory starts the only directory of a network with cellCount gateways, whose processes never run.
func (t *trial) startDirectory(ctx context.Context, cellCount int) (*localnet.Network, *localnet.Node, error) {
	addresses, err := localnet.FindFreeAddresses(loopbackAddress.Addr(), 1+cellCount)
	if err != nil {
		return nil, nil, err
	}
	network, err := localnet.Provision(localnet.Plan{
		Executable: t.Executable, StateDirectory: t.directory, DirectoryAddresses: addresses[:1], GatewayAddresses: addresses[1:],
	})
	if err != nil {
		return nil, nil, err
	}
	node, err := network.NewNode(localnet.RoleDirectory, 0)
	if err != nil {
		return nil, nil, err
	}
	node.Environment = []string{fmt.Sprint("GOMAXPROCS=", t.DirectoryCoreCount)}
	return network, node, node.Start(ctx)
}

// issueAuthorizations returns the Authorization headers of count new users.
func issueAuthorizations(network *localnet.Network, count int) []string {
	authorizations, workerCount := make([]string, count), runtime.GOMAXPROCS(0)
	var group sync.WaitGroup
	for first := range workerCount {
		group.Go(func() {
			for index := first; index < count; index += workerCount {
				credential, _ := identity.IssueCredential(network.RootKey, wire.UserID(rand.Uint64()), cryptorand.Reader) // This reader never fails.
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

// startPublishers runs one production publisher per cell, and returns once each has pushed a table.
func startPublishers(ctx context.Context, network *localnet.Network) (stop func(), err error) {
	var group sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	stop = func() { cancel(); group.Wait() }
	pushed := make(chan struct{}, len(network.Manifest.Gateways))
	for index := range network.Manifest.Gateways {
		key, err := loadGatewayKey(network, index)
		if err != nil {
			return stop, err
		}
		random := rand.New(rand.NewPCG(rand.Uint64(), uint64(index)))
		table := discovery.CellTable{Summary: discovery.CellSummary{RelayCount: cellSize, ProtocolVersion: wire.ProtocolVersion}, Entries: make([]discovery.TableEntry, cellSize)}
		reportPush := sync.OnceFunc(func() { pushed <- struct{}{} })
		publisher := discovery.Publisher{
			Gateway: network.Manifest.Gateways[index].ID, Key: key, Store: identity.NewStaticManifestStore(network.Manifest), Logger: slog.Default(),
			BuildTable:          func() (discovery.CellTable, bool) { updateEntries(table.Entries, random); return table, true },
			HandleCells:         func([]discovery.CellSummary) { reportPush() },
			HandleIntroductions: func([]discovery.Introduction) {},
		}
		group.Go(func() {
			time.Sleep(time.Duration(random.Int64N(int64(discovery.PushInterval))))
			publisher.Run(ctx)
		})
	}
	for range network.Manifest.Gateways {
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

func loadGatewayKey(network *localnet.Network, index int) (identity.NodeKey, error) {
	node, err := network.NewNode(localnet.RoleGateway, index)
	if err != nil {
		return identity.NodeKey{}, err
	}
	return identity.LoadOrCreateNodeKey(filepath.Join(node.StateDirectory, lifecycle.KeyFileName))
}
