// Package registrytest runs registries and relays in virtual time, for the tests of
// both ends of the relay protocol.
package registrytest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	// Latency is the one-way delay of every datagram, in addition to emulated links.
	Latency = 10 * time.Millisecond
	// ProbePort is the probe port of every gateway.
	ProbePort       = 7001
	publishInterval = 500 * time.Millisecond
)

// Network is a simulated fleet whose gateways exchange summaries.
type Network struct {
	*simulation.World
	Manifest  *identity.Manifest
	Gateways  []*Gateway
	Directory *simulation.Endpoint
	Entropy   *rand.ChaCha8
	// IsDirectoryDown stops the exchange of summaries.
	IsDirectoryDown bool

	test              testing.TB
	emulator          *link.Emulator
	separateAddresses bool
	addressCount      int
	feed              *discovery.SummaryFeed
	view              discovery.SummaryView
}

// NewNetwork starts gatewayCount gateways.
func NewNetwork(test testing.TB, seed byte, gatewayCount int, separateAddresses bool) *Network {
	n := &Network{
		World: simulation.NewWorld(), Manifest: &identity.Manifest{}, Entropy: rand.NewChaCha8([32]byte{seed}),
		test: test, feed: discovery.NewSummaryFeed(), separateAddresses: separateAddresses,
	}
	n.Latency = Latency
	process := n.NewProcess(0)
	n.emulator = link.NewEmulator(link.NewNetwork(process, process.Now, process.ListenUDP), nil)
	for index := range gatewayCount {
		key, err := identity.GenerateNodeKey(n.Entropy)
		n.checkError(err)
		g := &Gateway{ID: wire.GatewayID(index + 1), key: key, network: n}
		g.Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{192, byte(g.ID >> 8), 2, byte(g.ID)}), ProbePort-1)
		n.Gateways = append(n.Gateways, g)
		n.Manifest.Gateways = append(n.Manifest.Gateways, identity.GatewayEntry{
			ID: g.ID, Name: fmt.Sprint("gateway-", g.ID), Addresses: []netip.AddrPort{g.Address},
			ExchangeKey: key.Exchange.Public, SigningKey: []byte(key.Signing[32:]),
		})
	}
	for _, g := range n.Gateways {
		g.Restart()
	}
	n.startDirectory()
	n.exchangeSummaries(n.Now())
	test.Cleanup(func() { n.checkError(n.Err()) })
	return n
}

// startDirectory runs the UDP port of one directory.
func (n *Network) startDirectory() {
	key, err := identity.GenerateNodeKey(rand.NewChaCha8([32]byte{}))
	n.checkError(err)
	n.Directory = n.Listen(n.NewProcess(0), netip.MustParseAddrPort("203.0.113.1:7000"))
	n.Directory.Start(nat.NewResponder(n.Directory, key.Signing))
	n.Manifest.Directories = []identity.DirectoryEntry{{Addresses: []netip.AddrPort{n.Directory.GetLocalAddress()}, SigningKey: []byte(key.Signing[32:])}}
}

func (n *Network) checkError(err error) {
	if n.test.Helper(); err != nil {
		n.test.Fatal(err)
	}
}

// exchangeSummaries delivers the previous round's summaries, as a directory does.
func (n *Network) exchangeSummaries(now machine.Time) {
	var published []discovery.CellSummary
	for _, g := range n.Gateways {
		if g.Process.IsKilled() {
			continue
		}
		if g.SetUsage(now, g.UserCount, placement.Usage{Delay: g.Delay}); !n.IsDirectoryDown {
			g.Summary = g.BuildTable(now).Summary
			g.Summary.UserCount, g.Summary.FlowCount, g.Summary.Load, g.Summary.Pressure = g.UserCount, g.FlowCount, g.Load, g.Pressure
			g.Summary.Impaired = g.IsImpaired
			published = append(published, g.Summary)
			g.SetCells(now, n.view.Cells)
		}
	}
	if n.feed.Publish(now, published); len(published) > 0 {
		n.checkError(n.view.ApplyUpdate(n.feed.AppendUpdate(nil, n.view.Cursor, published[0])))
	}
	n.Schedule(publishInterval, n.exchangeSummaries)
}

// WaitUntil fails the test unless condition, checked every 50 ms, holds within timeout.
func (n *Network) WaitUntil(timeout time.Duration, description string, condition func() bool) time.Duration {
	n.test.Helper()
	start := n.Now()
	for ; !condition(); n.RunFor(50 * time.Millisecond) {
		if n.Now().Sub(start) >= timeout {
			n.test.Fatalf("timeout of %v: %s; relay counts are %v", timeout, description, n.GetRelayCounts())
		}
	}
	return n.Now().Sub(start)
}

// GetRelayCounts returns the table size of each live gateway.
func (n *Network) GetRelayCounts() (counts []int) {
	for _, g := range n.Gateways {
		if !g.Process.IsKilled() {
			counts = append(counts, len(g.BuildTable(n.Now()).Entries))
		}
	}
	return counts
}

// AllocateIP returns an address in an unused /24 prefix.
func (n *Network) AllocateIP() netip.Addr {
	n.addressCount++
	return netip.AddrFrom4([4]byte{100, 128 + byte(n.addressCount>>8), byte(n.addressCount), 1})
}

// Peer is an endpoint that records what it receives.
type Peer struct {
	*simulation.Endpoint
	Received [][]byte
}

// NewPeer starts a Peer at address. Port 0 selects a free port.
func (n *Network) NewPeer(address netip.AddrPort) *Peer {
	p := &Peer{Endpoint: n.Listen(n.NewProcess(0), address)}
	p.Start(p)
	return p
}

// Listen binds address in process.
func (n *Network) Listen(process *simulation.Process, address netip.AddrPort) *simulation.Endpoint {
	endpoint, err := process.ListenUDP(address)
	n.checkError(err)
	return endpoint
}

// HandleDatagram implements machine.Machine.
func (p *Peer) HandleDatagram(_ machine.Time, _ netip.AddrPort, datagram []byte) {
	p.Received = append(p.Received, bytes.Clone(datagram))
}

// Advance implements machine.Machine.
func (p *Peer) Advance(machine.Time) machine.Time { return machine.Never }

// TakeReceived returns and clears Received.
func (p *Peer) TakeReceived() [][]byte {
	received := slices.Clip(p.Received)
	p.Received = nil
	return received
}

// Gateway is a Registry in its own process.
type Gateway struct {
	*registry.Registry
	ID      wire.GatewayID
	Address netip.AddrPort
	Process *simulation.Process
	// Data receives the forwarded datagrams of registered relays.
	Data *Peer
	// Summary is the last one published. UserCount, FlowCount, Load, Pressure, IsImpaired and Delay go into it.
	Summary              discovery.CellSummary
	Delay                time.Duration
	Pressure             float64
	IsImpaired           bool
	UserCount, FlowCount int
	Load                 wire.Rate

	key     identity.NodeKey
	network *Network
}

// Restart replaces the gateway's process with one that has no state.
func (g *Gateway) Restart() {
	n := g.network
	if g.Process != nil {
		g.Process.Kill()
	}
	g.Process = n.NewProcess(0)
	g.Data = &Peer{Endpoint: n.Listen(g.Process, g.Address)}
	probeHost := n.Listen(g.Process, netip.AddrPortFrom(g.Address.Addr(), ProbePort))
	g.Registry = registry.NewRegistry(g.Data.Endpoint, registry.Config{
		Gateway: g.ID, Key: g.key, Manifest: n.Manifest, State: relaystate.NewCell(), ProbeHost: probeHost,
		SeparateAddresses: n.separateAddresses, Seed: machine.Entropy{Reader: n.Entropy}.DrawSeed(),
	})
	g.Data.Start(g)
}

// HandleDatagram dispatches datagrams as a real gateway does.
func (g *Gateway) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	switch _, err := wire.ParseRoute(datagram); {
	case err != nil:
		g.Registry.HandleDatagram(now, source, datagram)
	case g.FindByAddress(source) == nil:
		g.RequestRegistration(now, source)
	default:
		g.Data.HandleDatagram(now, source, datagram)
	}
}

// Relay is a relay behind an emulated link.
type Relay struct {
	*relay.Relay
	Host *link.Host
	Key  identity.KeyPair
}

// CompleteConfig fills config's Seed, and its Key and Manifest if they are zero.
func (n *Network) CompleteConfig(config relay.Config) relay.Config {
	if config.Key == (identity.KeyPair{}) {
		var err error
		config.Key, err = identity.GenerateKeyPair(n.Entropy)
		n.checkError(err)
	}
	if config.Manifest == nil {
		config.Manifest = n.Manifest
	}
	config.Seed = machine.Entropy{Reader: n.Entropy}.DrawSeed()
	return config
}

// StartRelay starts a relay, in its own prefix unless linkConfig has an Address.
func (n *Network) StartRelay(config relay.Config, linkConfig link.Config) *Relay {
	if linkConfig.Seed = n.Entropy.Uint64(); !linkConfig.Address.IsValid() {
		linkConfig.Address = n.AllocateIP()
	}
	config = n.CompleteConfig(config)
	host := n.emulator.NewHost(linkConfig)
	r := &Relay{relay.New(host, config), host, config.Key}
	host.Start(r.Relay)
	return r
}
