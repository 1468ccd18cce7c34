//go:build linux

package e2e

import "testing"

func TestReplacementOfNodeKeysKeepsTheFlowLog(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.operator.runScript("lirra network set-flow-log 7d")
	d.publishManifest()
	gateway := d.gateways[0]
	gateway.commandLine += " --manifest manifest.json"
	gateway.waitForOutput("cat .config/lirra/gateway/manifest.json", "flow_log_retention_ns")
	gateway.runScript("cd .config/lirra/gateway; mkdir -p flows; echo >flows/$(date -u +%%Y%%m%%dT%%H%%M%%SZ).jsonl")
	for index, node := range []*operatorNode{gateway, d.directories[0]} {
		role := []string{"gateway", "directory"}[index]
		node.stopGracefully()
		key := node.runScript("mv .config/lirra/%s/node.key node.key.old; lirra %[1]s key", role)
		d.operator.runScript("lirra network update-%s %[1]s-0 --key %s", role, key)
		node.writeFile("manifest.json", d.operator.readFile(manifestPath))
		node.startNode()
		d.publishManifest()
		node.waitForOutput(statusScript, readyField)
	}
	requireText(t, gateway.runScript("ls .config/lirra/gateway/flows"), ".jsonl")
}
