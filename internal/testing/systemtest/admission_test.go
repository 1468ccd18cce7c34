package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func TestOpensWaitAtTheFlowLimitOnlyWhileFlowsEnd(t *testing.T) {
	const maxFlowCount = 20
	cluster{limits: gateway.Limits{MaxFlowCount: maxFlowCount}}.runTest(t, func(n *network, user *userNode) {
		plan := planDownload(5000)
		plan.connectDelay = 200 * time.Millisecond
		for range 6 * maxFlowCount {
			user.openFlow(plan)
		}
		for _, f := range n.flows {
			f.expectSuccess(5 * time.Second)
		}
		for range maxFlowCount {
			user.openIdleFlow()
		}
		n.world.RunFor(20 * time.Second)
		user.openFlow(plan).expectEnd(time.Second, wire.ReasonOverloaded)
	})
}

func TestSaturatedCellAdmitsLightUser(t *testing.T) {
	runSeeds(t, 4, func(t *testing.T, seed uint64) {
		// Only even network seeds have pooled relay state, which measures the load.
		n, config := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 2 * time.Millisecond}
		for range 12 {
			n.addRelay(config, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		for range 41 {
			n.addUser(config)
		}
		light, plan := n.users[40], []flowPlan{planDownload(400_000), planUpload(400_000)}[seed%2]
		saturatedCount := 0
		for second := range 45 {
			for _, heavy := range n.users[second%4*10:][:10] {
				heavy.openFlow(plan)
			}
			if n.world.RunFor(time.Second); second >= 5 {
				f := light.openFlow(planDownload(2000)).expectSuccess(2 * time.Second)
				if f.gateway.Machine.GetStatus().Saturated {
					saturatedCount++
				}
			}
		}
		refusedCount := n.deployment.Gateways[0].Machine.GetStatus().Transport.RefusedFlows
		n.require(saturatedCount >= 10 && refusedCount >= 100, "%d requests met a saturated cell and %d opens were refused", saturatedCount, refusedCount)
	})
}

func TestRefusalsEndWhileUsersFillTheirOwnLinks(t *testing.T) {
	runSeeds(t, 2, func(t *testing.T, seed uint64) {
		n, fastLink := newNetwork(t, networkConfig{seed: 2 * seed}), link.Config{Delay: 5 * time.Millisecond}
		for range 16 {
			n.addRelay(fastLink, wire.Mbit, hostile.Config{})
		}
		n.world.RunFor(3 * time.Second)
		for range 8 {
			user := n.addUser(link.Config{Delay: 10 * time.Millisecond, DownlinkRate: 750 * wire.Kbit, QueueDuration: 200 * time.Millisecond})
			for range 30 {
				user.openFlow(planDownload(1 << 20))
			}
		}
		sendRequests := func(duration time.Duration) (requests []*flow) {
			const interval = 100 * time.Millisecond
			for index := range int(duration / interval) {
				requests = append(requests, n.users[index%8].openFlow(planDownload(100)))
				n.world.RunFor(interval)
			}
			return requests
		}
		surge := n.addUser(fastLink).openFlow(planDownload(25_000_000))
		sendRequests(20 * time.Second)
		n.require(surge.gateway.Machine.GetStatus().Saturated, "the surge has not saturated the cell")
		sendRequests(10 * time.Second)
		surge.expectSuccess(time.Second)
		sendRequests(10 * time.Second)
		for _, f := range sendRequests(10 * time.Second) {
			f.expectSuccess(maxStall)
		}
	})
}
