package workload

import (
	"errors"
	"fmt"
	"math"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/fleet/trace"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// testLatency is half of the path RTT that parseTestScenario declares.
const testLatency = 50 * time.Millisecond

// testSystem replaces Lirra with one virtual TCP connection for each flow. It
// is correct unless a test sets a fault.
type testSystem struct {
	scenario  *scenario.Scenario
	world     *simulation.World
	process   *simulation.Process
	recorder  *checker.Recorder
	origin    *origin.Server
	generator *Generator
	users     []*User
	openCount int

	// shouldRefuse and configure are optional and run for each connection.
	shouldRefuse func() bool
	configure    func(connection *testConnection)
}

// parseTestScenario returns a scenario of ten users whose class "probe" has classKeys.
func parseTestScenario(t testing.TB, classKeys string, extraLines ...any) *scenario.Scenario {
	t.Helper()
	parsed, err := scenario.Parse("test.toml", fmt.Appendf(nil, `
schema_version = 1
run = { measure_end_s = 40, drain_end_s = 60, operator_rtt_ms = 20 }
population = { user_count = 10, long_poll_delay_s = 15 }
relay_class = [{ name = "relay", honest_count = 1, rtt_ms = 30 }]
user_class = [{ name = "user", share = 1, rtt_ms = 50 }]
destination_class = [{ name = "near", share = 1, rtt_ms = 10, response_delay_ms = 30 }]
traffic_class = [{ name = "probe", %s }]
%s`, classKeys, fmt.Sprint(extraLines...)))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

// newTestSystem runs the users whose index is partitionIndex modulo partitionCount.
func newTestSystem(s *scenario.Scenario, partitionIndex, partitionCount int) *testSystem {
	world := simulation.NewWorld()
	system := &testSystem{scenario: s, world: world, process: world.NewProcess(0), recorder: checker.NewRecorder(s, world.Now())}
	originHost, generatorHost := system.process.NewEndpoint(), system.process.NewEndpoint()
	system.origin = origin.NewServer(originHost, system.recorder)
	system.generator = New(generatorHost, Config{
		Scenario: s, Start: world.Now(), Now: world.Now, Recorder: system.recorder, Tracer: trace.NewSenderTracer(s, world.Now(), nil),
		Origin: system.origin, OriginAddress: netip.MustParseAddrPort("127.0.0.1:80"),
	})
	for index := partitionIndex; index < s.Population.UserCount; index += partitionCount {
		system.users = append(system.users, system.generator.AddUser(index, system, func(machine.Time) LinkState {
			link := s.GetUser(index).Link
			return LinkState{link.RTT, link.UplinkBytesPerS, link.DownlinkBytesPerS}
		}))
	}
	originHost.Start(system.origin)
	generatorHost.Start(system.generator)
	return system
}

func (s *testSystem) collectOutput(t testing.TB) *checker.Output {
	t.Helper()
	s.world.RunFor(scenario.ConvertSeconds(s.scenario.Run.DrainEndS))
	if err := s.world.Err(); err != nil {
		t.Fatal(err)
	}
	s.generator.Finish(s.world.Now())
	return s.recorder.Finish()
}

func (s *testSystem) computeResult(t testing.TB) *result.Result {
	t.Helper()
	return result.Evaluate(s.scenario, s.collectOutput(t), result.RunInfo{})
}

func (s *testSystem) newSocketPair() (local, remote *simulation.Socket) {
	local, remote = simulation.NewSocketPair(s.process, s.process, simulation.SocketConfig{Latency: testLatency})
	remote.DrainsAfterReset = true
	return local, remote
}

func (s *testSystem) connectOrigin(source string) machine.Socket {
	local, remote := s.newSocketPair()
	s.origin.Accept(s.world.Now(), remote, netip.AddrPortFrom(netip.MustParseAddr(source), 1))
	return local
}

// testConnection moves bytes with an established socksConnection.
type testConnection struct {
	socksConnection
	source string
	// alterUpload may replace the bytes at an upload offset.
	alterUpload   func(offset int64, data []byte) []byte
	alterDownload func(data []byte) (int, error)
	// endError, unless nil, replaces an EOF or a reset from the origin.
	endError       error
	deliveredError int64
	// fixedDeliveredBytes, unless zero, is the delivered count from fixedTime on, whatever the origin has read.
	fixedDeliveredBytes int64
	fixedTime           machine.Time
}

// faultySocket applies a testConnection's faults to its socket.
type faultySocket struct {
	machine.Socket
	connection *testConnection
}

func (s faultySocket) Write(buffers [][]byte) (int, error) {
	if s.connection.alterUpload == nil {
		return s.Socket.Write(buffers)
	}
	if altered := s.connection.alterUpload(s.connection.application.uploadOffset, buffers[0]); len(altered) > 0 {
		if _, err := s.Socket.Write([][]byte{altered}); err != nil {
			return 0, err
		}
	}
	return len(buffers[0]), nil
}

func (s faultySocket) Read(buffers [][]byte) (int, error) {
	count, err := s.Socket.Read(buffers)
	if err != nil && !errors.Is(err, machine.ErrWouldBlock) && s.connection.endError != nil {
		return count, s.connection.endError
	}
	if err != nil || s.connection.alterDownload == nil {
		return count, err
	}
	return s.connection.alterDownload(buffers[0][:count])
}

func (c *testConnection) GetDeliveredBytes() (int64, bool) {
	if c.fixedDeliveredBytes > 0 && c.application.readClock() >= c.fixedTime {
		return c.fixedDeliveredBytes, true
	}
	return c.application.monitor.Upload.GetReceivedBytes() + c.deliveredError, true
}

func (s *testSystem) Open(_ machine.Time, _ wire.Target, application *Socket) Connection {
	s.openCount++
	connection := &testConnection{socksConnection: socksConnection{application: application, isEstablished: true}, source: "127.0.0.1"}
	s.process.Schedule(2*testLatency, func(now machine.Time) {
		if connection.hasEnded {
			return
		}
		if s.shouldRefuse != nil && s.shouldRefuse() {
			application.HandleClosed(now, "overloaded")
			return
		}
		if s.configure != nil {
			s.configure(connection)
		}
		connection.socket = faultySocket{s.connectOrigin(connection.source), connection}
		connection.socket.SetHandler(connection)
		application.HandleOpened(now)
		application.SetHandler(applicationHandler{&connection.socksConnection})
	})
	return connection
}

func expectNear[T ~float64 | ~int | ~int64](t *testing.T, name string, actual T, expected, tolerance float64) {
	t.Helper()
	if difference := math.Abs(float64(actual) - expected); difference > tolerance || math.IsNaN(difference) {
		t.Errorf("%s = %v, expected %v ± %v", name, actual, expected, tolerance)
	}
}

func expectNoViolation(t *testing.T, summary *result.Summary) {
	t.Helper()
	expectNear(t, "integrity errors", summary.IntegrityErrorCount, 0, 0)
	expectNear(t, "truncations", summary.SilentTruncationCount, 0, 0)
	expectNear(t, "overcounted bytes", summary.OvercountedBytesMax, 0, 0)
	expectNear(t, "broken flows", summary.BrokenFlowCount, 0, 0)
	expectNear(t, "longest stall", summary.StallMaxS, 0, 2*testLatency.Seconds())
	if len(summary.FailureReasons) > 0 {
		t.Errorf("failed requests: %v", summary.FailureReasons)
	}
}
