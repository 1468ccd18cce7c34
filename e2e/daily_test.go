//go:build linux

package e2e

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"lirra.example/lirra/internal/wire"
)

const networkDirectory = ".config/lirra/network/"

// delegateKeys returns a connected host with the policy key and an issuing key, and without the root key.
func (d *deployment) delegateKeys() *host {
	online := d.addPublicHost().host
	d.operator.runScript("lirra network add-issuer sign-up --key %s", online.runScript("lirra network issuer-key"))
	for _, name := range []string{"policy.key", "manifest.json"} {
		online.writeFile(networkDirectory+name, d.operator.readFile(networkDirectory+name))
	}
	online.runScript("lirra network publish")
	return online
}

func (d *deployment) startInvitedSender(invitation string) publicHost {
	user := d.addPublicHost()
	user.startProcess("lirra sender --invitation %s", invitation)
	user.waitForOutput(statusScript, readyField)
	return user
}

func TestInvitationsAreIssuedExpiredAndRevokedWhileTheRootKeyIsOffline(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	online := d.delegateKeys()
	online.writeFile("names.txt", "\ufeffalice, laptop\r\n\r\nbob \r\n")
	rows, err := csv.NewReader(strings.NewReader(online.runScript("lirra network invite --from-file names.txt"))).ReadAll()
	if err != nil || len(rows) != 2 || rows[0][0] != "alice, laptop" || rows[1][0] != "bob" {
		t.Fatalf("the rows are %q, with error %v", rows, err)
	}
	revoked, reissued := d.startInvitedSender(rows[0][1]), d.startInvitedSender(rows[1][1])
	expiring := d.startInvitedSender(online.runScript("lirra network invite carol --expires 20s"))
	flows := []io.Reader{d.openEndlessFlow(revoked.host), d.openEndlessFlow(reissued.host), d.openEndlessFlow(expiring.host)}

	invitation := online.runScript("echo 'alice, laptop' | lirra network revoke --from-file - >&2; lirra network invite bob --reissue")
	online.runScript("lirra network publish")
	for _, flow := range flows {
		requireReset(t, flow)
	}
	requireText(t, expiring.runScript("lirra status"), "the invitation expired")

	flow := d.openEndlessFlow(d.startInvitedSender(invitation).host)
	d.operator.runScript("lirra network remove-issuer sign-up")
	d.origin.writeFile("outdated.json", d.operator.readFile(manifestPath))
	d.origin.runScript("lirra network publish --manifest outdated.json") // It lacks the revocations, and needs no pull.
	requireReset(t, flow)
	d.operator.writeFile("published.json", online.readFile(manifestPath))
	d.operator.runScript("lirra network pull --manifest published.json")
	requireText(t, d.operator.runScript("lirra network show --json"), `"revoked_users":[`)
	d.publishManifest()
}

func TestOperatorFindsAndStopsAbuse(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relays := []publicHost{d.addPublicHost(), d.addPublicHost(), d.addPublicHost()}
	d.startRelays(relays[0].host, relays[1].host, relays[2].host)
	d.operator.runScript("lirra network set-flow-log 7d")
	online, gateway := d.delegateKeys(), d.gateways[0]
	invitation := online.runScript("lirra network invite alice")
	user := d.startInvitedSender(invitation)
	requireText(t, d.startInvitedSender(invitation).runScript("lirra status"), "keeps a flow log", "168h")

	var records string
	waitUntil(t, func() (err error) {
		requireSuccess(t, d.downloadPayload(user.host, "1MB"))
		records, err = gateway.tryScript(fmt.Sprintf("lirra gateway flows %s --time $(date -Iseconds)", d.origin.getAddress(80)))
		return err
	})
	userID := regexp.MustCompile(`(\d+) +tcp`).FindStringSubmatch(records)[1]
	online.runScript("lirra network deny %s; lirra network publish", d.origin.ip)
	waitUntil(t, func() error {
		if err := d.downloadPayload(user.host, "1kB"); err == nil || !strings.Contains(err.Error(), "not allowed") {
			return errors.Join(errors.New("expected a refusal by the deny list"), err)
		}
		return nil
	})
	details := online.runScript("lirra network user %s", userID)
	requireText(t, details, "alice", "gateway-0", "MB", wire.ReasonEgressDenied.String())
	online.waitForOutput("lirra network users | sed -n '/several sessions/,$p' | tr -s ' '", "alice gateway-0 2 ")
	online.waitForOutput("lirra network relays | tr -s ' '", " public 3 0 ")
	shown := details + online.runScript("lirra network users --json") + d.directories[0].runScript("curl -s 127.0.0.1:7483/")
	if requireText(t, shown, "<td>"+userID); slices.ContainsFunc([]publicHost{user, d.origin}, func(h publicHost) bool { return strings.Contains(shown, h.ip.String()) }) {
		t.Errorf("a report has the user's or the origin's address:\n%s", shown)
	}

	relayID := relays[0].runScript("lirra status | awk '/^Relay ID/ {print $3}'")
	online.runScript("lirra network undeny %s; lirra network ban %s %s/32; lirra network publish", d.origin.ip, relayID, relays[1].ip)
	for _, relay := range relays[:2] {
		relay.waitForOutput("lirra status", "banned")
	}
	online.waitForOutput("lirra network relays | tr -s ' '", " public 1 0 ")
	waitUntil(t, func() error { return d.downloadPayload(user.host, "1kB") })
	online.runScript("lirra network unban %s; lirra network publish", relayID)
	relays[0].waitForOutput(statusScript, readyField)
}

func TestOfflineNodesFollowTheRotationOfTheRootKeyAndEveryDirectoryKey(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.addDirectory()
	networkString, unused := d.getNetworkString(), d.operator.runScript("lirra network invite bob")
	user, volunteer := d.addPublicHost(), d.addPublicHost()
	offline := []*operatorNode{
		{publicHost: volunteer, commandLine: "lirra relay --network " + networkString},
		{publicHost: user, commandLine: "lirra sender --invitation " + d.operator.runScript("lirra network invite alice")},
	}
	for _, node := range offline {
		node.startNode()
		node.waitForOutput(statusScript, readyField)
	}
	offline = append(offline, d.gateways...)
	for _, node := range offline {
		node.stopGracefully()
	}

	d.operator.runScript("mv %snext-root.key .; lirra network rotate-root --next-key next-root.key; lirra network rotate-root", networkDirectory)
	d.publishManifest()
	for index, node := range d.directories {
		d.operator.runScript("lirra network update-directory directory-%d --key %s", index, node.runScript("lirra directory key --state-dir new"))
		node.stopGracefully()
		node.writeFile("manifest.json", d.operator.readFile(manifestPath))
		node.commandLine += " --state-dir new"
		node.startNode()
		d.publishManifest()
	}
	for _, node := range offline {
		node.startNode()
	}
	waitUntil(t, func() error { return d.downloadPayload(user.host, "10kB") })
	for _, invitation := range []string{unused, d.operator.runScript("lirra network invite carol")} {
		requireSuccess(t, d.downloadPayload(d.startInvitedSender(invitation).host, "10kB"))
	}
}

func TestGatewayFollowsChangesOfItsEntryWithoutARestart(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	gateway, user := d.gateways[0], d.addPublicHost().host
	d.startSender(user, "")
	flow := d.openEndlessFlow(user)
	d.operator.runScript("lirra network update-gateway gateway-0 --region us")
	d.publishManifest()
	gateway.waitForOutput(statusScript, `"manifest_serial":4`)
	_, err := io.CopyN(io.Discard, flow, 8_000_000)
	requireSuccess(t, err)

	for _, publishesRemoval := range []bool{false, true} {
		if d.operator.runScript("lirra network remove-gateway gateway-0"); publishesRemoval {
			d.publishManifest()
			gateway.waitForOutput(statusScript, `"draining":true`)
		}
		d.operator.runScript("lirra network add-gateway gateway-0 --address '%s' --key %s", gateway.getAddress(gatewayPort), gateway.runScript("lirra gateway key"))
		d.publishManifest()
		newUser := d.addPublicHost().host
		d.startSender(newUser, "")
		waitUntil(t, func() error { return errors.Join(d.downloadPayload(newUser, "10kB"), d.downloadPayload(user, "10kB")) })
	}
}

func TestGatewayWithAReadOnlyDiskStartsAndAppliesARevocation(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	gateway, user := d.gateways[0], d.addPublicHost().host
	gateway.stopGracefully()
	gateway.runScript("rm .config/lirra/gateway/process.lock")
	gateway.commandLine = fmt.Sprintf("unshare --mount sh -ec 'mount --bind -o ro .config .config; exec %s'", gateway.commandLine)
	gateway.startNode()
	d.startPublicRelays(2)
	d.startSender(user, "")
	flow := d.openEndlessFlow(user)
	d.operator.runScript("lirra network revoke %s", user.namespace)
	d.publishManifest()
	requireReset(t, flow)
	requireText(t, gateway.runScript(statusScript), readyField, "manifest.json", "read-only file system")
}
