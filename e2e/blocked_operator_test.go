//go:build linux

package e2e

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const entryRelaysPath = ".config/lirra/sender/entry-relays.json"

// blockOperator makes a firewall on user drop all packets to the current directories and gateways.
func (d *deployment) blockOperator(user *host) {
	var addresses []string
	for _, node := range slices.Concat(d.directories, d.gateways) {
		addresses = append(addresses, node.ip.String())
	}
	user.writeFile("operator.nft", fmt.Sprintf("table ip operator { chain output { type filter hook output priority filter; ip daddr { %s } drop; }; }\n",
		strings.Join(addresses, ", ")))
	user.runScript("nft -f operator.nft")
}

// waitForService returns the index of the gateway that serves user once a download succeeds.
func (d *deployment) waitForService(user *host, event string) (gatewayIndex int) {
	d.t.Helper()
	d.t.Logf("served %v after %s", waitUntil(d.t, func() error { return d.downloadPayload(user, "100kB") }), event)
	_, status, _ := strings.Cut(user.runScript(statusScript), `"gateway":"gateway-`)
	_, err := fmt.Sscanf(status, "%d", &gatewayIndex)
	requireSuccess(d.t, err)
	return gatewayIndex
}

func TestSenderNeedsNoOperatorAddressAfterItsFirstStart(t *testing.T) {
	t.Parallel()
	for _, transport := range []string{"udp", "tcp"} {
		t.Run(transport, func(t *testing.T) {
			d := newDeployment(newTopology(t), "eu", "eu", "eu")
			d.startPublicRelays(9)
			user := d.addPrivateHost(coneNAT)
			if transport == "tcp" {
				user.blockUDP()
			}
			commandLine := "lirra sender --invitation " + d.operator.runScript("lirra network invite user")
			sender := user.startProcess("%s", commandLine)
			d.waitForService(user, "the first start")
			d.blockOperator(user)

			sender.stopGracefully()
			user.startProcess("%s", commandLine)
			servingIndex := d.waitForService(user, "a restart")
			user.waitForOutput(statusScript+` | grep -E '"forwarded_requests":[1-9]'`, "forwarded_requests")

			running := []int{0, 1, 2}
			for range 2 {
				d.gateways[servingIndex].sendSignal(syscall.SIGKILL)
				running = slices.DeleteFunc(running, func(index int) bool { return index == servingIndex })
				servingIndex = d.waitForService(user, "the death of its gateway")
			}

			d.addGateway("eu", "")
			d.blockOperator(user)
			user.waitForOutput("cat .config/lirra/sender/manifest.json", "gateway-3")
			if strings.Contains(user.readFile(".config/lirra/sender/manifest.json"), `"policy":`) {
				t.Error("the gateway has sent the user the policy")
			}
			d.gateways[running[0]].stopGracefully()
			if servingIndex = d.waitForService(user, "the drain of the last old gateway"); servingIndex != 3 {
				t.Fatalf("gateway %d serves, expected the new one", servingIndex)
			}
		})
	}
}

func TestBlockedSenderIsIntroducedToRelaysBehindNATs(t *testing.T) {
	d := newDeployment(newTopology(t), "eu", "eu")
	relays := make([]*host, 6)
	for index := range relays {
		relays[index] = d.addPrivateHost(coneNAT)
	}
	d.startRelays(relays...)
	user := d.addPrivateHost(coneNAT)
	d.startSender(user, "")
	d.blockOperator(user)
	// The open flow keeps the draining gateway and its last relays, through which the other cell is reached.
	d.openEndlessFlow(user)
	drainedIndex := d.waitForService(user, "the block")
	d.gateways[drainedIndex].sendSignal(syscall.SIGTERM)
	user.waitForOutput(statusScript, fmt.Sprintf(`"connected":true,"gateway":"gateway-%d"`, 1-drainedIndex))
	requireSuccess(t, d.downloadPayload(user, "100kB"))
}

func TestSenderIgnoresUnusableEntryRelays(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	commandLine := "lirra sender --invitation " + d.operator.runScript("lirra network invite user")
	sender := user.startProcess("%s", commandLine)
	d.waitForService(user, "the first start")
	sender.stopGracefully()
	for _, damage := range []string{"truncate -s 100 %s", `echo '{"format_version":2}' >%s`, "rm %s; mkdir %[1]s"} {
		requireText(t, user.readFile(entryRelaysPath), `"format_version":1`, `"candidate"`)
		user.runScript(damage, entryRelaysPath)
		sender = user.startProcess("%s", commandLine)
		d.waitForService(user, damage)
		sender.stopGracefully()
		requireText(t, sender.readLog(), "ignoring the stored entry relays")
	}
}
