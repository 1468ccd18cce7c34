package origin

import (
	"cmp"
	"math"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/simulation"
)

// proxiedSystem is one flow through a Proxy in virtual time. Its steps act as the application and the system.
type proxiedSystem struct {
	t        *testing.T
	world    *simulation.World
	user     *checker.UserMonitor
	exchange *Exchange
	proxy    *Proxy
	// gateway is the system's connection to the proxy, and hop the proxy's connection to the server.
	gateway, hop machine.Socket
}

type testStep func(*proxiedSystem)

func advanceSeconds(seconds float64) testStep {
	return func(s *proxiedSystem) { s.world.RunFor(scenario.ConvertSeconds(seconds)) }
}

// sendRequest makes 100 upload bytes pending. Their response has 50 bytes.
func sendRequest(s *proxiedSystem) {
	upload := &s.exchange.Monitor.Upload
	upload.RecordSend(s.world.Now(), 100)
	s.exchange.AddRequest(Request{EndOffset: upload.GetSentBytes(), ResponseBytes: 50})
}

func deliverUpload(startOffset, endOffset int64) testStep {
	return func(s *proxiedSystem) {
		for offset := startOffset; offset < endOffset; {
			count, err := s.gateway.Write([][]byte{s.exchange.Monitor.Upload.Payload.GetBytes(offset, endOffset-offset)})
			requireNoError(s.t, err)
			offset += int64(count)
		}
		s.world.RunFor(time.Millisecond)
	}
}

func deliverResponse(s *proxiedSystem) {
	buffer := make([]byte, 50)
	count, err := s.gateway.Read([][]byte{buffer})
	requireNoError(s.t, err)
	s.exchange.Monitor.Download.RecordReceive(s.world.Now(), buffer[:count])
}

func breakFlow(deliveredBytes int64) testStep {
	return func(s *proxiedSystem) {
		s.exchange.Monitor.RecordEnd(s.world.Now(), "timeout")
		s.exchange.CheckDelivered(s.world.Now(), deliveredBytes, false)
		s.exchange.Release(s.world.Now())
	}
}

func setLinkDown(down bool) testStep {
	return func(s *proxiedSystem) { s.user.SetLinkDown(s.world.Now(), down) }
}

func resetGateway(s *proxiedSystem) { s.gateway.Reset() }

func resetHop(s *proxiedSystem) { s.hop.Reset() }

// failHop ends the server's connections as a timeout does, without the reports in transit.
func failHop(s *proxiedSystem) {
	for untagged := range s.exchange.server.untagged {
		untagged.HandleSocketEvents(s.world.Now(), machine.Failed)
	}
}

func requireAwaitedReports(s *proxiedSystem) {
	if !s.exchange.server.IsAwaitingReports() {
		s.t.Error("IsAwaitingReports = false while the proxy is dialing, expected true")
	}
}

func shutDownProxy(s *proxiedSystem) {
	isDrained := false
	s.proxy.Shutdown(s.world.Now(), func() { isDrained = true })
	wasDrained := isDrained
	if s.world.RunFor(5 * time.Minute); wasDrained || !isDrained {
		s.t.Errorf("drained = %v before the reports arrived and %v after, expected false and true", wasDrained, isDrained)
	}
}

func TestPromisesAreMeasuredAtTheProxy(t *testing.T) {
	const hopLatency = 20 * time.Second
	for name, testCase := range map[string]struct {
		steps                          []testStep
		dialDuration, clockOffset      time.Duration
		failedDialCount                int
		stallSeconds, overcountedBytes float64
		// chargedSeconds is stall_s, which unlike stallSeconds includes the hop.
		chargedSeconds float64
		isInvalid      bool
	}{
		"delayed request and response":          {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(40), deliverResponse, breakFlow(100)}, chargedSeconds: 20},
		"break with bytes in the hop":           {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(15), breakFlow(100), resetGateway}, chargedSeconds: 15},
		"delayed dial":                          {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(15), breakFlow(100), resetGateway}, chargedSeconds: 15, dialDuration: 25 * time.Second},
		"idle time between requests in the hop": {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(15), sendRequest, deliverUpload(100, 200), breakFlow(200)}, chargedSeconds: 15},
		"break with the response in the hop":    {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(35), breakFlow(100)}, chargedSeconds: 20},
		"upload stall until progress": {
			steps: []testStep{sendRequest, deliverUpload(0, 40), advanceSeconds(12), deliverUpload(40, 100), breakFlow(100)}, chargedSeconds: 12, stallSeconds: 12,
		},
		"upload stall until the break": {
			steps: []testStep{sendRequest, advanceSeconds(3), deliverUpload(0, 40), advanceSeconds(12), breakFlow(40), resetGateway}, chargedSeconds: 15, stallSeconds: 12,
		},
		"upload stall before the tag": {steps: []testStep{sendRequest, advanceSeconds(12), breakFlow(0), shutDownProxy}, chargedSeconds: 12, stallSeconds: 12},
		// A congested session delivers a waiting flow's bytes one or two at a time.
		"partial tag, then a break": {
			steps:          []testStep{sendRequest, advanceSeconds(2), deliverUpload(0, 2), advanceSeconds(9), breakFlow(2), resetGateway},
			chargedSeconds: 11, stallSeconds: 9,
		},
		"partial tag, then a stall": {
			steps:          []testStep{sendRequest, advanceSeconds(2), deliverUpload(0, 2), advanceSeconds(12), breakFlow(2), resetGateway},
			chargedSeconds: 14, stallSeconds: 12,
		},
		"tag in two parts": {
			steps:          []testStep{sendRequest, advanceSeconds(4), deliverUpload(0, 2), advanceSeconds(7), deliverUpload(2, 100), breakFlow(100)},
			chargedSeconds: 11, stallSeconds: 7,
		},
		"dial that outlasts the flow by a minute": {
			steps:          []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(15), breakFlow(100), resetGateway, advanceSeconds(59), requireAwaitedReports},
			chargedSeconds: 15, dialDuration: 75 * time.Second,
		},
		"upload stall with a link outage": {
			steps: []testStep{sendRequest, setLinkDown(true), advanceSeconds(5), setLinkDown(false), advanceSeconds(11), deliverUpload(0, 100), setLinkDown(true), breakFlow(100)}, chargedSeconds: 11,
			stallSeconds: 11,
		},
		"download stall until progress": {
			steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(52), deliverResponse, breakFlow(100)}, chargedSeconds: 32, stallSeconds: 12,
		},
		"download stall until the break": {steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(70), breakFlow(100)}, chargedSeconds: 50, stallSeconds: 30},
		"overcount":                      {steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(41), resetGateway}, overcountedBytes: 1},
		"overcount before the tag":       {steps: []testStep{sendRequest, breakFlow(100), resetGateway}, overcountedBytes: 100},
		"overcount of bytes that arrive later": {
			steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(100), advanceSeconds(2), deliverUpload(40, 100)}, overcountedBytes: 60,
		},
		"overcount of bytes that arrive 5 ms later": {
			steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(100), advanceSeconds(0.005), deliverUpload(40, 100)}, overcountedBytes: 60,
		},
		"response that reaches the proxy after the reset": {
			steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(25), resetGateway, advanceSeconds(30), breakFlow(100)}, chargedSeconds: 35, stallSeconds: 30,
		},
		"break before the report of the reset": {
			steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(35), resetGateway, advanceSeconds(9), breakFlow(100)}, chargedSeconds: 24, stallSeconds: 9,
		},
		"failed dials": {
			steps: []testStep{sendRequest, deliverUpload(0, 100), advanceSeconds(15), breakFlow(100), resetGateway}, chargedSeconds: 15, dialDuration: 10 * time.Second, failedDialCount: 3,
		},
		"proxy clock ahead": {steps: []testStep{sendRequest, deliverUpload(0, 100), breakFlow(100)}, clockOffset: 15 * time.Second},
		"overcount with the proxy clock behind": {
			steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(100), advanceSeconds(0.005), deliverUpload(40, 100)}, overcountedBytes: 60, clockOffset: -15 * time.Second,
		},
		"timeout of the hop with delivered bytes in it": {
			steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(40), failHop}, isInvalid: true,
		},
		"reset of the hop after late bytes": {
			steps:            []testStep{sendRequest, deliverUpload(0, 40), breakFlow(100), advanceSeconds(0.005), deliverUpload(40, 70), advanceSeconds(25), resetHop},
			overcountedBytes: 30, isInvalid: true,
		},
		"no last report":   {steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(40)}, isInvalid: true},
		"reset of the hop": {steps: []testStep{sendRequest, deliverUpload(0, 40), breakFlow(0), resetHop}, isInvalid: true},
	} {
		t.Run(name, func(t *testing.T) {
			s, err := scenario.Load("../../../../scenarios/peak.toml")
			requireNoError(t, err)
			world := simulation.NewWorld()
			process, recorder := world.NewProcess(0), checker.NewRecorder(s, world.Now())
			recorder.UsesOriginProxy = true
			host := process.NewEndpoint()
			server := NewServer(host, recorder)
			host.Start(server)
			system := &proxiedSystem{t: t, world: world, user: recorder.AddUser(0), exchange: server.NewExchange(), proxy: NewProxy(nil)}
			system.exchange.Monitor, system.exchange.Session = system.user.NewFlow(world.Now(), 0, 1, system.exchange.Tag), &checker.SessionMonitor{}
			system.exchange.Monitor.RecordAccept(world.Now())
			proxyProcess := world.NewProcess(testCase.clockOffset)
			system.proxy.readClock, system.proxy.getDrainTime = proxyProcess.Now, proxyProcess.Now
			system.proxy.schedule = func(delay time.Duration, callback func(machine.Time)) { proxyProcess.Schedule(delay, callback) }
			gateway, accepted := simulation.NewSocketPair(process, proxyProcess, simulation.SocketConfig{Latency: time.Microsecond})
			hop, remote := simulation.NewSocketPair(proxyProcess, process, simulation.SocketConfig{Latency: hopLatency})
			system.gateway, system.hop = gateway, hop
			system.proxy.addFlow(proxyProcess.Now(), accepted, func(done dialCallback) {
				proxyProcess.Schedule(cmp.Or(testCase.dialDuration, time.Microsecond), func(now machine.Time) {
					if system.proxy.DialFailureCount < testCase.failedDialCount {
						done(now, nil, syscall.ETIMEDOUT)
						return
					}
					server.Accept(world.Now(), remote, netip.MustParseAddrPort("192.0.2.1:1"))
					done(now, hop, nil)
				})
			})
			for _, step := range testCase.steps {
				step(system)
			}
			world.RunFor(3 * hopLatency)
			server.Finish(world.Now())
			output := recorder.Finish()
			for quantity, expected := range map[checker.Quantity]float64{
				checker.ProxyStallSeconds: testCase.stallSeconds, checker.StallSeconds: testCase.chargedSeconds, checker.OvercountedBytes: testCase.overcountedBytes,
			} {
				if actual := output.GetHistogram(checker.NewRunQuery(s, quantity)).GetQuantile(1); math.IsNaN(actual) || math.Abs(actual-expected) > 0.01 {
					t.Errorf("maximum of quantity %v = %v, expected %v; incidents = %q", quantity, actual, expected, output.Incidents)
				}
			}
			if (len(output.InvalidReasons) > 0) != testCase.isInvalid {
				t.Errorf("invalid reasons = %q, expected isInvalid = %v", output.InvalidReasons, testCase.isInvalid)
			}
		})
	}
}

func TestOnlyARefusedDialEndsAfterTheShutdown(t *testing.T) {
	for dialError, expectsDrained := range map[error]bool{syscall.ECONNREFUSED: true, syscall.ETIMEDOUT: false} {
		world, proxy := simulation.NewWorld(), NewProxy(nil)
		process := world.NewProcess(0)
		proxy.readClock, proxy.getDrainTime = process.Now, process.Now
		proxy.schedule = func(delay time.Duration, callback func(machine.Time)) { process.Schedule(delay, callback) }
		_, accepted := simulation.NewSocketPair(process, process, simulation.SocketConfig{Latency: time.Microsecond})
		proxy.addFlow(process.Now(), accepted, func(done dialCallback) {
			process.Schedule(time.Second, func(now machine.Time) { done(now, nil, dialError) })
		})
		world.RunFor(5 * time.Second)
		if proxy.CheckDials() == nil {
			t.Errorf("%v: CheckDials = nil before the shutdown, expected an error", dialError)
		}
		isDrained := false
		proxy.Shutdown(process.Now(), func() { isDrained = true })
		world.RunFor(ReportTimeout)
		if err := proxy.CheckDials(); isDrained != expectsDrained || (err == nil) != expectsDrained {
			t.Errorf("%v: drained = %v and CheckDials = %v, expected drained = %v", dialError, isDrained, err, expectsDrained)
		}
	}
}
