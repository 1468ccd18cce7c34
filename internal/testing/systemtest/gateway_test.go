package systemtest

import (
	"bytes"
	"net/netip"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
)

// waitForService opens a flow every 250 ms, and returns the first that succeeds within timeout.
func (u *userNode) waitForService(timeout time.Duration) *flow {
	n := u.network
	n.t.Helper()
	u.allowFailures(timeout)
	for firstIndex, deadline := len(n.flows), n.world.Now().Add(timeout); ; {
		n.require(n.world.Now() < deadline, "no new flow succeeded within %v", timeout)
		u.openFlow(planDownload(1000))
		n.world.RunFor(250 * time.Millisecond)
		for _, f := range n.flows[firstIndex:] {
			if f.client.hasEOF {
				return f
			}
		}
	}
}

func TestNewFlowsUseAnotherGatewayWithinTenSeconds(t *testing.T) {
	cluster{gatewayCount: 3, nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		idle.gateway.Process.Kill()
		user.waitForService(maxStall)
		idle.client.expectReset(maxStall)
		n.world.RunFor(20 * time.Second)
		for _, r := range n.relays {
			n.require(r.getStatus().Registered && r.getStatus().Gateway != idle.gateway.ID, "relay %v did not move to another cell", r)
		}
	})
}

func TestRestartedGatewayResetsUnknownSessions(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		f := user.openIdleFlow()
		user.allowFailures(0)
		f.gateway.Start()
		f.client.appendBytes(100)
		f.expectEnd(5*time.Second, wire.ReasonSessionLost)
		user.waitForService(5 * time.Second)
	})
}

func TestFiveSecondGatewayPauseBreaksNothing(t *testing.T) {
	cluster{gatewayCount: 3}.runTransferTest(t, 3_000_000, func(n *network, f *flow) {
		idle := f.user.openIdleFlow()
		n.world.RunFor(500 * time.Millisecond)
		f.gateway.Process.Pause(5 * time.Second)
		f.expectSuccess(time.Minute)
		n.world.RunFor(time.Minute)
		idle.origin.expectDelivery(1000, time.Second)
		f.user.expectNoEviction()
	})
}

func TestDrainMovesNewFlowsAndBreaksNone(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		idle := user.openIdleFlow()
		idle.gateway.Post(idle.gateway.Machine.StartDrain)
		for index := range 60 {
			f := user.openFlow(planDownload(1000)).expectSuccess(3 * time.Second)
			n.require(index < 5 || f.gateway != idle.gateway, "a new flow used the draining gateway: %v", f)
			idle.origin.expectDelivery(10_000, time.Second)
			n.world.RunFor(time.Second)
		}
		user.restartSender()
		user.openFlow(planDownload(1000)).expectSuccess(maxStall)
	})
}

func TestRouteSelectsTheRegion(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		routed := n.addUser(user.link, sender.Route{Domain: originDomain, Region: "region-0"}, sender.Route{Domain: "b." + originDomain, Region: "region-1"})
		for index, subdomain := range []string{"ab.", "a.B."} {
			f := routed.openFlow(flowPlan{subdomain: subdomain}).expectSuccess(2 * time.Second)
			n.require(f.gateway == n.deployment.Gateways[index], "subdomain %q used gateway %d", subdomain, f.gateway.ID)
		}
	})
}

func TestRevocationEndsOnlyThatUsersSession(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		revoked, other := user.openIdleFlow(), n.addUser(user.link).openIdleFlow()
		previous := n.deployment.Manifest
		manifest := &identity.Manifest{
			Serial: previous.Serial + 1, RootKey: previous.RootKey, Gateways: previous.Gateways, Directories: previous.Directories,
			RevokedUsers: []wire.UserID{user.credential.Certificate.User},
		}
		user.allowFailures(time.Hour)
		revoked.gateway.Post(func(machine.Time) { revoked.gateway.Machine.SetManifest(manifest) })
		revoked.expectEnd(time.Minute, wire.ReasonUnauthorized)
		user.openFlow(idlePlan).expectEnd(maxStall, wire.ReasonUnauthorized)
		other.client.expectDelivery(1000, time.Second)
	})
}

func TestCredentialOfAnotherNetworkIsRefused(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		otherRoot, err := identity.GenerateNodeKey(n.entropy)
		n.requireNoError(err)
		user.credential, err = identity.IssueCredential(otherRoot.Signing, 1, n.entropy)
		n.requireNoError(err)
		user.restartSender()
		user.allowFailures(0)
		f := user.openFlow(idlePlan)
		f.expectEnd(2*time.Second, wire.ReasonUnauthorized)
		n.requireSafety(f.gateway == nil, "the gateway connected: %v", f)
	})
}

func TestReplayOfAllTrafficConnectsNothing(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		n.impairment.replay = 1
		user.restartSender()
		idle := user.openIdleFlow()
		for range 40 {
			user.openFlow(planUpload(3000)).expectSuccess(maxStall)
			n.world.RunFor(time.Second)
		}
		idle.client.expectDelivery(1000, time.Second)
	})
}

func TestDestinationAndUserAddressStayPrivate(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTest(t, func(n *network, user *userNode) {
		n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
			n.requireSafety(!bytes.Contains(datagram, []byte(originDomain)), "a datagram from %v shows the destination", source)
			n.requireSafety(getRole(destination) != roleGateway || getRole(source) == roleRelay && !bytes.Contains(datagram, user.link.Address.AsSlice()),
				"a datagram from %v shows the user's address to the gateway", source)
			return true
		}
		user.restartSender()
		user.openFlow(flowPlan{refusal: wire.ReasonEgressDenied})
		user.openFlow(flowPlan{origin: script{staysOpen: true, resetDelay: time.Second}}).client.expectReset(maxStall)
		log := user.log.String()
		n.requireSafety(log != "" && !strings.Contains(log, originDomain) && !strings.Contains(log, user.link.Address.String()), "log = %q", log)
	})
}

func TestFlowLimitsRefuseOnlyNewFlows(t *testing.T) {
	cluster{limits: gateway.Limits{MaxUserFlowCount: 2, MaxFlowCount: 3}}.runTest(t, func(n *network, user *userNode) {
		other := n.addUser(user.link)
		flows := []*flow{user.openIdleFlow(), user.openIdleFlow(), other.openIdleFlow()}
		user.allowFailures(0)
		user.openFlow(idlePlan).expectEnd(time.Second, wire.ReasonUserLimit)
		other.openFlow(idlePlan).expectEnd(time.Second, wire.ReasonOverloaded)
		for _, f := range flows {
			f.origin.expectDelivery(10_000, time.Second)
		}
		flows[0].client.endScript(errResetByScript)
		flows[0].origin.expectReset(time.Second)
		user.openIdleFlow()
	})
}

func TestUserRateLimit(t *testing.T) {
	cluster{limits: gateway.Limits{UserRate: wire.Mbit}}.runTransferTest(t, 2_000_000, func(n *network, f *flow) {
		other := n.addUser(f.user.link).openFlow(f.plan)
		for _, limited := range []*flow{f, other} {
			goodput := limited.expectSuccess(time.Minute).getGoodput() / wire.Kbit
			n.require(goodput >= 900 && goodput <= 1050, "goodput = %d kbit/s, expected about 1,000", goodput)
		}
	})
}

func TestRestartedGatewayAwaitsDirectory(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		restarted := n.deployment.Gateways[0]
		restarted.IsPartitioned = true
		restarted.Start()
		n.world.RunFor(maxStall)
		n.requireSafety(restarted.Machine.GetStatus().HandshakeCount == 0, "a handshake was answered with a manifest that may be old")
		restarted.IsPartitioned = false
		n.waitUntil(maxStall, "a new session", user.isConnected)
	})
}

// A gateway that has just returned has no relays until those of the failed one arrive, after 8 s.
func TestFailoverToAnEmptyCell(t *testing.T) {
	cluster{gatewayCount: 2}.runTest(t, func(n *network, user *userNode) {
		user.allowFailures(time.Minute)
		first := user.openIdleFlow().gateway
		first.Process.Kill()
		n.world.RunFor(12 * time.Second)
		first.Start()
		n.world.RunFor(2 * time.Second)
		user.openIdleFlow().gateway.Process.Kill()
		user.openFlow(idlePlan)
		n.world.RunFor(3 * time.Second)
		n.waitUntil(maxStall-3*time.Second, "a session with the other gateway", user.isConnected)
	})
}

func TestDelayedResponseCountsTowardTheStall(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		waiting, other := user.openIdleFlow(), user.openIdleFlow()
		user.allowFailures(0)
		n.world.Filter = func(_, _ netip.AddrPort, datagram []byte) bool { return len(datagram) < 1000 }
		waiting.origin.appendBytes(1000)
		n.world.RunFor(1200 * time.Millisecond)
		other.client.expectDelivery(1, time.Second)
		n.world.RunFor(50 * time.Millisecond)
		waiting.gateway.Process.Kill()
		waiting.client.expectReset(maxStall)
	})
}

func TestBusySessionReportsADeadGatewaySooner(t *testing.T) {
	cluster{}.runTransferTest(t, 30_000_000, func(n *network, f *flow) {
		f.user.allowFailures(0)
		n.world.RunFor(time.Second)
		f.gateway.Process.Kill()
		f.client.expectReset(8 * time.Second)
	})
}
