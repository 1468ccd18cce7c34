package systemtest

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// isPartitioned reports whether a partition of a user's link drops a datagram now.
func (n *network) isPartitioned(source, destination netip.AddrPort) bool {
	return slices.ContainsFunc(n.users, func(u *userNode) bool {
		return source.Addr() == u.link.Address && n.world.Now() < u.outboundDownUntil || destination.Addr() == u.link.Address && n.world.Now() < u.inboundDownUntil
	})
}

func (u *userNode) dropInbound(duration time.Duration) {
	u.markUnavailable(duration)
	u.inboundDownUntil = u.unavailableUntil
}

func (u *userNode) dropOutbound(duration time.Duration) {
	u.markUnavailable(duration)
	u.outboundDownUntil = u.unavailableUntil
}

func (u *userNode) partitionLink(duration time.Duration) {
	u.dropInbound(duration)
	u.dropOutbound(duration)
}

var localOutages = map[string]func(*userNode, time.Duration){
	"partition": (*userNode).partitionLink, "inbound": (*userNode).dropInbound, "outbound": (*userNode).dropOutbound,
	"address": (*userNode).changeAddress, "pause": (*userNode).pauseSender,
}

// In a cell this small no unused relay can replace the restricted paths.
func TestNewFlowWorksSoonAfterLocalOutage(t *testing.T) {
	t.Parallel()
	for name, interrupt := range localOutages {
		for _, outage := range []time.Duration{7 * time.Second, 12 * time.Second, 15 * time.Second, 35 * time.Second} {
			t.Run(fmt.Sprint(name, "_", outage), func(t *testing.T) {
				cluster{relayCount: 6, relayRate: 500 * wire.Kbit}.runTest(t, func(n *network, user *userNode) {
					for range 2 {
						user.openFlow(drawOne(n, planDownload, planUpload)(1_000_000))
					}
					user.allowFailures(0)
					n.world.RunFor(time.Second)
					interrupt(user, outage)
					n.world.RunFor(outage)
					user.openFlow(flowPlan{client: script{writeBytes: 3000}, origin: script{writeBytes: 3000}}).expectSuccess(3 * time.Second)
				})
			})
		}
	}
}

func TestIdleFlowSurvivesOneMinuteWithoutLink(t *testing.T) {
	t.Parallel()
	for name, interrupt := range localOutages {
		t.Run(name, func(t *testing.T) {
			cluster{}.runTest(t, func(n *network, user *userNode) {
				idle := user.openIdleFlow()
				n.world.RunFor(drawBetween(n, 5*time.Second, 10*time.Second))
				interrupt(user, time.Minute)
				n.world.RunFor(time.Minute + maxStall)
				idle.origin.expectDelivery(1000, 2*time.Second)
			})
		})
	}
}

func TestLossBurstIsNotTakenForLocalOutage(t *testing.T) {
	cluster{nat: wire.ReachabilityCone, relayCount: 4}.runTest(t, func(n *network, user *userNode) {
		idle, burstLength := user.openIdleFlow(), 32
		user.allowFailures(0)
		n.world.Filter = func(_, destination netip.AddrPort, datagram []byte) bool {
			if wire.Type(datagram[0]).IsForwarded() {
				return false
			}
			if getRole(destination) == roleUser {
				burstLength--
				return burstLength < 0
			}
			return true
		}
		idle.origin.appendBytes(1000)
		idle.client.expectReset(maxStall)
	})
}

func TestDegradedGatewayWithLocalOutages(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, seed uint64) {
		n := newNetworkWithBlackholes(t, seed, 0, 150, 300, 700)
		for _, delay := range []time.Duration{drawBetween(n, 15*time.Second, 25*time.Second), drawBetween(n, 45*time.Second, 55*time.Second)} {
			n.world.Schedule(delay, func(machine.Time) {
				name, outage := drawOne(n, slices.Sorted(maps.Keys(localOutages))...), drawBetween(n, 0, 20*time.Second)
				n.logEvent("%s outage of %v", name, outage)
				localOutages[name](n.users[0], outage)
			})
		}
		n.runDegradedGateway()
	})
}

// The relay's first drops are datagrams that were on the uplink when the pause began, so the sender resumes without any sign of them.
func TestPausedSenderSendsNoDataIntoANewBlackhole(t *testing.T) {
	t.Parallel()
	for _, pause := range []time.Duration{8 * time.Second, 14 * time.Second, 16 * time.Second, 30 * time.Second} {
		for _, minAffectedSize := range []int{0, 700} {
			behavior := dropEverything
			behavior.MinAffectedSize = minAffectedSize
			t.Run(fmt.Sprint(pause, "_size=", minAffectedSize), func(t *testing.T) {
				cluster{behavior: behavior, relayCount: 4}.runTest(t, func(n *network, user *userNode) {
					user.allowFailures(pause)
					user.openFlow(planUpload(100_000_000))
					n.world.RunFor(time.Second)
					offeredBytes := user.host.GetCounters(user.process.Now()).PeerBytes
					n.world.RunUntil(time.Second, func() bool {
						return user.host.GetCounters(user.process.Now()).PeerBytes > offeredBytes+wire.MaxDatagramSize
					})
					for _, r := range n.relays {
						r.isHostile = true
					}
					user.pauseSender(pause)
					n.world.RunFor(time.Second)
					n.require(user.host.TransmitDue(0) == machine.Never, "the uplink holds datagrams during the pause")
					for _, r := range n.relays {
						r.isHostile = r.drops[user.label] != nil
					}
					n.require(slices.ContainsFunc(n.relays, func(r *relayNode) bool { return r.isHostile }), "no relay dropped a datagram")
					n.world.RunFor(pause - time.Second)
					user.allowFailures(time.Second)
					user.openFlow(planUpload(2_000_000))
					n.world.RunFor(2 * maxEviction)
				})
			})
		}
	}
}

// Many overdue flows make acknowledgments larger than a small packet.
func TestNewFlowWorksSoonAfterRepeatedOutagesWithManyFlows(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"partition", "inbound", "outbound"} {
		t.Run(name, func(t *testing.T) {
			cluster{relayCount: 9, relayRate: 4 * wire.Mbit}.runTest(t, func(n *network, user *userNode) {
				const stepDuration, activeFlowCount = time.Second / 6, 15
				user.allowFailures(2 * time.Minute)
				runLoad := func(duration time.Duration) {
					for range duration / stepDuration {
						user.openFlow(idlePlan)
						for _, f := range n.flows[max(len(n.flows)-activeFlowCount, 0):] {
							if f.client.socket != nil && !f.isResolved() {
								drawOne(n, &f.client, &f.origin).appendBytes(drawOne(n, 100, 1000, 20_000))
							}
						}
						n.world.RunFor(stepDuration)
					}
				}
				runLoad(5 * time.Second)
				for _, outage := range []time.Duration{7 * time.Second, drawBetween(n, 12*time.Second, 17*time.Second), 25 * time.Second} {
					n.logEvent("outage of %v", outage)
					localOutages[name](user, outage)
					runLoad(outage + stepDuration)
					f := user.openFlow(idlePlan)
					runLoad(3*time.Second - stepDuration)
					n.require(f.client.socket != nil, "no connection 3 s after an outage of %v: %v", outage, f)
					runLoad(5 * time.Second)
				}
			})
		})
	}
}

// A laptop that resumes on another network first reads the acknowledgments that waited in its socket.
func TestAddressChangeDuringPauseIsNoticedAtOnce(t *testing.T) {
	cluster{relayCount: 9}.runTest(t, func(n *network, user *userNode) {
		upload := user.openFlow(planUpload(1_000_000))
		n.world.RunFor(drawBetween(n, 100*time.Millisecond, 300*time.Millisecond))
		const pause = 5 * time.Second
		user.pauseSender(pause)
		n.world.RunFor(pause / 2)
		user.partitionLink(pause/2 + 10*time.Millisecond)
		n.world.RunFor(pause/2 + 10*time.Millisecond)
		user.changeAddress(0)
		user.openFlow(planDownload(1000)).expectSuccess(3 * time.Second)
		upload.expectSuccess(maxStall)
	})
}
