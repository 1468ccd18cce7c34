//go:build linux

package e2e

import (
	"fmt"
	"testing"
)

func TestTUNServiceBlocksTrafficUntilItIsStoppedOrRemoved(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.writeFile("systemctl", systemctlScript)
	d.user.namespaceSetup += "mkdir -p root/etc; cp /etc/passwd /etc/resolv.conf root/etc; " + privateSystemScript
	t.Cleanup(func() { _, _ = d.user.tryScript("lirra service uninstall sender") })
	const installScript, unit = "lirra service install sender", "lirra-sender.service"
	request := fmt.Sprintf("curl -fsS -m 1 %s:8000", d.origin.ip)
	requireClient := func(h publicHost) { d.user.waitForOutput(request, fmt.Sprint("client ", h.ip)) }
	d.user.runScript(installScript + " --tun")
	requireClient(d.gateways[0].publicHost)

	// The request runs between the exit of one process and the start of the next.
	checkLeaks := d.startLeakCapture()
	afterStop := fmt.Sprintf("export AFTER_STOP='while systemctl is-active %s; do sleep 0.1; done; %s || echo blocked >>results'; ", unit, request)
	for _, script := range []string{"systemctl restart " + unit, installScript + " --tun", "! " + installScript + " --tun --listen 192.0.2.1:1080 --password secret"} {
		d.user.runScript("%s", afterStop+script)
		requireClient(d.gateways[0].publicHost)
	}
	requireText(t, d.user.runScript("grep -c blocked results"), "4")
	checkLeaks(func() {
		d.user.runScript("systemctl stop %s; while systemctl is-active %[1]s; do sleep 0.1; done", unit)
	})

	// A manager other than systemd stops a service with SIGTERM.
	for _, script := range []string{installScript, "lirra service uninstall sender"} {
		d.user.runScript(installScript + " --tun")
		d.user.runScript("kill $(cat %s.pid); while systemctl is-active %[1]s; do sleep 0.1; done", unit)
		d.user.requireFailure(request)
		d.user.runScript("%s", script)
		requireClient(d.user)
	}
}

func TestTUNKeepsItsFilterThroughAFirewallReload(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container := d.addContainers(1)[0]
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	d.user.runScript("kill -STOP %d; nft flush ruleset; ip rule add priority 100 lookup main", sender.command.Process.Pid)
	for _, h := range []publicHost{d.user, container} {
		h.requireFailure("curl -m 1 " + d.origin.ip.String())
	}
	d.user.runScript("kill -CONT %d", sender.command.Process.Pid)
	checkLeaks(sender.stopGracefully)
}
