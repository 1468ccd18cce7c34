package directory

import (
	"errors"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestOnlySustainedSaturationCausesRefusals(t *testing.T) {
	now, isSaturated := time.Now(), false
	admission := handshakeAdmission{isSaturated: func() bool { return isSaturated }}
	for index, phase := range []struct {
		idleDuration, duration time.Duration
		isSaturated, expected  bool
	}{
		{0, time.Minute, false, false}, {0, burstTolerance / 2, true, false}, {0, time.Minute, true, true},
		{0, burstTolerance, false, false}, {0, time.Minute, true, true}, {time.Minute, burstTolerance / 2, true, false},
	} {
		now, isSaturated = now.Add(phase.idleDuration), phase.isSaturated
		for range phase.duration / saturationSampleInterval {
			now = now.Add(saturationSampleInterval)
			admission.isOverloaded(now)
		}
		if admission.isOverloaded(now) != phase.expected {
			t.Errorf("phase %d: isOverloaded is %t, expected %t", index, !phase.expected, phase.expected)
		}
	}
}

// queueSilentConnections opens count connections that never start their handshake.
func queueSilentConnections(t *testing.T, server *Server, count int) {
	for range count {
		socket := identitytest.RequireValue(net.Dial("tcp", server.GetAddress().String()))
		t.Cleanup(func() { _ = socket.Close() })
	}
}

func TestSaturatedReplicaRefusesHandshakesAndServesOpenConnections(t *testing.T) {
	network := identitytest.NewNetwork(1)
	server := identitytest.RequireValue(Listen(Config{Key: network.Directories[0], Store: network.NewStore(1), Address: netip.MustParseAddrPort("127.0.0.1:0")}))
	server.admission.isSaturated = func() bool { return true }
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Run(t.Context()) })
	entry := network.Manifest.Directories[0]
	entry.Addresses = []netip.AddrPort{server.GetAddress()}
	sendRequest := func(replica *discovery.Replica) error {
		_, err := replica.Call(t.Context(), http.MethodPost, discovery.ManifestPath, nil)
		return err
	}
	connected := discovery.NewReplica(entry, "", nil)
	defer connected.Close()
	identitytest.RequireValue(0, sendRequest(connected))
	queueSilentConnections(t, server, maxShortQueueLength)
	var refusal *discovery.StatusError
	for deadline := time.Now().Add(20 * time.Second); refusal == nil && time.Now().Before(deadline); time.Sleep(saturationSampleInterval) {
		if err := sendRequest(connected); err != nil {
			t.Fatalf("the open connection failed: %v", err)
		}
		replica := discovery.NewReplica(entry, "", nil)
		refusal, _ = errors.AsType[*discovery.StatusError](sendRequest(replica))
		replica.Close()
	}
	if refusal == nil || refusal.RetryAfter <= 0 {
		t.Errorf("refusal is %v, expected one with a retry delay", refusal)
	}
}

func TestSaturatedReplicaAdmitsGateways(t *testing.T) {
	network := identitytest.NewNetwork(1)
	network.Manifest.Gateways[0].Addresses = []netip.AddrPort{netip.MustParseAddrPort("127.0.0.1:7400")}
	server := identitytest.RequireValue(Listen(Config{Key: network.Directories[0], Store: network.NewStore(1), Address: netip.MustParseAddrPort("127.0.0.1:0")}))
	// No sample replaces this state, in which other connections are refused.
	server.admission.saturation, server.admission.sampledAt = 2*burstTolerance, time.Now().Add(time.Hour)
	server.admission.isSaturated = func() bool { return true }
	server.admission.queueLength.Store(maxShortQueueLength)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() { _ = server.Run(t.Context()) })
	entry := network.Manifest.Directories[0]
	entry.Addresses = []netip.AddrPort{server.GetAddress()}
	for range 10 {
		replica := discovery.NewReplica(entry, "", nil)
		_, err := replica.Call(t.Context(), http.MethodPost, discovery.ManifestPath, nil)
		if replica.Close(); err != nil {
			t.Fatalf("a connection from a gateway's address failed: %v", err)
		}
	}
}
