//go:build linux

package e2e

import (
	"fmt"
	"testing"
)

func TestUnconfirmedManifestDeletesNoFlowLog(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	gateway := d.gateways[0]
	gateway.stopGracefully()
	d.operator.runScript("lirra network set-flow-log 7d")
	d.publishManifest()
	d.directories[0].stopGracefully()
	gateway.runScript("cd .config/lirra/gateway; mkdir flows; echo >flows/$(date -u +%%Y%%m%%dT%%H%%M%%SZ).jsonl")
	gateway.startNode()
	gateway.stopGracefully() // The log applies its retention once more at the exit.
	requireText(t, gateway.runScript("ls .config/lirra/gateway/flows"), ".jsonl")
}

func TestChangeOfAGatewaysEntryResetsNoFlow(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(4)
	gateway, user := d.gateways[0], d.addPublicHost().host
	d.startSender(user, "")
	addition := fmt.Sprintf("add-gateway gateway-0 --address '%s' --key %s", gateway.getAddress(gatewayPort), gateway.runScript("lirra gateway key"))
	for _, changes := range [][]string{{"remove-gateway gateway-0", addition}, {fmt.Sprintf("update-gateway gateway-0 --address '%s'", gateway.getAddress(7600))}} {
		// The flow exceeds the socket buffers, so it is still open at the change.
		response, err := user.openURL(defaultProxyAddress, d.buildURL("8MB"))
		requireSuccess(t, err)
		for index, change := range changes {
			d.operator.runScript("lirra network %s", change)
			d.publishManifest()
			gateway.waitForOutput(statusScript, fmt.Sprintf(`"draining":%t`, index == 0))
		}
		requireSuccess(t, verifyPayload(response))
		waitUntil(t, func() error { return d.downloadPayload(user, "10kB") })
	}
}
