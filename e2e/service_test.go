//go:build linux

package e2e

import (
	"os"
	"strings"
	"syscall"
	"testing"
)

// systemctlScript stands in for systemd: it records each call, and runs the unit's command line.
const systemctlScript = `#!/bin/sh
echo "$*" >>"$HOME/systemctl.log"
unit=/etc/systemd/system/$2
case $1 in
start)
	export CREDENTIALS_DIRECTORY="$HOME"
	cp "$(sed -n 's/^LoadCredential=lirra.toml://p' "$unit")" "$HOME/lirra.toml"
	sh -c "exec $(sed -n 's/^ExecStart=//p' "$unit")" >"$HOME/service.log" 2>&1 &
	echo $! >"$HOME/$2.pid"
	[ -z "$TERMINAL_SIGNAL" ] || kill "-$TERMINAL_SIGNAL" $PPID $$ ;;
is-active)
	grep -q '^State:.[^Z]' "/proc/$(cat "$HOME/$2.pid")/status" && echo active ;;
stop | restart)
	[ $1 = stop ] && key=KillSignal || key=RestartKillSignal
	signal=$(sed -n "s/^$key=SIG//p" "$unit")
	kill "-${signal:-TERM}" "$(cat "$HOME/$2.pid")"
	[ -z "$TERMINAL_SIGNAL" ] || kill "-$TERMINAL_SIGNAL" $PPID $$
	while lirra status "$(echo "$2" | sed 's/lirra-//; s/.service//')" >/dev/null 2>&1; do sleep 0.1; done
	sh -c "$AFTER_STOP"
	[ $1 = stop ] || systemctl start "$2" ;;
esac
`

// privateSystemScript gives the commands of a host their own system directories.
const privateSystemScript = `mkdir -p root/etc/systemd/system root/run/systemd/system root/var/lib root/usr/local/lib
	chmod +x systemctl; export PATH=$HOME:$PATH
	for directory in /etc /run /var/lib /usr/local/lib; do mount -n --bind root$directory $directory; done
`

func TestServicesAreInstalledAndRemoved(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	user := d.addPublicHost()
	user.writeFile("systemctl", systemctlScript)
	user.namespaceSetup, user.environment = privateSystemScript, []string{"LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice")}
	t.Cleanup(func() { _, _ = user.tryScript("lirra service uninstall relay || true; lirra service uninstall sender") })
	user.requireFailure("lirra service install", "exit status 2", "relay or sender")
	user.requireFailure("lirra service install relay", "network")

	for _, rate := range []string{"1Mbit", "2Mbit"} {
		user.runScript("lirra service install relay --network %s --rate %s", d.getNetworkString(), rate)
		user.waitForOutput("lirra status relay", rate[:1]+" Mbit/s")
	}
	user.runScript("lirra service install sender --forward 8001=%s --forward 8002=%[1]s", d.origin.getAddress(80))
	user.waitForOutput("curl -s 127.0.0.1:8001 >/dev/null && curl -s 127.0.0.1:8002", "Hello")
	requireText(t, user.runScript("stat -c %%a /etc/lirra/lirra-sender.toml; ! grep lirra-invitation /etc/systemd/system/*"), "600")

	user.runScript(`lirra service uninstall sender; lirra service uninstall relay
		test -z "$(find /etc /usr/local/lib -type f)"; test -f /var/lib/lirra-relay/relay.key`)
	requireText(t, user.readFile("systemctl.log"), "enable lirra-relay.service", "disable lirra-sender.service")
	user.requireFailure("lirra status", "no running node")
	user.requireFailure("lirra service uninstall relay", "not installed")
}

func TestFailedInstallationKeepsThePreviousService(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	user := d.addPublicHost()
	user.writeFile("systemctl", systemctlScript)
	user.namespaceSetup, user.environment = privateSystemScript, []string{"LIRRA_INVITATION=" + d.operator.runScript("lirra network invite alice")}
	t.Cleanup(func() { _, _ = user.tryScript("lirra service uninstall sender") })
	user.listenTCP("127.0.0.1:1082")
	const listFiles = "find /etc /usr/local/lib -type f | sort | xargs -r cksum"
	user.requireFailure("umask 077; lirra service install sender --listen 1082", "exited at its start")
	user.runScript(`test -z "$(%s)"`, listFiles)

	user.runScript("umask 077; chmod 700 /usr/local/lib/lirra-sender; lirra service install sender --listen 1081")
	requireText(t, user.runScript("stat -c %%a /etc/lirra /usr/local/lib/lirra-sender /usr/local/lib/lirra-sender/lirra | xargs"), "755 755 755")
	expectedFiles := user.runScript(listFiles)
	for _, c := range []struct{ script, expectedError string }{
		{"lirra service install sender --listen :1080", "password"},
		{"lirra service install sender --route a.test=eu --route a.test=us", "routes to both"},
		{"lirra service install sender --listen 1082", "the previous service is restored"},
		{"ulimit -f 1000; lirra service install sender", "file too large"},
	} {
		user.requireFailure(c.script, c.expectedError)
		if files := user.runScript(listFiles); files != expectedFiles {
			t.Fatalf("files after %q:\n%s\nexpected:\n%s", c.script, files, expectedFiles)
		}
		user.waitForOutput("lirra status sender", "127.0.0.1:1081")
	}
	user.runScript(`rm /etc/lirra/lirra-sender.toml; lirra service uninstall sender; test -z "$(%s)"`, listFiles)
}

func TestFailedInstallationKeepsTheLimitsAndAStop(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.addPublicHost()
	relay.writeFile("systemctl", systemctlScript)
	relay.namespaceSetup, relay.environment = privateSystemScript, []string{"LIRRA_NETWORK=" + d.getNetworkString()}
	t.Cleanup(func() { _, _ = relay.tryScript("lirra service uninstall relay") })
	relay.runScript("lirra service install relay --rate 1Mbit --data-cap 1GB; TERMINAL_SIGNAL=HUP lirra service install relay")
	const failingScript = "lirra service install relay --listen 192.0.2.1:7500 --rate 50Mbit --data-cap unlimited"
	relay.requireFailure(failingScript, "the previous service is restored")
	requireText(t, relay.runScript("lirra status relay"), "1 Mbit/s", "of 1 GB")

	relay.runScript("systemctl stop lirra-relay.service; while systemctl is-active lirra-relay.service; do sleep 0.1; done; rm systemctl.log")
	relay.requireFailure(failingScript, "the previous service is restored")
	relay.requireFailure("lirra status relay", "no running node")
	relay.requireFailure("grep enable systemctl.log", "exit status 1")
}

func TestUnitsAllowPort443(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.addPublicHost()
	template, err := os.ReadFile("../deploy/systemd/lirra@.service")
	requireSuccess(t, err)
	relay.writeFile("template.service", string(template))
	relay.writeFile("systemctl", systemctlScript)
	relay.namespaceSetup = privateSystemScript
	relay.runScript("lirra service install relay --network %s; cp /etc/systemd/system/lirra-relay.service .; lirra service uninstall relay", d.getNetworkString())
	for _, unit := range []string{"template.service", "lirra-relay.service"} {
		// With noroot, user 0 has only the ambient capabilities.
		node := relay.startProcess(`setpriv --securebits +noroot --inh-caps=%s --ambient-caps=%[1]s --bounding-set=%s lirra relay --network %s --listen :443`,
			listCapabilities(relay.readFile(unit), "AmbientCapabilities"), listCapabilities(relay.readFile(unit), "CapabilityBoundingSet"), d.getNetworkString())
		relay.waitForOutput(statusScript, relay.getAddress(443).String())
		node.sendSignal(syscall.SIGTERM)
		requireSuccess(t, node.waitForExit())
	}
}

// listCapabilities converts a unit's setting to an argument of setpriv.
func listCapabilities(unit, key string) string {
	_, value, _ := strings.Cut(unit, "\n"+key+"=")
	value, _, _ = strings.Cut(value, "\n")
	return "-all" + strings.NewReplacer("cap_", ",+", " ", "").Replace(strings.ToLower(value))
}
