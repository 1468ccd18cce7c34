package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/transport"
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

func (f earlyFlow) HandleFlowOpened(now machine.Time, handle *transport.Flow) {
	if f.client.socket == nil {
		handle.Attach(now, f.connectClient())
	}
}

func (f earlyFlow) HandleFlowClosed(now machine.Time, result transport.FlowResult) {
	result.Opened = f.client.socket != nil
	f.flow.HandleFlowClosed(now, result)
}

// openEarlyFlow attaches the client at once, or with FastOpen when the sender reports success.
func (u *userNode) openEarlyFlow(plan flowPlan) *flow {
	f := earlyFlow{u.addFlow(plan)}
	f.isEarly = true
	u.host.Post(func(now machine.Time) {
		if f.handle = u.sender.Open(now, f.getTarget(), f); !u.usesFastOpen {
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
		for range 3 * transport.OpenCreditCount {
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
		paused := user.openEarlyFlow(planUpload(500)).expectSuccess(time.Second).gateway
		user.allowFailures(maxStall)
		paused.Process.Pause(7 * time.Second)
		f := user.openEarlyFlow(planUpload(500))
		n.world.RunFor(3 * time.Second)
		later := user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall)
		n.world.RunFor(sessionTimeout)
		n.require(later.gateway != paused, "the sender did not fail over: %v", later)
		n.require(f.isEnded() && (f.gateway == nil || f.gateway == paused), "expected an end at the paused gateway: %v", f)
	})
}

func TestOpensLostInAnOutageKeepNoCredit(t *testing.T) {
	cluster{}.runEarlyDataTest(t, 0, func(n *network, user *userNode) {
		user.changeAddress(maxStall)
		user.allowFailures(0)
		for range transport.OpenCreditCount {
			user.openEarlyFlow(planUpload(500))
		}
		n.world.RunFor(3 * maxStall)
		user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall)
		f := user.openEarlyFlow(planUpload(500))
		f.waitUntil(3*longLinkDelay, "the response", func() bool { return f.client.readBytes == f.origin.writeBytes })
	})
}
