//go:build linux

package e2e

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

func requireReset(t *testing.T, flow io.Reader) {
	t.Helper()
	if _, err := io.Copy(io.Discard, flow); !errors.Is(err, syscall.ECONNRESET) {
		t.Fatalf("the flow ended with %v, expected a reset", err)
	}
}

func TestRevocationEndsOnlyThatUsersFlows(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	revoked, other := d.addPrivateHost(coneNAT), d.addPrivateHost(coneNAT)
	d.startSender(revoked, "")
	d.startSender(other, "")
	flow := d.openEndlessFlow(revoked)
	other.writeFile("old.json", d.operator.readFile(manifestPath))

	d.operator.runScript("lirra network revoke %s", revoked.namespace)
	d.publishManifest()
	start := time.Now()
	requireReset(t, flow)
	t.Logf("the flow ended %v after the publication", time.Since(start))
	revoked.waitForOutput("lirra status | grep ^State", "not connected")
	if d.downloadPayload(revoked, "1kB") == nil {
		t.Error("the revoked user opened a flow")
	}
	requireSuccess(t, d.downloadPayload(other, "100kB"))

	// A restart with the original --manifest file, and the publication of that file, must not undo the revocation.
	d.directories[0].stopGracefully()
	d.directories[0].startNode()
	requireText(t, other.runScript("lirra network publish --manifest old.json"), "accepted manifest 3") // The revocation has serial 4.
	requireText(t, d.directories[0].runScript("lirra network show --json --state-dir ~/.config/lirra/directory"), `"serial":4`, `"revoked_users":[`)
	if d.downloadPayload(revoked, "1kB") == nil {
		t.Error("the revoked user opened a flow after the publication of the earlier manifest")
	}
}

// startLoad downloads continuously on each user's host until the returned function is called.
func (d *deployment) startLoad(users ...*host) (stopLoad func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var downloads sync.WaitGroup
	var finishedCount atomic.Int64
	for _, user := range users {
		for _, size := range []string{"5kB", "50kB", "500kB"} {
			downloads.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					if err := d.downloadPayload(user, size); err != nil {
						d.t.Errorf("%s at %s: %v", user.namespace, time.Now().Format(time.StampMilli), err)
						return
					}
					finishedCount.Add(1)
				}
			})
		}
	}
	d.t.Cleanup(downloads.Wait)
	return func() {
		cancel()
		downloads.Wait()
		d.t.Logf("%d downloads finished", finishedCount.Load())
	}
}

func TestRollingRestartBreaksNoFlow(t *testing.T) {
	d := newDeployment(newTopology(t), "eu", "eu")
	d.addDirectory()
	d.startPublicRelays(12)
	users := []*host{d.addPrivateHost(coneNAT), d.addPrivateHost(symmetricNAT)}
	for _, user := range users {
		d.startSender(user, "")
	}
	stopLoad := d.startLoad(users...)
	for _, node := range slices.Concat(d.directories, d.gateways) {
		// These flows exceed the socket buffers, so they are still open at the signal.
		var responses []*http.Response
		for _, user := range users {
			response, err := user.openURL(defaultProxyAddress, d.buildURL("2MB"))
			requireSuccess(t, err)
			responses = append(responses, response)
		}
		start := time.Now()
		node.sendSignal(syscall.SIGTERM)
		for _, response := range responses {
			requireSuccess(t, verifyPayload(response))
		}
		requireSuccess(t, node.waitForExit())
		node.startNode()
		node.waitForOutput(statusScript, readyField)
		t.Logf("%.15s restarted in %v", node.commandLine, time.Since(start))
	}
	stopLoad()
}

func TestDrainResetsFlowsAtItsTimeout(t *testing.T) {
	const drainTimeout = 4 * time.Second
	d := newDeployment(newTopology(t))
	gateway := d.addGateway("eu", "--drain-timeout "+drainTimeout.String())
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	d.startSender(user, "")
	flow, start := d.openEndlessFlow(user), time.Now()

	gateway.sendSignal(syscall.SIGTERM)
	gateway.waitForOutput("curl -s 127.0.0.1:7482/readyz", "draining")
	requireReset(t, flow)
	if elapsed := time.Since(start); elapsed < drainTimeout {
		t.Errorf("the flow was reset after %v, before the timeout of %v", elapsed, drainTimeout)
	}
	requireSuccess(t, gateway.waitForExit())
	requireText(t, user.runScript("lirra status"), "FLOW BROKEN AT", "not connected")
}

func TestRunningNodesFollowReplacementOfAllOperatorNodes(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(4)
	user := d.addPrivateHost(coneNAT)
	d.startSender(user, "")

	d.addDirectory()
	d.addGateway("eu", "")
	d.gateways[0].stopGracefully()
	d.operator.runScript("lirra network remove-gateway gateway-0")
	d.publishManifest()
	t.Logf("flows worked %v after the removal", waitUntil(t, func() error { return d.downloadPayload(user, "10kB") }))

	d.operator.runScript("lirra network remove-directory directory-0")
	d.publishManifest()
	d.directories[0].stopGracefully()
	d.gateways[1].stopGracefully()
	d.gateways[1].startNode()
	t.Logf("flows worked %v after the restart", waitUntil(t, func() error { return d.downloadPayload(user, "10kB") }))
	requireText(t, user.runScript("lirra status"), "gateway-1")
}

func TestGatewayLimitsAndPrivacy(t *testing.T) {
	d := newDeployment(newTopology(t))
	gateway := d.addGateway("eu", "--max-user-flows 2 --user-rate '2 mbps'")
	d.startPublicRelays(2)
	user, other := d.addPublicHost(), d.addPublicHost()
	sender := d.startSender(user.host, "")
	d.startSender(other.host, "")
	if err := user.downloadURL(defaultProxyAddress, gateway.startOrigin("127.0.0.1:80")+"/bytes/1kB"); err == nil || !strings.Contains(err.Error(), "not allowed") {
		t.Errorf("a flow to the gateway's loopback address gave %v, expected a refusal by the egress policy", err)
	}

	start := time.Now()
	requireSuccess(t, d.downloadPayload(other.host, "1MB"))
	if elapsed := time.Since(start); elapsed < 3*time.Second {
		t.Errorf("1 MB took %v, expected about 4 s at the user's rate limit", elapsed)
	}

	flow := d.openEndlessFlow(user.host)
	d.openEndlessFlow(user.host)
	if d.downloadPayload(user.host, "1kB") == nil {
		t.Error("a third flow opened despite --max-user-flows 2")
	}
	_, err := io.CopyN(io.Discard, flow, 100_000)
	requireSuccess(t, errors.Join(err, d.downloadPayload(other.host, "1kB")))

	recorded := gateway.readLog() + d.directories[0].readLog() + sender.readLog() + gateway.runScript("curl -s 127.0.0.1:7482/metrics; "+statusScript)
	for _, private := range []publicHost{user, d.origin} {
		if strings.Contains(recorded, private.ip.String()) {
			t.Errorf("a log, metric or status contains the address %s", private.ip)
		}
	}
}

func TestGatewayAtDescriptorLimitKeepsOpenFlows(t *testing.T) {
	const descriptorLimit = 160
	d := newDeployment(newTopology(t), "eu")
	gateway := d.gateways[0]
	gateway.stopGracefully()
	gateway.startProcess("sh -c 'ulimit -n %d; exec %s'", descriptorLimit, gateway.commandLine)
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	d.startSender(user, "")

	var flows []io.ReadWriter
	for range descriptorLimit {
		if flow, reply := user.sendSOCKSRequest(socksConnect, d.origin.getAddress(80)); reply[1] == socksSucceeded {
			flows = append(flows, flow)
		}
	}
	if len(flows) == 0 || len(flows) == descriptorLimit {
		t.Fatalf("%d of %d flows opened, expected some refusals", len(flows), descriptorLimit)
	}
	requireText(t, gateway.runScript(statusScript), readyField)
	for _, flow := range flows {
		_, writeError := io.WriteString(flow, "GET / HTTP/1.0\r\n\r\n")
		response, readError := io.ReadAll(flow)
		requireSuccess(t, errors.Join(writeError, readError))
		requireText(t, string(response), "Hello")
	}
}
