package workload

import (
	"context"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/origin"
	"lirra.example/lirra/internal/testing/fleet/result"
	"lirra.example/lirra/internal/testing/fleet/trace"
)

func TestEveryCloseModeOverRealSockets(t *testing.T) {
	s := parseTestScenario(t, `arrival = "synchronized", burst_times_s = [0], requests_per_flow = 2, request_bytes = 3e5, response_bytes = 3e6`)
	for _, mode := range []string{"server_close", "half_close"} {
		class := s.TrafficClasses[0]
		class.Name, class.CloseMode = mode, mode
		s.TrafficClasses = append(s.TrafficClasses, class)
	}
	loop, err := netio.NewLoop(netio.LoopConfig{})
	if err != nil {
		t.Fatal(err)
	}
	start, originHost, generatorHost := netio.Now(), loop.NewEndpoint(), loop.NewEndpoint()
	recorder := checker.NewRecorder(s, start)
	server := origin.NewServer(originHost, recorder)
	listener, err := loop.ListenTCP(netip.MustParseAddrPort("127.0.0.1:0"), func(_ machine.Time, socket machine.Socket, _ netip.AddrPort) {
		socket.SetHandler(&scriptedProxy{t, server, socket, socksSuccess})
	})
	if err != nil {
		t.Fatal(err)
	}
	generator := New(generatorHost, Config{
		Scenario: s, Start: start, Now: netio.Now, Recorder: recorder, Tracer: trace.NewSenderTracer(s, start, nil), Origin: server,
		OriginAddress: netip.MustParseAddrPort("127.0.0.1:80"), // The scripted proxy never dials it.
	})
	for index := range s.Population.UserCount {
		generator.AddUser(index, NewSOCKSDialer(func(done func(machine.Time, machine.Socket, error)) {
			loop.DialTCP(listener.GetLocalAddress(), netip.Addr{}, time.Minute, done)
		}), func(machine.Time) LinkState { return LinkState{} })
	}
	originHost.Start(server)
	generatorHost.Start(generator)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var checkProgress func(now machine.Time)
	checkProgress = func(now machine.Time) {
		if progress := recorder.GetProgress(); progress.CompletedRequestCount+progress.FailedRequestCount < 60 || progress.OpenFlowCount > 0 {
			loop.Schedule(10*time.Millisecond, checkProgress)
			return
		}
		generator.Finish(now)
		cancel()
	}
	loop.Post(checkProgress)
	_ = loop.Run(ctx) // The counts below show an early return.

	summary := result.Evaluate(s, recorder.Finish(), result.RunInfo{}).Summary
	expectNear(t, "completed requests", recorder.GetProgress().CompletedRequestCount, 60, 0)
	expectNear(t, "verified bytes", recorder.GetProgress().GoodputBytes, 60*3.3e6, 0)
	expectNear(t, "violations", summary.IntegrityErrorCount+summary.SilentTruncationCount+summary.BrokenFlowCount, 0, 0)
}
