//go:build linux

package e2e

import "testing"

// systemctlScript stands in for systemd: it records each call, and runs the unit's command line.
const systemctlScript = `#!/bin/sh
echo "$*" >>"$HOME/systemctl.log"
unit=/etc/systemd/system/$2
case $1 in
start)
	export CREDENTIALS_DIRECTORY="$HOME"
	cp "$(sed -n 's/^LoadCredential=lirra.toml://p' "$unit")" "$HOME/lirra.toml"
	sh -c "exec $(sed -n 's/^ExecStart=//p' "$unit")" >"$HOME/service.log" 2>&1 &
	echo $! >"$HOME/$2.pid" ;;
stop)
	kill "$(cat "$HOME/$2.pid")"
	while lirra status "$(echo "$2" | sed 's/lirra-//; s/.service//')" >/dev/null 2>&1; do sleep 0.1; done ;;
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
