package systemtest

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/wire"
)

func TestSessionsOfOneCredentialDoNotSaturateACell(t *testing.T) {
	cluster{relayCount: 8, relayRate: wire.Mbit}.runTest(t, func(n *network, user *userNode) {
		for range gateway.MaxBusySessionCount {
			device := n.addUser(user.link)
			device.credential = n.users[1].credential
			device.restartSender()
			for range 24 {
				device.openFlow(planDownload(1 << 30))
			}
		}
		n.world.RunFor(10 * time.Second)
		n.require(!n.deployment.Gateways[0].Machine.GetStatus().Saturated, "the cell is saturated by one credential")
	})
}
