package systemtest

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

// sessionTimeout allows some slack beyond the documented minute.
const sessionTimeout = 70 * time.Second

func TestGatewayDeathResetsActiveAndIdleFlows(t *testing.T) {
	cluster{}.runTransferTest(t, 100_000_000, func(n *network, f *flow) {
		idle := f.user.openIdleFlow()
		n.world.RunFor(300 * time.Millisecond)
		f.user.allowFailures(0)
		f.gateway.Process.Kill()
		n.world.RunFor(maxStall)
		for _, a := range []*application{&f.client, &idle.client, &idle.origin} {
			a.expectReset(0)
		}
	})
}

func TestSenderDeathResetsBothEnds(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		f := user.openFlow(planUpload(100_000_000))
		n.world.RunFor(300 * time.Millisecond)
		user.process.Kill()
		f.client.expectReset(0)
		f.origin.expectReset(sessionTimeout)
		n.expectNoLeak()
	})
}

func TestShutdownResetsTheOtherEndAtOnce(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		first, second := user.openIdleFlow(), n.addUser(user.link).openIdleFlow()
		user.allowFailures(0)
		user.host.Post(user.sender.Close)
		first.expectEnd(time.Second, wire.ReasonShutdown)
		second.user.allowFailures(0)
		second.gateway.Post(second.gateway.Machine.Close)
		second.expectEnd(time.Second, wire.ReasonShutdown)
	})
}

func TestResetReachesTheOtherEnd(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for _, byteCount := range []int{0, 1000, 100_000_000} {
			resetting := script{writeBytes: byteCount, staysOpen: true, resetDelay: 200 * time.Millisecond}
			user.openFlow(flowPlan{client: idlePlan.client, origin: resetting}).client.expectReset(time.Second)
			user.openFlow(flowPlan{client: resetting, origin: idlePlan.origin}).origin.expectReset(time.Second)
		}
		n.expectNoLeak()
	})
}

func TestHalfClosedFlowStaysOpen(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		closing := script{writeBytes: 100_000}
		first := user.openFlow(flowPlan{client: closing, origin: idlePlan.origin})
		second := user.openFlow(flowPlan{client: idlePlan.client, origin: closing})
		n.world.RunFor(2 * sessionTimeout)
		for _, a := range []*application{&first.origin, &second.client} {
			n.require(a.hasEOF, "the half-close did not arrive: %v", a.flow)
			a.staysOpen = false
			a.appendBytes(100_000)
			a.flow.expectSuccess(2 * time.Second)
		}
	})
}

func TestFINIsWithheldUntilTheUploadIsDelivered(t *testing.T) {
	cluster{}.runTest(t, func(_ *network, user *userNode) {
		plan := flowPlan{client: script{writeBytes: 100_000}, origin: script{writeBytes: 10, readDelay: 20 * time.Second}}
		plan.originSocket.ReceiveBufferBytes = 1000
		user.openFlow(plan).expectSuccess(25 * time.Second)
		plan.origin.resetDelay = 5 * time.Second
		user.openFlow(plan).client.expectReset(7 * time.Second)
	})
}

func TestBlockedReaderAffectsNoOtherFlow(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		blocking := script{writeBytes: 3_000_000, readDelay: 20 * time.Second}
		blocked := user.openFlow(flowPlan{client: blocking, origin: blocking})
		n.world.RunFor(15 * time.Second)
		n.require(blocked.client.finTime == 0 && blocked.origin.finTime == 0, "no backpressure: %v", blocked)
		user.openFlow(planDownload(500_000)).expectSuccess(time.Second)
		user.openFlow(planUpload(500_000)).expectSuccess(time.Second)
		blocked.expectSuccess(time.Minute)
	})
}

func TestEachRefusalKeepsItsReason(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for reason := wire.ReasonConnectionRefused; reason <= wire.ReasonEgressDenied; reason++ {
			user.openFlow(flowPlan{refusal: reason}).expectEnd(time.Second, reason)
		}
		user.openFlow(flowPlan{refusal: wire.ReasonConnectTimeout, connectDelay: 12 * time.Second}).expectEnd(13*time.Second, wire.ReasonConnectTimeout)
		n.expectNoLeak()
	})
}

func TestAbortDuringConnectResetsTheOrigin(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		f := user.openFlow(flowPlan{connectDelay: time.Second})
		n.world.RunFor(500 * time.Millisecond)
		user.allowFailures(0)
		user.host.Post(f.handle.Abort)
		f.origin.expectReset(time.Second)
		n.expectNoLeak()
	})
}

func TestAddressChangeBreaksNoFlow(t *testing.T) {
	cluster{nat: wire.ReachabilityCone}.runTransferTest(t, 3_000_000, func(n *network, f *flow) {
		n.world.RunFor(500 * time.Millisecond)
		f.user.changeAddress(0)
		f.expectSuccess(time.Minute).expectGapAtMost(3 * time.Second)
		f.user.expectNoEviction()
	})
}

// At some of these delays the sender learns its new address before it notices the outage, so its first introductions are lost.
func TestAddressChangeRestoresEveryAttachment(t *testing.T) {
	t.Parallel()
	for delay := 100 * time.Millisecond; delay <= time.Second; delay += 100 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			cluster{nat: wire.ReachabilityCone, relayRate: 500 * wire.Kbit}.runTransferTest(t, 1_500_000, func(n *network, f *flow) {
				n.world.RunFor(delay)
				f.user.changeAddress(0)
				n.world.RunFor(maxEviction)
				f.user.expectNoEviction()
			})
		})
	}
}

// The changes exhaust the budget of receipt requests, each of which moves only one attachment.
func TestRepeatedAddressChangesEvictNoRelay(t *testing.T) {
	cluster{}.runTest(t, func(n *network, user *userNode) {
		for range 5 {
			user.changeAddress(0)
			for range 50 {
				user.openFlow(planDownload(20_000))
				n.world.RunFor(drawBetween(n, 0, 320*time.Millisecond))
			}
		}
		user.expectNoEviction()
	})
}

// The probes that went to the old addresses must not postpone those to the new one.
func TestPathsRecoverSoonAfterFrequentAddressChanges(t *testing.T) {
	cluster{relayCount: 9}.runTest(t, func(n *network, user *userNode) {
		upload := user.openFlow(planUpload(1 << 30))
		for range 16 {
			n.world.RunFor(drawBetween(n, 4*time.Second, 5*time.Second))
			user.changeAddress(time.Second)
		}
		// The relays can carry about 160 MB in that time.
		n.require(upload.origin.readBytes > 160_000_000/3, "%d bytes were delivered, expected over a third of the capacity", upload.origin.readBytes)
	})
}

// The relays answer at the old address during the pause, which must not cancel their renewal.
func TestAddressChangeDuringGatewayPauseBreaksNoFlow(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{time.Second, 1500 * time.Millisecond, 2 * time.Second} {
		for _, losesFirstResponses := range []bool{false, true} {
			t.Run(fmt.Sprint(delay, "_loss=", losesFirstResponses), func(t *testing.T) {
				cluster{relayCount: 4}.runTest(t, func(n *network, _ *userNode) {
					nat := link.NATConfig{Kind: drawOne(n, wire.ReachabilityCone, wire.ReachabilitySymmetric), Filtering: true}
					user := n.addUser(link.Config{Delay: 2 * time.Millisecond, NAT: nat})
					oldAddress := user.link.Address
					n.countSentDatagrams(user, func(datagram []byte) bool {
						return losesFirstResponses && user.link.Address == oldAddress && wire.Type(datagram[0]) == wire.TypeAddressResponse
					})
					f := user.openFlow(planUpload(5_000_000))
					n.world.RunFor(2 * time.Second)
					n.deployment.Gateways[0].Process.Pause(2500 * time.Millisecond)
					n.world.RunFor(delay)
					user.changeAddress(0)
					f.expectSuccess(time.Minute).expectGapAtMost(maxHarmlessOutage)
				})
			})
		}
	}
}

func TestIdleFlowSurvivesLocalOutage(t *testing.T) {
	t.Parallel()
	for name, interrupt := range map[string]func(*userNode, time.Duration){"link": (*userNode).changeAddress, "suspend": (*userNode).pauseSender} {
		for _, nat := range []wire.Reachability{wire.ReachabilityPublic, wire.ReachabilityCone} {
			t.Run(name+"_"+nat.String(), func(t *testing.T) {
				cluster{nat: nat}.runTest(t, func(n *network, user *userNode) {
					idle := user.openIdleFlow()
					for _, outage := range []time.Duration{5 * time.Second, 20 * time.Second, 50 * time.Second, 2 * time.Minute} {
						n.logEvent("outage of %v", outage)
						if outage > sessionTimeout {
							user.allowFailures(0)
						}
						interrupt(user, outage)
						n.world.RunFor(outage)
						user.openFlow(planDownload(1000)).expectSuccess(3 * time.Second)
						if outage < sessionTimeout {
							idle.origin.expectDelivery(1000, 2*time.Second)
						}
						n.world.RunFor(30 * time.Second)
					}
					idle.client.expectReset(0)
				})
			})
		}
	}
}

// Keepalives still pass, so only the flow's own stall timer can report this fault.
func TestFlowIsReportedBrokenWhenOnlySmallPacketsPass(t *testing.T) {
	behavior := dropEverything
	behavior.MinAffectedSize = 700
	cluster{behavior: behavior}.runTransferTest(t, 100_000_000, func(n *network, f *flow) {
		n.world.RunFor(300 * time.Millisecond)
		for _, r := range n.relays {
			r.isHostile = true
		}
		f.user.allowFailures(0)
		f.client.expectReset(maxStall)
	})
}
