package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const longLinkDelay = 100 * time.Millisecond

// earlyFlow is a flow whose client has a socket before the origin has accepted.
type earlyFlow struct{ *flow }

func (f earlyFlow) connectClient() machine.Socket {
	local, remote := simulation.NewSocketPair(f.senderProcess, f.network.applications, simulation.SocketConfig{})
	f.client.startScript(remote)
	return senderSocket{local, f.flow}
}

func (f earlyFlow) HandleFlowOpened(now machine.Time, handle *flows.Flow) {
	if f.client.socket == nil {
		f.hasMovedBeforeFastOpen = handle != f.firstAttempt && handle.HasOpenCredit()
		handle.Attach(now, f.connectClient())
	}
}

func (f earlyFlow) HandleFlowClosed(now machine.Time, result flows.Result) {
	result.Opened = f.client.socket != nil
	f.flow.HandleFlowClosed(now, result)
}

// openEarlyFlow attaches the client at once, or with FastOpen when the sender reports success.
func (u *userNode) openEarlyFlow(plan flowPlan) *flow {
	f := earlyFlow{u.addFlow(plan)}
	f.isEarly = true
	u.host.Post(func(now machine.Time) {
		f.handle = u.sender.Open(now, f.getTarget(), f)
		if f.firstAttempt = f.handle.Flow; !u.usesFastOpen {
			f.handle.Attach(now, f.connectClient())
		}
	})
	return f.flow
}

// runEarlyDataTest is runTest for a user behind longLinkDelay, with and without FastOpen.
func (c cluster) runEarlyDataTest(t *testing.T, lossFraction float64, test func(n *network, user *userNode)) {
	t.Parallel()
	for name, usesFastOpen := range map[string]bool{"attached": false, "fast_open": true} {
		t.Run(name, func(t *testing.T) {
			c.runTest(t, func(n *network, _ *userNode) {
				user := n.addUser(link.Config{Delay: longLinkDelay, LossFraction: lossFraction, LossBurstPackets: 2})
				user.usesFastOpen = usesFastOpen
				user.restartSender()
				n.waitUntil(time.Minute, "the session", user.isConnected)
				n.world.RunFor(3 * time.Second)
				test(n, user)
			})
		})
	}
}

func TestEarlyDataIsAnsweredInOneRoundTrip(t *testing.T) {
	cluster{}.runEarlyDataTest(t, 0, func(n *network, user *userNode) {
		for range 3 * flows.OpenCreditCount {
			f := user.openEarlyFlow(planUpload(500))
			f.waitUntil(3*longLinkDelay, "the response", func() bool { return f.client.readBytes == f.origin.writeBytes })
			f.expectSuccess(time.Second)
		}
		user.allowFailures(0)
		user.openEarlyFlow(flowPlan{client: script{writeBytes: 500}, refusal: wire.ReasonConnectionRefused}).client.expectReset(3 * longLinkDelay)
		n.expectNoLeak()
	})
}

func TestEarlyDataSurvivesLossAndSlowConnects(t *testing.T) {
	cluster{}.runEarlyDataTest(t, 0.08, func(n *network, user *userNode) {
		for range 60 {
			plan := planUpload(drawOne(n, 0, 500, 3000, 40_000))
			plan.connectDelay = drawOne(n, 0, 2*time.Second)
			user.openEarlyFlow(plan).expectSuccess(30 * time.Second)
		}
		n.expectNoLeak()
	})
}

// dialOrigin fails the test at a second connect.
func TestEarlyDataIsNotRepeatedAtAnotherGateway(t *testing.T) {
	cluster{gatewayCount: 2}.runEarlyDataTest(t, 0, func(n *network, user *userNode) {
		// The gateway that pauses must be the one in use, so the sender's move to its nearest region has to be over.
		n.world.RunFor(20 * time.Second)
		paused := user.openEarlyFlow(planUpload(500)).expectSuccess(time.Second).gateway
		user.allowFailures(maxStall)
		paused.Process.Pause(7 * time.Second)
		f := user.openEarlyFlow(planUpload(500))
		n.world.RunFor(3 * time.Second)
		later := user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall)
		n.world.RunFor(sessionTimeout)
		n.require(later.gateway != paused, "the sender did not fail over: %v", later)
		n.requireSafety(f.gateway == nil || f.gateway == paused, "early data was repeated at another gateway: %v", f)
		n.require(f.isEnded(), "expected an end at the paused gateway: %v", f)
	})
}

func TestOpensLostInAnOutageKeepNoCredit(t *testing.T) {
	cluster{}.runEarlyDataTest(t, 0, func(n *network, user *userNode) {
		user.changeAddress(maxStall)
		user.allowFailures(0)
		for range flows.OpenCreditCount {
			user.openEarlyFlow(planUpload(500))
		}
		n.world.RunFor(3 * maxStall)
		user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall)
		f := user.openEarlyFlow(planUpload(500))
		f.waitUntil(3*longLinkDelay, "the response", func() bool { return f.client.readBytes == f.origin.writeBytes })
	})
}

// An open without a credit carries no data, so it can move. The next gateway's credit then opens it before that gateway connects.
func TestMovedOpenSendsEarlyDataOnlyToTheSecondGateway(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		// The routes keep a session with credits at each gateway.
		user.usesFastOpen, user.routes = true, []sender.Route{{Domain: "a.example", Region: "region-0"}, {Domain: "b.example", Region: "region-1"}}
		user.restartSender()
		first := user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall).gateway
		n.world.RunFor(time.Second)
		user.allowFailures(0)
		user.dropInbound(500 * time.Millisecond)
		for range flows.OpenCreditCount {
			user.openEarlyFlow(idlePlan)
		}
		f := user.openEarlyFlow(planUpload(500))
		f.waitUntil(400*time.Millisecond, "the first connect", func() bool { return f.origin.socket != nil })
		withdrawn := f.origin.socket
		first.Process.Kill()
		f.expectSuccess(maxStall)
		n.require(f.gateway != first && withdrawn.GetReceivedBytes() == 0, "expected bytes only at the second gateway: %v", f)
	})
}
