//go:build linux

package e2e

import (
	"fmt"
	"testing"
)

func TestDirectRoutesThroughTheProxy(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	user, gateway := d.user.ip.String(), d.gateways[0].ip.String()
	d.user.startProcess("lirra sender --route routed.test=direct --route 2001:db8:1::/48=direct --route $(seq -s , -f 10.0.%%g.0/24=direct 200)")
	d.user.waitForOutput(statusScript, readyField)
	for script, expected := range map[string]string{
		"curl -fsS -x socks5h://127.0.0.1:1080 http://routed.test:8000/":                              user,
		"curl -fsS -x http://127.0.0.1:1080 http://routed.test:8000/":                                 user,
		"curl -fsS -x socks5h://127.0.0.1:1080 http://[" + originIPv6 + "]:8000/":                     "2001:db8:2::2",
		"curl -fsS -x socks5h://127.0.0.1:1080 http://origin.test:8000/":                              gateway,
		`printf 'GET / HTTP/1.0\r\n\r\n' | lirra connect routed.test:8000 --route routed.test=direct`: user,
		"lirra status": "2001:db8:1::/48  direct",
	} {
		requireText(t, d.user.runScript("%s", script), expected)
	}
	d.user.openTab("http://127.0.0.1:7480/", 360).waitForText("Routes .* routed.test directly, .* 102 more")
	d.gateways[0].runScript("ip link set wan down")
	requireText(t, d.user.runScript("curl -fsS -x socks5h://127.0.0.1:1080 http://routed.test:8000/"), user)
}

func TestTUNRoutesOnlyTheNamedDomainDirectly(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	user, gateway := d.user.ip.String(), d.gateways[0].ip.String()
	routedAddress := d.user.runScript("dig +short routed.test")
	d.startTunnel("--route routed.test=direct --route " + originIPv6 + "/128=direct")
	requireText(t, d.user.runScript("curl -fsS http://routed.test:8000/"), user)
	requireText(t, d.user.runScript("curl -fsS http://[%s]:8000/", originIPv6), "2001:db8:2::2")
	// Another site may have the same address.
	requireText(t, d.user.runScript("curl -fsS http://%s:8000/", routedAddress), gateway)
	requireText(t, d.user.runScript(addressScript+" -4"), gateway)
	d.user.requireFailure("curl -fsS http://routed.test:1/", "Failed to connect")
	d.user.requireFailure("curl -fsS http://240.0.0.1:8000/", "Failed to connect")
	// The STUN response holds the client's address, and must come from the address that the socket is connected to.
	requireText(t, d.user.runScript(`python3 -c 'import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.settimeout(20); s.connect(("routed.test", 3478))
s.send(bytes(20)); print(socket.inet_ntoa(s.recv(99)[-4:]))'`), user)
}

// The cache would get the synthetic address from the tunnel, so the sender must skip it.
func TestTUNResolvesADirectNameBehindALocalCache(t *testing.T) {
	for _, cacheAddress := range []string{"127.0.0.1", "own"} {
		t.Run(cacheAddress, func(t *testing.T) {
			d := newTUNDeployment(t, "eu")
			if cacheAddress == "own" {
				cacheAddress = d.user.ip.String()
			}
			d.user.writeFile("resolv.conf", "nameserver "+cacheAddress+"\n")
			// The first of the cache's two servers is down.
			d.user.namespaceSetup += fmt.Sprintf("mount -t tmpfs tmpfs /run; mkdir /run/dnsmasq; printf 'nameserver %%s\\n' %s %s >/run/dnsmasq/resolv.conf; ", d.gateways[0].ip, d.user.ip.Prev())
			d.user.runScript(strictFilterScript)
			d.startTunnel("--route routed.test=direct")
			requireText(t, d.user.runScript("curl -fsS http://$(dig +short @%s routed.test):8000/", d.user.ip.Prev()), d.user.ip.String())
		})
	}
}
