package systemtest

import (
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/wire"
)

// degradation describes what happens to the forwarded datagrams in one direction of a gateway's link.
type degradation struct {
	lossFraction, largeLossFraction float64
	delay, jitter                   time.Duration
}

func (n *network) drawDegradation() degradation {
	return degradation{
		lossFraction: drawOne(n, 0, 0.1, 0.3, 0.6, 0.9), largeLossFraction: drawOne(n, 0, 0, 0.5, 0.95),
		delay: drawBetween(n, 0, drawOne(n, 0, time.Second, 5*time.Second)), jitter: drawOne(n, 0, 0, time.Second),
	}
}

func (n *network) degradeGatewayLink(inbound, outbound degradation) {
	n.logEvent("gateway link: inbound %+v, outbound %+v", inbound, outbound)
	n.world.Filter = func(source, destination netip.AddrPort, datagram []byte) bool {
		applied := inbound
		if getRole(source) == roleGateway {
			applied = outbound
		}
		if getRole(source) != roleGateway && getRole(destination) != roleGateway || !wire.Type(datagram[0]).IsForwarded() {
			return true
		}
		if !n.drawChance(applied.lossFraction) && (len(datagram) < 400 || !n.drawChance(applied.largeLossFraction)) {
			n.injectLater(applied.delay+drawBetween(n, 0, applied.jitter), source, destination, datagram)
		}
		return false
	}
}

// The periodic checks fail if any flow stalls, or any eviction takes, for longer than promised.
func TestDegradedGatewayKeepsThePromises(t *testing.T) {
	runSeeds(t, 200, func(t *testing.T, seed uint64) {
		const stepDuration, stepCount = 250 * time.Millisecond, 280
		n := newNetwork(t, networkConfig{seed: seed})
		// An open waits up to 9 s for a session, and 15 s for an answer once the gateway has confirmed it.
		n.maxOpenDuration = 25 * time.Second
		n.addRandomRelays()
		user := n.addUser(n.drawLink(4*wire.Mbit, 20*wire.Mbit))
		flows := make([]*flow, drawOne(n, 1, 4, 30))
		for index := range flows {
			flows[index] = user.openIdleFlow()
		}
		user.allowFailures(stepCount*stepDuration + maxStall)
		pauseChance := drawOne(n, 0, 0.03, 0.1)
		for step := range stepCount {
			if step == 0 || n.drawChance(0.02) {
				n.degradeGatewayLink(n.drawDegradation(), n.drawDegradation())
			}
			if n.drawChance(pauseChance) {
				duration := drawBetween(n, 0, 5*time.Second)
				n.logEvent("pause the gateway for %v", duration)
				n.deployment.Gateways[0].Process.Pause(duration)
			}
			switch index := n.random.IntN(len(flows)); {
			case flows[index].isResolved():
				flows[index] = user.openFlow(idlePlan)
			case flows[index].client.socket != nil && n.drawChance(0.05*float64(len(flows))):
				drawOne(n, &flows[index].client, &flows[index].origin).appendBytes(drawOne(n, 80, 1000, 5000, 60_000))
			}
			n.world.RunFor(stepDuration)
		}
		n.degradeGatewayLink(degradation{}, degradation{})
		n.world.RunFor(2 * maxStall)
	})
}
