package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/seeded"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// resultRecorder keeps the result of a flow unchanged and unchecked.
type resultRecorder struct{ *flow }

func (resultRecorder) HandleFlowOpened(machine.Time, *flows.Flow) {}

func (r resultRecorder) HandleFlowClosed(_ machine.Time, result flows.Result) {
	r.result = &result
}

// openForwardedFlow attaches the client before the open, as a forwarded port does.
func (u *userNode) openForwardedFlow(plan flowPlan) *flow {
	f := u.addFlow(plan)
	u.host.Post(func(now machine.Time) {
		f.handle = u.sender.Open(now, f.getTarget(), resultRecorder{f})
		f.handle.Attach(now, earlyFlow{f}.connectClient())
	})
	return f
}

func (f *flow) expectRefusal(isExpected bool) {
	f.network.t.Helper()
	f.network.require(f.result.IsRefused == isExpected, "expected a refusal to be %t: %v", isExpected, f)
}

func TestRefusalReportsTheBytesThatItLoses(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, byteCount := range []int{0, 1000} {
			f := user.openForwardedFlow(flowPlan{client: script{writeBytes: byteCount, closesAfterFIN: true}, refusal: wire.ReasonConnectionRefused})
			f.expectLoss(time.Second, byteCount > 0)
			f.expectRefusal(true)
		}
		// Without a session, the bytes stay in the socket.
		n.deployment.Gateways[0].Process.Kill()
		n.world.RunFor(sessionTimeout)
		f := user.openForwardedFlow(flowPlan{client: script{writeBytes: 1000, closesAfterFIN: true}})
		user.unavailableUntil = n.world.Now().Add(maxOpenDuration)
		f.expectLoss(maxOpenDuration, true)
		f.expectRefusal(true)
		status := user.getStatus()
		counters := status.Counters.Transport
		n.require(len(status.BrokenFlows) == 2 && counters.BrokenFlows == 2 && counters.RefusedFlows == 3, "expected 2 broken and 3 refused flows: %+v", status)
	})
}

func TestFlowWhoseOriginHasBytesIsNotRefused(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*flow){
		"gateway_death": func(f *flow) { f.gateway.Process.Kill() },
		"sender_pause":  func(f *flow) { f.user.pauseSender(11 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			cluster{}.runTest(t, func(n *network, user *userNode) {
				plan := planDownload(1000)
				plan.connectDelay = 500 * time.Millisecond
				f := user.openForwardedFlow(plan)
				n.world.RunFor(400 * time.Millisecond)
				user.changeAddress(11 * time.Second)
				f.waitUntil(time.Second, "the request", func() bool { return f.origin.readBytes > 0 })
				interrupt(f)
				f.waitUntil(maxOpenDuration, "the result", f.isResolved)
				f.expectRefusal(false)
				n.require(f.result.IsBroken(), "expected a broken flow: %v", f)
			})
		})
	}
}

func buildRecord(recordType, size byte) []byte {
	return append([]byte{recordType, 3, 3, 0, size}, make([]byte, size)...)
}

// writeToClosedOrigin returns a flow whose client has closed after writes.
func (u *userNode) writeToClosedOrigin(originSendsAlert bool, writes ...[]byte) *flow {
	n := u.network
	f := u.openForwardedFlow(flowPlan{
		client:       script{writeBytes: 100, staysOpen: true, readDelay: time.Hour},
		origin:       script{waitBytes: 100, writeBytes: 100, staysOpen: true},
		originSocket: simulation.SocketConfig{Latency: 20 * time.Millisecond},
	})
	n.world.RunFor(time.Second)
	if originSendsAlert {
		_, err := f.origin.socket.Write([][]byte{buildRecord(23, 19)})
		n.requireNoError(err)
	}
	f.origin.endScript(nil)
	n.world.RunFor(time.Second)
	_, err := f.client.socket.Read([][]byte{n.readBuffer[:]})
	n.requireNoError(err)
	for _, data := range writes {
		_, err := f.client.socket.Write([][]byte{data})
		n.requireNoError(err)
		n.world.RunFor(time.Millisecond)
	}
	f.client.endScript(nil)
	return f
}

func TestAlertToATLS13OriginThatSentNoneIsNoLoss(t *testing.T) {
	seeded.MarkKnownBug(t, "record-2", "expected a reported loss to be false")
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		user.writeToClosedOrigin(false, buildRecord(23, 2+1+16)).expectLoss(time.Second, false)
	})
}

func TestOnlyATLSAlertMayBeLostWithoutAReport(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, test := range []struct {
			writes                   [][]byte
			isLoss, originSendsAlert bool
		}{
			// Two bytes of data make the same record as this alert.
			{[][]byte{buildRecord(23, 19)}, false, true},
			{[][]byte{buildRecord(23, 19)}, true, false},
			{[][]byte{buildRecord(21, 26)}, false, false},
			{[][]byte{buildRecord(23, 26)}, true, true},
			{[][]byte{make([]byte, 24)}, true, true},
			{[][]byte{buildRecord(23, 40), buildRecord(23, 19)}, true, true},
		} {
			user.writeToClosedOrigin(test.originSendsAlert, test.writes...).expectLoss(time.Second, test.isLoss)
		}
	})
}

func TestAbortByTheApplicationIsNoLoss(t *testing.T) {
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		client := script{writeBytes: 10_000_000, resetDelay: time.Second}
		user.openFlow(flowPlan{client: client, origin: script{staysOpen: true, readDelay: time.Minute}}).expectLoss(maxStall, false)
	})
}

func TestResetFollowsItsBytesWhileTheGatewayConnects(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, hasSession := range []bool{true, false} {
			for _, connectDelay := range []time.Duration{100 * time.Millisecond, 2 * time.Second} {
				if !hasSession {
					user.restartSender()
				}
				client := script{writeBytes: 1000, staysOpen: true, resetDelay: time.Nanosecond}
				f := user.openForwardedFlow(flowPlan{client: client, origin: idlePlan.origin, connectDelay: connectDelay})
				f.origin.expectReset(maxStall)
				n.require(f.origin.readBytes == 1000, "expected the bytes before the reset: %v", f)
				f.expectLoss(0, false)
			}
		}
	})
}

// The client's kernel sends a reset instead of a FIN.
func TestCloseWithUnreadInputReportsOnlyARealLoss(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(time.Hour)
		for _, readDelay := range []time.Duration{0, time.Minute} {
			f := user.openFlow(flowPlan{
				client: script{staysOpen: true, readDelay: time.Minute},
				origin: script{staysOpen: true, readDelay: readDelay, writeBytes: 10},
			})
			n.world.RunFor(time.Second)
			f.client.appendBytes(closedPeerBytes)
			f.waitUntil(maxStall, "the write", func() bool {
				count, _ := f.client.socket.GetUnacknowledgedBytes()
				return f.client.writtenBytes == closedPeerBytes && count == 0
			})
			f.client.endScript(nil)
			f.expectLoss(maxStall, readDelay > 0)
		}
	})
}
