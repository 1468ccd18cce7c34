package systemtest

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
)

func (u *userNode) setManifest(manifest *identity.Manifest) {
	u.host.Post(func(machine.Time) { u.sender.SetManifest(manifest) })
}

func TestGatewayThatLeavesARequiredRegionGetsNoNewFlows(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		user.region = "region-0"
		user.restartSender()
		idle := user.openIdleFlow()
		setRegions := func(first, second string) {
			manifest := *n.deployment.Manifest
			manifest.Gateways = slices.Clone(manifest.Gateways)
			manifest.Gateways[0].Region, manifest.Gateways[1].Region, n.deployment.Manifest = first, second, &manifest
			user.setManifest(&manifest)
		}
		setRegions("region-1", "region-1")
		user.allowFailures(time.Second)
		user.openFlow(planDownload(100)).expectEnd(time.Second, wire.ReasonGatewayUnreachable)
		idle.origin.expectDelivery(1000, maxStall)
		setRegions("region-1", "region-0")
		n.require(user.waitForService(maxStall).gateway == n.deployment.Gateways[1], "the flow left outside its region")
	})
}

func TestFirstFlowOfARouteNeedsNoDirectory(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		user.region, user.routes = "region-0", []sender.Route{{Domain: originDomain, Region: "region-1"}}
		user.restartSender()
		n.world.RunFor(5 * time.Second)
		n.deployment.Directories[0].Process.Kill()
		n.world.RunFor(drawOne(n, time.Second, 6*time.Minute))
		n.require(user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway == n.deployment.Gateways[1], "the flow left outside its region")
	})
}

func TestFailoverReturnsToThePreviousGatewayWithoutADirectory(t *testing.T) {
	t.Parallel()
	for name, keepsFlow := range map[string]bool{"connected": true, "disconnected": false} {
		t.Run(name, func(t *testing.T) {
			cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
				first := user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway
				if keepsFlow {
					user.openIdleFlow()
				}
				n.deployment.Directories[0].Process.Kill()
				first.Process.Pause(4 * time.Second)
				second := user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway
				n.require(second != first, "the pause caused no failover")
				n.world.RunFor(20 * time.Second)
				second.Process.Kill()
				user.waitForService(maxStall)
			})
		})
	}
}

func TestUnansweredOpenSurvivesAQuickGatewayRestart(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		restarted := user.openFlow(planDownload(100)).expectSuccess(maxStall).gateway
		restarted.Process.Kill()
		f := user.openFlow(planDownload(100))
		n.world.RunFor(50 * time.Millisecond)
		restarted.Start()
		f.expectSuccess(maxStall)
	})
}

// Only the answer to a lookup tells a sender of a newer manifest.
func TestFailoverToAGatewayThatTheSenderDoesNotKnowYet(t *testing.T) {
	cluster{gatewayCount: 2, relayCount: 140}.runTest(t, func(n *network, user *userNode) {
		current, earlier, replica := n.deployment.Manifest, *n.deployment.Manifest, n.deployment.Directories[0]
		earlier.Gateways, n.deployment.Manifest = earlier.Gateways[:1], &earlier
		user.restartSender()
		user.openFlow(planDownload(100)).expectSuccess(maxStall)
		n.deployment.Manifest = current
		n.world.RunFor(20 * time.Second)
		n.deployment.Gateways[0].Process.Kill()
		lookupCount, f := replica.LookupCount, user.openFlow(planDownload(100))
		n.waitUntil(maxStall/2, "a lookup", func() bool { return replica.LookupCount > lookupCount })
		n.world.RunFor(time.Second)
		user.setManifest(current)
		f.expectSuccess(maxStall/2 - time.Second)
	})
}

func TestSenderWithADeadGatewayIsNotIdle(t *testing.T) {
	cluster{relayCount: 8}.runTest(t, func(n *network, user *userNode) {
		n.deployment.Gateways[0].Process.Kill()
		n.world.RunFor(6 * time.Minute)
		cause := user.getStatus().LastError
		n.require(strings.HasPrefix(cause, "no relay"), "the status is %q, expected the failure", cause)
	})
}
