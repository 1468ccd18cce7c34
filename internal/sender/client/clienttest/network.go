// Package clienttest runs a small network and origins inside a test process, on loopback sockets.
package clienttest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/gateway/egress"
	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const (
	// Timeout limits every blocking step of a test.
	Timeout = 20 * time.Second
	// OriginName is the only name that the gateway resolves. It has the IP of LoopbackAddress.
	OriginName = "origin.test"
	relayCount = 3
)

// LoopbackAddress has port 0 and the only IPv4 address that the gateway may reach.
var LoopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")

// RequireValue returns value, or panics with err.
func RequireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// GenerateBytes returns size random bytes.
func GenerateBytes(size int) []byte {
	data := make([]byte, size)
	RequireValue(rand.Read(data))
	return data
}

func lookUpOrigin(_ context.Context, question dns.Question) dns.Answer {
	if question != (dns.Question{Name: OriginName, Family: wire.FamilyIPv4}) {
		return dns.Answer{}
	}
	return dns.Answer{Addresses: []netip.Addr{LoopbackAddress.Addr()}}
}

// StartNetwork runs a directory, a gateway and relays until the test ends, and returns an invitation.
func StartNetwork(t testing.TB) string {
	invitation, _ := StartChangeableNetwork(t)
	return invitation
}

// StartChangeableNetwork is StartNetwork with a function that changes the directory's manifest.
func StartChangeableNetwork(t testing.TB) (invitation string, changeManifest func(func(*identity.Manifest))) {
	loop, store := RequireValue(netio.NewLoop(netio.LoopConfig{})), RequireValue(identity.OpenManifestStore("", nil))
	listen := func() *netio.Endpoint { return RequireValue(loop.ListenUDP(LoopbackAddress, netio.ListenConfig{})) }
	endpoint, probeEndpoint := listen(), listen()
	rootKey, nodeKey := ed25519.NewKeyFromSeed(GenerateBytes(ed25519.SeedSize)), RequireValue(identity.GenerateNodeKey(rand.Reader))
	manifest := identity.Manifest{Serial: 1, Gateways: []identity.GatewayEntry{{
		ID: 1, Name: "gateway", Addresses: []netip.AddrPort{endpoint.GetLocalAddress()},
		ExchangeKey: nodeKey.Exchange.Public, SigningKey: nodeKey.Signing.Public().(ed25519.PublicKey),
	}}}
	RequireValue(0, store.Update(RequireValue(identity.SignManifest(manifest, rootKey))))
	changeManifest = func(change func(*identity.Manifest)) {
		manifest.Serial++
		change(&manifest)
		RequireValue(0, store.Update(RequireValue(identity.SignManifest(manifest, rootKey))))
	}
	logger := slog.New(slog.DiscardHandler)
	replica := RequireValue(directory.Listen(directory.Config{Key: nodeKey, Store: store, Address: LoopbackAddress, Logger: logger}))
	manifest.Serial++
	manifest.Directories = []identity.DirectoryEntry{{Name: "directory", Addresses: []netip.AddrPort{replica.GetAddress()}, SigningKey: manifest.Gateways[0].SigningKey}}
	RequireValue(0, store.Update(RequireValue(identity.SignManifest(manifest, rootKey))))

	allowed := []netip.Prefix{netip.PrefixFrom(LoopbackAddress.Addr(), 32), netip.PrefixFrom(netip.IPv6Loopback(), 128)}
	node := gateway.New(gateway.Config{
		ID: 1, Key: nodeKey, Manifest: store.Get(), SeparateAddresses: true, Seed: [32]byte(GenerateBytes(32)),
		Shards:    []gateway.ShardEnvironment{{Host: endpoint, Dialer: egress.NewDialer(loop, egress.Config{Allow: allowed, Names: dns.NewCache(lookUpOrigin)})}},
		ProbeHost: probeEndpoint,
	})
	endpoint.Start(node.GetShard(0))
	for range relayCount {
		host := listen()
		masks := relay.NewMaskLayer(host, [32]byte{})
		core := relay.New(masks, relay.Config{Key: RequireValue(identity.GenerateKeyPair(rand.Reader)), Manifest: store.Get(), Seed: [32]byte(GenerateBytes(32))})
		masks.SetMachine(core, core)
		host.Start(masks)
	}

	publisher := discovery.Publisher{
		Gateway: 1, Key: nodeKey, Store: store, Logger: logger,
		// One cell of public relays needs neither balancing nor introductions.
		HandleCells: func([]discovery.CellSummary) {}, HandleIntroductions: func([]discovery.Introduction) {},
		BuildTable: func() (discovery.CellTable, bool) {
			if !loop.Call(node.CaptureTable) {
				return discovery.CellTable{}, false
			}
			return node.FinishTable(), true
		},
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { RequireValue(0, loop.Run(t.Context())) })
	running.Go(func() { RequireValue(0, replica.Run(t.Context())) })
	running.Go(func() { publisher.Run(t.Context()) })
	WaitUntil(t, func() bool { return replica.GetStatus().Total.RelayCount == relayCount })
	return identity.Invitation{Network: store.Get().GetNetwork(), Credential: RequireValue(identity.IssueCredential(rootKey, 1, rand.Reader))}.Encode(), changeManifest
}

// StartClient runs a network and one of its users until the test ends.
func StartClient(t testing.TB) *client.Client {
	started := RequireValue(client.Start(t.Context(), client.Config{Invitation: StartNetwork(t), Routes: ListRoutes(t), ListenAddress: LoopbackAddress}))
	t.Cleanup(func() { RequireValue(0, started.Close()) })
	return started
}

// WaitUntil polls condition, and fails the test after Timeout.
func WaitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition did not hold within %v", Timeout)
		}
	}
}

// StartOrigin calls serve for each connection to the returned address, and then closes the connection.
func StartOrigin(t testing.TB, serve func(conn *net.TCPConn)) netip.AddrPort {
	listener := RequireValue(net.ListenTCP("tcp4", net.TCPAddrFromAddrPort(LoopbackAddress)))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.AcceptTCP(); err == nil; conn, err = listener.AcceptTCP() {
			go func() {
				defer conn.Close()
				_ = conn.SetDeadline(time.Now().Add(Timeout))
				serve(conn)
			}()
		}
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

// EchoBytes is an origin that returns every byte.
func EchoBytes(conn *net.TCPConn) { _, _ = io.Copy(conn, conn) }

// ResetAfterFirstByte is an origin that resets the connection when it receives a byte.
func ResetAfterFirstByte(conn *net.TCPConn) {
	_, _ = conn.Read(make([]byte, 1))
	_ = conn.SetLinger(0)
}
