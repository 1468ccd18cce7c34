package systemtest

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/seeded"
)

func TestIdleFlowSurvivesUplinkOutageBesideADownload(t *testing.T) {
	runIdleFlowTest(t, 20, 200*time.Millisecond, checkUplinkOutageDuringDownload)
}

func TestIdleFlowSurvivesUplinkOutageBesidePushes(t *testing.T) {
	runIdleFlowTest(t, 20, 200*time.Millisecond, func(n *network, idle *flow) {
		pushed, outage := idle.user.openIdleFlow(), drawBetween(n, 8*time.Second, 30*time.Second)
		idle.user.allowFailures(0)
		n.logEvent("outage of %v", outage)
		idle.user.dropOutbound(outage)
		for range (outage + maxStall) / time.Second {
			if pushed.origin.err == nil {
				pushed.origin.appendBytes(100)
			}
			n.world.RunFor(time.Second)
		}
		idle.expectEcho()
	})
}

func TestIdleFlowSurvivesOutageWithFewRelays(t *testing.T) {
	t.Parallel()
	for _, relayCount := range []int{1, 2} {
		t.Run(fmt.Sprint("relays=", relayCount), func(t *testing.T) { runIdleFlowTest(t, relayCount, 200*time.Millisecond, checkLinkOutage) })
	}
}

func checkLinkOutage(n *network, idle *flow) {
	n.world.RunFor(drawBetween(n, 0, 2*time.Minute))
	outage := drawBetween(n, 4*time.Second, time.Minute)
	n.logEvent("outage of %v", outage)
	idle.user.partitionLink(outage)
	n.world.RunFor(outage + maxStall)
	idle.expectEcho()
}

func checkPushAfterDeathOfAllRelays(n *network, idle *flow) {
	idle.user.allowFailures(0)
	for _, r := range n.relays {
		r.process.Kill()
	}
	idle.origin.appendBytes(1000)
	idle.client.expectReset(2 * maxStall)
}

func TestDeathOfTwoRelaysWithoutDirectoryIsNoLocalOutage(t *testing.T) {
	runIdleFlowTest(t, 2, 200*time.Millisecond, func(n *network, idle *flow) {
		n.deployment.Directories[0].Process.Kill()
		n.world.RunFor(time.Minute)
		checkPushAfterDeathOfAllRelays(n, idle)
	})
}

// blockedHost reaches only relays, as a sender on the TCP fallback does.
type blockedHost struct{ machine.Host }

func (blockedHost) IsUDPBlocked() bool { return true }

func (h blockedHost) Send(destination netip.AddrPort, datagram []byte) {
	if getRole(destination) == roleRelay {
		h.Host.Send(destination, datagram)
	}
}

// outageDirectory holds the answers to lookups until the user's link returns.
type outageDirectory struct {
	*deployment.DirectoryClient
	user *userNode
}

func (d outageDirectory) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	world := d.user.network.world
	world.Schedule(max(d.user.unavailableUntil.Sub(world.Now()), 0), func(machine.Time) { d.DirectoryClient.Lookup(request, done) })
}

// Only the pending lookups pass between the outages, as if the relays' TCP connections were in retransmission backoff.
func checkLookupBetweenLinkOutages(n *network, idle *flow) {
	for range 2 {
		outage := drawBetween(n, 7*time.Second, 25*time.Second)
		n.logEvent("outage of %v", outage)
		idle.user.partitionLink(outage)
		n.world.RunFor(outage)
	}
	n.world.RunFor(maxStall)
	idle.expectEcho()
}

func TestSenderWithoutUDPTellsDeadRelaysFromItsOwnOutage(t *testing.T) {
	t.Parallel()
	for name, check := range map[string]func(*network, *flow){
		"relays": checkPushAfterDeathOfAllRelays, "link": checkLinkOutage, "brief-return": checkLookupBetweenLinkOutages,
	} {
		t.Run(name, func(t *testing.T) {
			runTestWithoutUDP(t, check)
		})
	}
}

func runTestWithoutUDP(t *testing.T, check func(*network, *flow)) {
	runSeeds(t, 10, buildTestWithoutUDP(check))
}

func buildTestWithoutUDP(check func(*network, *flow)) func(*testing.T, uint64) {
	return func(t *testing.T, seed uint64) {
		n := newNetwork(t, networkConfig{seed: seed})
		n.addMixedRelays(drawOne(n, 4, 12, 60))
		user := n.addUser(link.Config{Delay: drawBetween(n, 10*time.Millisecond, 300*time.Millisecond)})
		user.process.Kill()
		user.startProcess()
		user.directory.Process, user.directory.Host = user.process, user.host
		masks := user.startMaskLayer()
		user.sender = sender.New(blockedHost{masks}, sender.Config{
			Masks: masks, Credential: user.credential, Manifest: n.deployment.Manifest, Seed: deployment.DrawSeed(n.entropy), Directory: outageDirectory{user.directory, user},
		})
		masks.SetMachine(user.sender)
		n.waitUntil(maxStall, "the first session", user.isConnected)
		idle := user.openIdleFlow()
		n.world.RunFor(drawBetween(n, 5*time.Second, time.Minute))
		check(n, idle)
	}
}

func TestSenderWithoutUDPReportsAPushAfterItsRelaysDiedInAnOutage(t *testing.T) {
	seeded.MarkKnownBug(t, "rollback-4", "violation: (stall|timeout)")
	runTestWithoutUDP(t, func(n *network, idle *flow) {
		const outage = 8 * time.Second
		idle.user.partitionLink(outage)
		n.world.RunFor(outage)
		checkPushAfterDeathOfAllRelays(n, idle)
	})
}
