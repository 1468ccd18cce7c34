//go:build linux

package e2e

import (
	"fmt"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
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

func TestDirectoryFollowsAChangeOfItsPort(t *testing.T) {
	d := newDeployment(newTopology(t))
	d.addDirectory()
	online := d.addDirectory()
	for index, node := range d.directories {
		d.operator.runScript("lirra network update-directory directory-%d --address '%s'", index, node.getAddress(8443))
		d.publishManifest()
		online.waitForOutput("lirra network publish --manifest new-manifest.json | grep -c accepted", "3")
	}
}

func TestOnlyDirectoryFollowsAChangeOfItsPort(t *testing.T) {
	knownbug.ExpectFailure(t, "operator-7", "0 of 1 directories can accept it", func(t *testing.T) {
		d := newDeployment(newTopology(t))
		d.operator.runScript("lirra network update-directory directory-0 --address '%s'", d.directories[0].getAddress(8443))
		d.publishManifest()
	})
}

func TestOneOfTwoDirectoriesFollowsAChangeOfItsPort(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	node, gateway := d.directories[0], d.gateways[0]
	gateway.waitForOutput("cat .config/lirra/gateway/manifest.json", d.addDirectory().getAddress(directoryPort).String())
	gateway.stopGracefully()
	node.startOrigin(":8441")
	node.runScript("nft 'add table inet ports; add chain inet ports input { type filter hook input priority 0; }; add rule inet ports input tcp dport 8442 reject with tcp reset'")
	stored := node.readFile(".config/lirra/directory/manifest.json")
	// The first port is occupied, and the second blocked.
	for _, port := range []uint16{8441, 8442} {
		d.operator.runScript("lirra network update-directory directory-0 --address '%s'", node.getAddress(port))
		node.writeFile("new-manifest.json", d.operator.readFile(manifestPath))
		if _, err := node.tryScript("lirra network publish --manifest new-manifest.json"); err == nil || node.readFile(".config/lirra/directory/manifest.json") != stored {
			t.Fatalf("the directory is unreachable at port %d, but publish returned %v or changed its manifest", port, err)
		}
	}
	d.operator.runScript("lirra network update-directory directory-0 --address '%s'", node.getAddress(8443))
	d.publishManifest()
	node.stopGracefully() // That closes the only port that the gateway knows.
	node.startNode()
	gateway.startNode()
	node.waitForOutput(statusScript, readyField)
}

func TestNodeWithAStoredManifestIgnoresAnUnusableManifestFile(t *testing.T) {
	node := newDeployment(newTopology(t)).directories[0]
	for _, script := range []string{"truncate -s 100 manifest.json", "rm manifest.json"} {
		node.stopGracefully()
		node.runScript("%s", script)
		node.startNode()
	}
}

func TestInterruptedCommandSignsNoPartialList(t *testing.T) {
	operator := newLocalHost(t)
	operator.runScript("lirra network init; mkfifo list")
	before := operator.readFile(manifestPath)
	// Opening the pipe waits until the command reads it.
	operator.runScript("lirra network deny --from-file list & exec 3>list; printf 192.0.2.0/2 >&3; kill $!; sleep 1; exec 3>&-; wait $! || true")
	if operator.readFile(manifestPath) != before {
		t.Error("the command signed a change after SIGTERM")
	}
}

func TestKeyRotationSyncsItsLastRename(t *testing.T) {
	operator := newLocalHost(t)
	if _, err := operator.tryScript("strace -o /dev/null true"); err != nil {
		t.Skipf("strace is unavailable: %v", err)
	}
	for _, command := range []string{"init", "rotate-root"} {
		requireText(t, operator.runScript(`strace -f -o trace -e trace=/rename,fsync lirra network %s >/dev/null; grep -Eo '(rename\w*|fsync)\(' trace | tail -1`, command), "fsync")
	}
}

func TestGatewayInAMinorityPartitionRefusesARevokedUser(t *testing.T) {
	markParallel(t)
	knownbug.AllowFailure(t, "operator-21", "the revoked user is served", func(t *testing.T) {
		d := newDeployment(newTopology(t), "eu")
		majority, user := []*operatorNode{d.addDirectory(), d.addDirectory()}, d.addPublicHost().host
		d.startPublicRelays(2)
		d.startSender(user, "")
		for _, node := range majority {
			node.runScript("ip route add prohibit %s; ip route add prohibit %s", d.directories[0].ip, d.gateways[0].ip)
		}
		d.operator.runScript("lirra network revoke %s", user.namespace)
		d.publishManifest()
		if time.Sleep(7 * time.Second); d.downloadPayload(user, "1kB") == nil {
			t.Error("the revoked user is served")
		}
	})
}
