package systemtest

import (
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

func planBlockedUpload(byteCount int) flowPlan {
	return flowPlan{client: script{writeBytes: byteCount, staysOpen: true}, origin: script{staysOpen: true, readDelay: time.Hour}}
}

func TestBlockedUploadsOfManyUsersBreakNoOtherFlow(t *testing.T) {
	const memoryBytes = 2 << 20
	cluster{relayCount: 12, relayRate: 50 * wire.Mbit, limits: gateway.Limits{MemoryBytes: memoryBytes}}.runTest(t, func(n *network, user *userNode) {
		established := user.openIdleFlow()
		for range 24 {
			uploader := n.addUser(user.link)
			n.waitUntil(5*time.Second, "the uploader's session", uploader.isConnected)
			for range 6 {
				uploader.openFlow(planBlockedUpload(600_000))
			}
			n.world.RunFor(time.Second)
			established.client.expectDelivery(3000, 2*time.Second)
			established.origin.expectDelivery(3000, 2*time.Second)
			bufferedBytes := established.gateway.Machine.GetStatus().BufferedBytes
			n.require(bufferedBytes <= memoryBytes, "buffered bytes = %d, expected at most %d", bufferedBytes, memoryBytes)
		}
	})
}

func TestMemoryReserveAdmitsUsersWithoutBuffers(t *testing.T) {
	cluster{relayCount: 12, relayRate: 50 * wire.Mbit, limits: gateway.Limits{MemoryBytes: 32 << 20}}.runTest(t, func(n *network, user *userNode) {
		for range 10 {
			uploader := n.addUser(user.link)
			n.waitUntil(5*time.Second, "the uploader's session", uploader.isConnected)
			for range 50 {
				uploader.openFlow(planBlockedUpload(600_000))
			}
			n.world.RunFor(3 * time.Second)
		}
		user.openFlow(planDownload(100_000)).expectSuccess(maxStall)
	})
}

func TestPushOnEveryAdmittedFlowNeedsNoChunk(t *testing.T) {
	cluster{limits: gateway.Limits{MemoryBytes: 2 << 20}}.runTest(t, func(n *network, _ *userNode) {
		user := n.addUser(link.Config{Delay: 400 * time.Millisecond})
		n.waitUntil(time.Minute, "the session", user.isConnected)
		for range 500 {
			user.openFlow(idlePlan)
			n.world.RunFor(5 * time.Millisecond)
		}
		n.world.RunFor(5 * time.Second)
		for _, f := range n.flows {
			f.origin.appendBytes(100)
		}
		n.waitUntil(5*time.Second, "all pushes", func() bool {
			return !slices.ContainsFunc(n.flows, func(f *flow) bool { return f.client.readBytes < 100 })
		})
	})
}

func TestBlockedUploadsDoNotRefuseTheirUsersOtherFlows(t *testing.T) {
	cluster{relayCount: 12, relayRate: 50 * wire.Mbit, limits: gateway.Limits{MemoryBytes: 48 << 20}}.runTest(t, func(n *network, user *userNode) {
		datagrams, established := user.openDatagramFlow(), user.openIdleFlow()
		established.client.expectDelivery(1_000_000, 2*time.Second)
		for range 200 {
			user.openFlow(planBlockedUpload(500_000))
			n.world.RunFor(50 * time.Millisecond)
		}
		n.world.RunFor(10 * time.Second)
		datagrams.expectDelays(datagrams.sendFor(time.Second, wire.Mbit)/4, 100, time.Second)
		user.openFlow(planDownload(100_000)).expectSuccess(2 * time.Second)
		established.client.expectDelivery(1_000_000, 3*time.Minute)
		user.openFlow(planUpload(100_000)).expectSuccess(time.Minute)
	})
}

func TestFullGatewayRevokesOpenCredits(t *testing.T) {
	const flowLimit = 100
	cluster{limits: gateway.Limits{MaxFlowCount: flowLimit}}.runEarlyDataTest(t, 0, func(n *network, user *userNode) {
		for range flowLimit {
			n.users[0].openIdleFlow()
		}
		n.world.RunFor(time.Second)
		refused := user.openEarlyFlow(planUpload(500))
		refused.expectEnd(maxStall, wire.ReasonOverloaded)
		n.require(!user.usesFastOpen || !refused.result.Opened, "the application was told of success: %v", refused)

		for _, f := range n.flows[:flowLimit] {
			f.client.endScript(errResetByScript)
		}
		n.world.RunFor(time.Second)
		user.openEarlyFlow(planUpload(500)).expectSuccess(maxStall)
		f := user.openEarlyFlow(planUpload(500))
		f.waitUntil(3*longLinkDelay, "the response", func() bool { return f.client.readBytes == f.origin.writeBytes })
	})
}
