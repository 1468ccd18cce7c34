//go:build linux

package e2e

import (
	"fmt"
	"io"
	"syscall"
	"testing"
	"time"
)

func TestFleetPageDiagnosesADownloadAndARelayOutage(t *testing.T) {
	skipWithoutPrograms(t, "chromium")
	d := newDeployment(newTopology(t), "eu")
	var relays []*process
	for range 2 {
		volunteer := d.addPublicHost()
		relays = append(relays, volunteer.startProcess("lirra relay --rate 2mbit --network %s", d.getNetworkString()))
		volunteer.waitForOutput(statusScript, readyField)
	}
	online := d.delegateKeys()
	user := d.startInvitedSender(online.runScript("lirra network invite alice"))
	tab := d.directories[0].openTab("http://127.0.0.1:7483/", 1280)
	tab.waitForText("All cells are ready")
	// The times depend on the host's load, so they are logged only. Package systemtest bounds the gateway's part.
	timeText := func(description, pattern string) {
		startTime := time.Now()
		tab.waitForText(pattern)
		t.Logf("%s appeared after %.1f s", description, time.Since(startTime).Seconds())
	}

	requireSuccess(t, d.downloadPayload(user.host, "20kB"))
	tab.waitForText(`Latency over the last 30 s .* gateway-0( \d+ ms \d+ ms \d+){3} `)
	tab.waitForCondition(`[...document.querySelectorAll('svg[aria-label$="over 30 s"] path')].filter(path => path.getAttribute("d")).length == 6`)
	requireText(t, d.gateways[0].runScript("curl -s 127.0.0.1:7482/metrics"), `lirra_gateway_connect_seconds_bucket{le="50"} 1`, "lirra_gateway_short_response_seconds_count 1")

	download := d.openEndlessFlow(user.host)
	go func() { _, _ = io.Copy(io.Discard, download) }()
	timeText("the download's rate and limit", `Heaviest users .* gateway-0 1 1 few relays \(2\) 3\.[5-9]\d* Mbit/s .* Slowest users`)
	requireText(t, online.runScript("lirra network user alice"), "LIMITED BY", "few relays (2)")

	for _, relay := range relays {
		relay.sendSignal(syscall.SIGKILL)
	}
	timeText("the warning", `Cells that are not ready: 1.* gateway-0 no relays`)
}

func (b *browserTab) waitForCondition(expression string) {
	b.t.Helper()
	waitUntil(b.t, func() error {
		if result := b.evaluateScript(expression); result != "true" {
			return fmt.Errorf("%s is %s, expected true", expression, result)
		}
		return nil
	})
}
