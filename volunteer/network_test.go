package volunteer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/gateway/registry"
	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const testTimeout = 30 * time.Second

var loopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")

// requireValue panics on a setup error.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echoGateway is a Registry that returns every forwarded datagram.
type echoGateway struct {
	*registry.Registry
	host machine.Host
}

func (g echoGateway) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if _, err := wire.ParseRoute(datagram); err == nil {
		g.host.Send(source, datagram)
	} else {
		g.Registry.HandleDatagram(now, source, datagram)
	}
}

// testNetwork is a directory and an echoGateway on loopback.
type testNetwork struct {
	config                     Config
	stopDirectory, stopGateway func()
}

func startTask(t *testing.T, run func(context.Context) error) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- run(ctx) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

func startNetwork(t *testing.T) testNetwork {
	key := requireValue(identity.GenerateNodeKey(rand.Reader))
	signingKey := key.Signing.Public().(ed25519.PublicKey)
	store := identity.NewStaticManifestStore(&identity.Manifest{RootKey: signingKey})
	server := requireValue(directory.Listen(directory.Config{Key: key, Store: store, Address: loopbackAddress}))
	loop := requireValue(netio.NewLoop(netio.LoopConfig{}))
	host := requireValue(loop.ListenUDP(loopbackAddress, netio.ListenConfig{}))
	probeHost := requireValue(loop.ListenUDP(loopbackAddress, netio.ListenConfig{}))
	if err := store.Update(requireValue(identity.SignManifest(identity.Manifest{
		Serial:      1,
		Gateways:    []identity.GatewayEntry{{ID: 1, Name: "echo", Addresses: []netip.AddrPort{host.GetLocalAddress()}, ExchangeKey: key.Exchange.Public, SigningKey: signingKey}},
		Directories: []identity.DirectoryEntry{{Name: "directory", Addresses: []netip.AddrPort{server.GetAddress()}, SigningKey: signingKey}},
	}, key.Signing))); err != nil {
		t.Fatal(err)
	}
	registry := registry.NewRegistry(host, registry.Config{
		Gateway: 1, Key: key, Manifest: store.Get(), State: relaystate.NewCell(), ProbeHost: probeHost,
	})
	host.Start(echoGateway{registry, host})
	config := Config{Network: store.Get().GetNetwork().String(), StateDirectory: t.TempDir(), ListenAddress: loopbackAddress}
	return testNetwork{config, startTask(t, server.Run), startTask(t, loop.Run)}
}

func startRelay(t *testing.T, config Config) *Relay {
	r := requireValue(Start(config))
	t.Cleanup(func() { closeRelay(t, r) })
	return r
}

func closeRelay(t *testing.T, r *Relay) {
	if err := r.Close(); err != nil {
		t.Error(err)
	}
}

func waitForState(t *testing.T, r *Relay, expected State) Status {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); ; time.Sleep(5 * time.Millisecond) {
		status := r.GetStatus()
		if status.State == expected {
			return status
		}
		if time.Now().After(deadline) {
			t.Fatalf("status = %+v, expected state %q", status, expected)
		}
	}
}

// attachSender returns a function that reports whether 1,000 bytes are echoed through r within timeout.
// After a failure that function attaches again, because a slow disk pauses the relay.
func attachSender(t *testing.T, r *Relay) func(timeout time.Duration) bool {
	conn := requireValue(net.Dial("udp", r.GetStatus().PublicAddress))
	t.Cleanup(func() { conn.Close() })
	request := wire.Signal{Type: wire.TypeAttach, Token: 1, Gateway: 1}
	key, random := mask.NewKey(r.state.key.Public), machine.NewEntropy([32]byte{}).NewRandom()
	var datagram []byte
	return func(timeout time.Duration) bool {
		buffer := requireValue(make([]byte, wire.MaxDatagramSize), conn.SetReadDeadline(time.Now().Add(timeout)))
		// exchangeDatagram returns the next signal while attaching, and otherwise waits for the echo.
		exchangeDatagram := func(sent []byte) (wire.Signal, bool) {
			requireValue(conn.Write(key.Encode(make([]byte, 0, wire.MaxDatagramSize), sent, random)))
			for size, err := conn.Read(buffer); err == nil; size, err = conn.Read(buffer) {
				decoded, _ := key.Decode(buffer[:size])
				if signal, err := wire.ParseSignal(decoded); datagram == nil && err == nil || bytes.Equal(decoded, sent) {
					return signal, true
				}
			}
			return wire.Signal{}, false
		}
		if datagram == nil {
			challenge, _ := exchangeDatagram(request.Append(nil))
			retry := request
			retry.Cookie = challenge.Cookie
			answer, _ := exchangeDatagram(retry.Append(nil))
			datagram = append(wire.Route{Type: wire.TypeData, Attachment: answer.Attachment}.Append(nil), make([]byte, 1000-wire.RouteSize)...)
		}
		_, isEchoed := exchangeDatagram(datagram)
		if !isEchoed {
			datagram = nil
		}
		return isEchoed
	}
}
