package origin

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/simulation"
)

func newTestExchange(t *testing.T, host machine.Host, now machine.Time) (*Server, *Exchange) {
	t.Helper()
	s, err := scenario.Load("../../../../scenarios/promises.toml")
	if err != nil {
		t.Fatal(err)
	}
	server := NewServer(host, checker.NewRecorder(s, now))
	exchange := server.NewExchange()
	exchange.Monitor, exchange.Session = server.recorder.AddUser(0).NewFlow(now, 0, 1, exchange.Tag), &checker.SessionMonitor{}
	exchange.Monitor.RecordAccept(now)
	return server, exchange
}

func TestStallIncidentNamesTheOriginHop(t *testing.T) {
	for latency, expected := range map[time.Duration]string{time.Millisecond: "stall at", 3 * time.Second: "stall in the origin's TCP hop at"} {
		world := simulation.NewWorld()
		process := world.NewProcess(0)
		host := process.NewEndpoint()
		server, exchange := newTestExchange(t, host, world.Now())
		host.Start(server)
		exchange.AddRequest(Request{EndOffset: checker.TagSize, ResponseBytes: 100})
		exchange.Monitor.Upload.RecordSend(world.Now(), checker.TagSize)
		local, remote := simulation.NewSocketPair(process, process, simulation.SocketConfig{Latency: latency})
		server.Accept(world.Now(), remote, netip.MustParseAddrPort("192.0.2.1:1"))
		if _, err := local.Write([][]byte{exchange.Monitor.Upload.Payload.GetBytes(0, checker.TagSize)}); err != nil {
			t.Fatal(err)
		}
		world.RunFor(20 * time.Second)
		exchange.Monitor.RecordEnd(world.Now(), "")
		if incidents := server.recorder.Finish().Incidents; len(incidents) != 1 || !strings.HasPrefix(incidents[0], expected) || !strings.Contains(incidents[0], "192.0.2.1") {
			t.Errorf("latency %v: incidents = %q, expected the prefix %q and the gateway's address", latency, incidents, expected)
		}
	}
}

func TestEachByteOfATagIsProgress(t *testing.T) {
	for interval, expectsStall := range map[time.Duration]bool{6 * time.Second: false, 11 * time.Second: true} {
		world := simulation.NewWorld()
		process := world.NewProcess(0)
		host := process.NewEndpoint()
		server, exchange := newTestExchange(t, host, world.Now())
		host.Start(server)
		exchange.Monitor.Upload.RecordSend(world.Now(), checker.TagSize)
		local, remote := simulation.NewSocketPair(process, process, simulation.SocketConfig{Latency: time.Millisecond})
		server.Accept(world.Now(), remote, netip.MustParseAddrPort("192.0.2.1:1"))
		for half := range slices.Chunk(exchange.Monitor.Upload.Payload.GetBytes(0, checker.TagSize), checker.TagSize/2) {
			world.RunFor(interval)
			if _, err := local.Write([][]byte{half}); err != nil {
				t.Fatal(err)
			}
		}
		world.RunFor(time.Second)
		exchange.Monitor.RecordEnd(world.Now(), "")
		if incidents := server.recorder.Finish().Incidents; (len(incidents) > 0) != expectsStall || exchange.Monitor.Upload.HasPendingBytes() {
			t.Errorf("interval %v: incidents = %q, received %d bytes", interval, incidents, exchange.Monitor.Upload.GetReceivedBytes())
		}
	}
}

func TestPartialTagIsProgressOnlyForItsFlow(t *testing.T) {
	for mask, expectsStall := range map[byte]bool{0: false, 1: true} {
		world := simulation.NewWorld()
		process := world.NewProcess(0)
		host := process.NewEndpoint()
		server, exchange := newTestExchange(t, host, world.Now())
		host.Start(server)
		exchange.Monitor.Upload.RecordSend(world.Now(), checker.TagSize)
		local, remote := simulation.NewSocketPair(process, process, simulation.SocketConfig{Latency: time.Millisecond})
		server.Accept(world.Now(), remote, netip.MustParseAddrPort("192.0.2.1:1"))
		world.RunFor(3 * time.Second)
		if _, err := local.Write([][]byte{{exchange.Monitor.Upload.Payload.GetBytes(0, 1)[0] ^ mask}}); err != nil {
			t.Fatal(err)
		}
		world.RunFor(9 * time.Second)
		exchange.Monitor.RecordEnd(world.Now(), "")
		if incidents := server.recorder.Finish().Incidents; (len(incidents) > 0) != expectsStall {
			t.Errorf("mask %d: incidents = %q, expected a stall: %t", mask, incidents, expectsStall)
		}
	}
}
