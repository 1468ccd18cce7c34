package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func (u *userNode) getFastOpen() sender.FastOpen {
	if u.repliesEarlyToTLS {
		return sender.FastOpenTLS
	}
	return sender.SelectFastOpen(u.usesFastOpen)
}

// addProxyUser returns a connected user behind longLinkDelay whose sender has the default of lirra sender.
func (n *network) addProxyUser() *userNode {
	user := n.addUser(link.Config{Delay: longLinkDelay})
	user.usesFastOpen, user.repliesEarlyToTLS = true, true
	user.restartSender()
	n.waitUntil(time.Minute, "the session", user.isConnected)
	n.world.RunFor(3 * time.Second)
	return user
}

// openTLSFlow opens a flow as the proxy does for a TLS target, and reports whether the reply preceded the open's arrival.
func (u *userNode) openTLSFlow(plan flowPlan) (_ *flow, isEarly bool) {
	f := earlyFlow{u.addFlow(plan)}
	f.isEarly = true
	u.host.Post(func(now machine.Time) {
		f.handle = u.sender.Open(now, f.getTarget(), f)
		f.firstAttempt = f.handle.Flow
		f.handle.AllowEarlyReply()
	})
	u.network.world.RunFor(longLinkDelay / 2)
	return f.flow, f.client.socket != nil
}

func TestOnlyTLSFlowsGetAnEarlyReplyByDefault(t *testing.T) {
	cluster{}.runTest(t, func(n *network, _ *userNode) {
		user := n.addProxyUser()
		for range 20 {
			tls, isEarly := user.openTLSFlow(planUpload(500))
			n.require(isEarly, "no early reply: %v", tls)
			plain := user.openFlow(planUpload(500))
			n.world.RunFor(longLinkDelay)
			n.require(plain.client.socket == nil, "a reply preceded the gateway's answer: %v", plain)
			tls.expectSuccess(maxStall)
			plain.expectSuccess(maxStall)
		}
	})
}

func TestOpensAfterAnOverdueOneMoveToTheStandby(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, _ *userNode) {
		user := n.addProxyUser()
		// The gateway that dies must be the one in use, so the sender's move to its nearest region has to be over.
		n.world.RunFor(20 * time.Second)
		user.openTLSFlow(idlePlan)
		n.world.RunFor(time.Second)
		first, _ := user.openTLSFlow(planUpload(500))
		dead := first.expectSuccess(maxStall).gateway
		n.world.RunFor(time.Second)
		user.allowFailures(0)
		dead.Process.Kill()
		lost, isEarly := user.openTLSFlow(planUpload(500))
		n.require(isEarly, "no early reply just after the gateway's death: %v", lost)
		n.world.RunFor(5 * longLinkDelay)
		moved, isEarly := user.openTLSFlow(planUpload(500))
		n.require(!isEarly, "an early reply followed an overdue open: %v", moved)
		n.require(moved.expectSuccess(maxStall).gateway != dead, "the open did not move: %v", moved)
		lost.client.expectReset(maxStall)
		n.require(lost.origin.socket == nil && lost.result.Reason != wire.ReasonNone, "the flow with an early reply has moved: %v", lost)
	})
}

func TestSaturatedCellRevokesOpenCredits(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		// Only even network seeds have pooled relay state, which measures the load.
		n := newNetwork(t, networkConfig{seed: 2 * seed})
		for range 8 {
			n.addRelay(link.Config{}, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		user, users := n.addProxyUser(), []*userNode{}
		for range 24 {
			users = append(users, n.addUser(link.Config{}))
		}
		for _, heavy := range users {
			n.waitUntil(time.Minute, "the session", heavy.isConnected)
		}
		isRefused := func(f *flow) bool { return f.result != nil && f.result.Reason == wire.ReasonOverloaded }
		for index := 0; !slices.ContainsFunc(n.flows, isRefused); index++ {
			n.require(index < 1000, "no refusal among %d opens", index)
			users[index%len(users)].openFlow(planDownload(2_000_000))
			n.world.RunFor(40 * time.Millisecond)
		}
		n.world.RunFor(time.Second)
		f, isEarly := user.openTLSFlow(planUpload(500))
		n.require(!isEarly, "an early reply in a saturated cell: %v", f)
	})
}
