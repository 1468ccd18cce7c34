//go:build linux

package e2e

import (
	"io"
	"syscall"
	"testing"
)

func TestRelayPausesAndResumes(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay, user := d.addPrivateHost(coneNAT), d.addPrivateHost(coneNAT)
	d.startRelays(relay)
	d.startSender(user, "")

	requireText(t, relay.runScript("lirra relay pause"), "paused")
	user.waitForOutput("lirra status", "not connected")
	relay.runScript("lirra relay resume")
	t.Logf("flows worked %v after the resume", waitUntil(t, func() error { return d.downloadPayload(user, "10kB") }))
	user.requireFailure("lirra relay pause", "no running node")
	user.writeFile("lirra.toml", "[relay]\nadmin = 7480\n")
	user.requireFailure("lirra relay pause --config lirra.toml", "is a sender, not a relay")
	user.requireFailure("lirra status relay --config lirra.toml", "is a sender, not a relay")
}

func TestIdentityAndDataCapSurviveSIGKILL(t *testing.T) {
	const identityScript = "lirra status | grep 'Relay ID'"
	d := newDeployment(newTopology(t), "eu")
	relay, user := d.addPublicHost(), d.addPublicHost().host
	first := relay.startProcess("lirra relay --network %s --data-cap '2 MB'", d.getNetworkString())
	relay.waitForOutput(statusScript, readyField)
	identity := relay.runScript(identityScript)
	d.startSender(user, "")
	flow := d.openEndlessFlow(user)
	go func() { _, _ = io.Copy(io.Discard, flow) }()
	relay.waitForOutput("lirra status", "data cap reached")

	first.sendSignal(syscall.SIGKILL)
	_ = first.waitForExit()
	relay.startProcess("lirra relay --data-cap '2 MB'")
	relay.waitForOutput(identityScript, identity)
	requireText(t, relay.runScript(statusScript), "data cap reached", `"forwarded_bytes":0`)
}
