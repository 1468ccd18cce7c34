//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

const gatewayIPv6 = "2001:db8:3::2"

// reversePathRuleScript installs the reverse path filter of firewalld.
const reversePathRuleScript = `nft 'table inet firewall { chain rules { type filter hook prerouting priority filter + 10;
	icmpv6 type nd-neighbor-solicit accept; fib saddr . mark . iif oif missing drop; }; }'`

// addContainers returns hosts on a masqueraded bridge of the user's machine, from 172.17.0.2 and fd00::2 on.
func (d *tunDeployment) addContainers(count int) (containers []publicHost) {
	d.user.runScript(`ip link add bridge0 up type bridge; ip address add 172.17.0.1/16 dev bridge0; ip address add fd00::1/64 dev bridge0
		nft 'table inet containers { chain rules { type nat hook postrouting priority srcnat; iifname bridge0 oifname != bridge0 masquerade; }; }'`)
	for index := 2; index < 2+count; index++ {
		container := publicHost{d.createHost(), netip.AddrFrom4([4]byte{172, 17, 0, byte(index)})}
		d.user.runScript("ip link add port%d up master bridge0 type veth peer name wan netns %s", index, container.namespace)
		container.runScript(`ip link set wan up; ip address add %s/16 dev wan; ip route add default via 172.17.0.1
			ip address add fd00::%d/64 dev wan; ip route add default via fd00::1`, container.ip, index)
		containers = append(containers, container)
	}
	return containers
}

func TestTUNBlocksContainersWithoutItsRoutingRules(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	containers := d.addContainers(2)
	containers[1].startNameServer(map[string][]netip.Addr{"neighbor.test.": {containers[1].ip}})
	checkLeaks, sender := d.startLeakCapture(), d.startTunnel("")
	requireText(t, containers[0].runScript(addressScript+" -4; "+addressScript+" -6"), d.gateways[0].ip.String(), gatewayIPv6)
	requireText(t, containers[0].runScript("dig +short @%s neighbor.test", containers[1].ip), containers[1].ip.String())

	d.user.runScript("ip rule add priority 100 lookup main; ip -6 rule add priority 100 lookup main")
	for _, script := range []string{"dig +time=1 +tries=1 origin.test", "curl -m 1 " + d.origin.ip.String(), "curl -m 1 [" + originIPv6 + "]:8000"} {
		containers[0].requireFailure(script)
	}
	d.user.waitForOutput(statusScript, "a routing rule with a priority below")
	checkLeaks(sender.stopGracefully)
}

func TestTUNDiscoversThePathMTUToAForwardedHost(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container := d.addContainers(1)[0]
	d.user.runScript("ip link set bridge0 mtu 1300")
	d.startTunnel("")
	for _, ip := range []netip.Addr{d.origin.ip, netip.MustParseAddr(originIPv6)} {
		client, server := connectHosts(t, container.host, d.origin.host, netip.AddrPortFrom(ip, 7000))
		payload := make([]byte, 10_000)
		_, err := server.Write(payload)
		requireSuccess(t, errors.Join(err, client.SetReadDeadline(time.Now().Add(stepTimeout))))
		_, err = io.ReadFull(client, payload)
		requireSuccess(t, err)
	}
}

func TestTUNRepairsEachPartOfItsConfiguration(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	const stateScript = "nft list ruleset; ip -6 route show table 27753; ip -brief address show dev lirra0 scope global; cat /sys/class/net/lirra0/mtu"
	expectedState := d.user.runScript(stateScript)
	for _, script := range []string{
		"nft flush table inet lirra; ip -6 route flush table 27753",
		"nft insert rule inet lirra output accept; ip -6 address flush dev lirra0; ip link set lirra0 mtu 1500",
	} {
		d.user.runScript("%s", script)
		d.user.waitForOutput(stateScript, expectedState)
	}
	d.user.runScript("echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter")
	d.user.waitForOutput(addressScript+" -m 3 -4", d.gateways[0].ip.String())
	requireText(t, d.user.runScript(addressScript+" -6"), gatewayIPv6)
}

func TestTUNWorksBehindAFirewallsReversePathRule(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container := d.addContainers(1)[0]
	d.user.runScript(reversePathRuleScript)
	d.startTunnel("")
	for _, h := range []publicHost{d.user, container} {
		requireText(t, h.runScript(addressScript+" -4; "+addressScript+" -6"), d.gateways[0].ip.String(), gatewayIPv6)
	}
}

func TestTUNLeavesOtherPacketsUnmarked(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript(`echo 1 >/proc/sys/net/ipv4/conf/all/rp_filter
		nft 'table ip firewall { chain rules { type filter hook prerouting priority mangle; tcp dport 80 mark != 0 drop; }; }'`)
	d.startTunnel("")
	requireText(t, d.router.runScript("curl -fsS %s", d.user.startOrigin(d.user.getAddress(80).String())), "Hello")
}

func TestTUNAcceptsNoConnectionFromTheInternetBehindAStrictFilter(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript(strictFilterScript + "; echo 1 >/proc/sys/net/ipv4/tcp_fwmark_accept")
	url := d.user.startOrigin(d.user.getAddress(80).String())
	requireText(t, d.origin.runScript("curl -fsS %s", url), "Hello")
	d.startTunnel("")
	d.origin.requireFailure("curl -fsS --max-time 2 " + url)
}

func TestTUNStartsBehindAStrictFilterWithReadOnlySysctls(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.user.runScript("cd /proc/sys/net/ipv4/conf/all; echo 1 >rp_filter; echo 1 >src_valid_mark")
	d.user.startProcess("unshare --mount sh -ec 'mount --bind -o ro /proc/sys /proc/sys; exec lirra sender --tun'")
	d.user.waitForOutput(statusScript, readyField)
	requireText(t, d.user.runScript(addressScript+" -4"), d.gateways[0].ip.String())
}

func TestTUNLeavesTheSubnetOfADHCPv6AddressDirect(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	localURL := d.router.startOrigin("[2001:db8:2::1]:80")
	d.user.runScript("ip address delete 2001:db8:2::2/64 dev wan; ip address add 2001:db8:2::2/128 dev wan; ip route add 2001:db8:2::/64 dev wan")
	d.startTunnel("")
	requireText(t, d.user.runScript("curl -fsS -w %%{local_ip} %s", localURL), "2001:db8:2::2")
}

func TestConnectWorksBesideAnotherUsersTunnel(t *testing.T) {
	knownbug.ExpectFailure(t, "client-3", "lirra connect --state-dir other .*: exit status 1", func(t *testing.T) {
		d := newTUNDeployment(t, "eu")
		d.startTunnel("")
		requireText(t, d.user.runScript(`printf 'GET / HTTP/1.0\r\n\r\n' | lirra connect --state-dir other %s 80`, d.origin.ip), "Hello")
	})
}

func TestTUNRestoresTheNetworkDespiteRepeatedSignals(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	sender := d.startTunnel("")
	// The supervisor delays the exit by 0.5 s. A later signal is harmless, because the process is not yet reaped.
	for range 4 {
		sender.sendSignal(syscall.SIGTERM)
		time.Sleep(100 * time.Millisecond)
	}
	t.Log("exit:", sender.waitForExit())
	requireText(t, d.user.runScript(addressScript+" -4"), fmt.Sprint("client ", d.user.ip))
}
