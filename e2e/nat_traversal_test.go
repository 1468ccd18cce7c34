//go:build linux

package e2e

import (
	"fmt"
	"net/netip"
	"os/exec"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

func (h *host) flushConnections() {
	if _, err := exec.LookPath("conntrack"); err != nil {
		h.t.Skip(err)
	}
	h.runScript("conntrack -F")
}

func TestSymmetricUserTraversesToConeRelays(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		userRule          natRule
		relayRouterScript string
	}{
		"random ports":          {symmetricNAT, "true"},
		"port block":            {"meta l4proto { tcp, udp } masquerade to :20000-21023 random", "true"},
		"accepting input chain": {symmetricNAT, "nft flush chain ip home input"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeployment(newTopology(t), "eu")
			relays := []*host{d.createHost(), d.createHost(), d.createHost()}
			for _, relay := range relays {
				d.linkToHomeRouter(relay, coneNAT).runScript("%s", test.relayRouterScript)
			}
			d.startRelays(relays...)
			user := d.addPrivateHost(test.userRule)
			d.startSender(user, "")
			requireSuccess(t, d.downloadPayload(user, "1MB"))
		})
	}
}

func TestRelayRecoversFromUntranslatedNATEntries(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.createHost()
	router := d.linkToHomeRouter(relay, coneNAT)
	d.startRelays(relay)
	router.runScript("nft flush chain ip home postrouting")
	router.flushConnections()
	time.Sleep(3 * time.Second)
	router.runScript("nft add rule ip home postrouting oifname wan masquerade")
	relay.waitForOutput("lirra status", "cannot reach the network")
	t.Logf("the relay registered again after %v", relay.waitForOutput("lirra status", "no demand"))
	user := d.addPrivateHost(coneNAT)
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "1MB"))
}

func TestPublicRelayKeepsWorkingBehindANewFirewall(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.addPublicHost().host
	d.startRelays(relay)
	relay.filterWAN("ct state new drop", "")
	relay.waitForOutput(statusScript, `"reachability":"cone"`)
	user := d.addPrivateHost(coneNAT)
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "1MB"))
}

// addIPv6Link gives h a second link to the topology's router, with only IPv6, and returns its address.
func (n *topology) addIPv6Link(h *host) (ip string) {
	n.linkCount++
	n.router.runScript(`ip link add lan%d type veth peer name wan6 netns %s
		ip address add 2001:db8:%[1]d::1/64 dev lan%[1]d; ip link set lan%[1]d up`, n.linkCount, h.namespace)
	h.runScript("ip address add 2001:db8:%d::2/64 dev wan6; ip link set wan6 up; ip -6 route add default via 2001:db8:%[1]d::1", n.linkCount)
	return fmt.Sprintf("2001:db8:%d::2", n.linkCount)
}

func (n *topology) requireIPv6() {
	if _, err := n.router.tryScript("test -d /proc/sys/net/ipv6"); err != nil {
		n.t.Skip("the kernel has no IPv6")
	}
}

func TestIPv6OnlyUserReachesARelayBehindSymmetricNAT(t *testing.T) {
	t.Parallel()
	for _, gatewayHasIPv6 := range []bool{true, false} {
		t.Run(fmt.Sprint("gateway_has_ipv6_", gatewayHasIPv6), func(t *testing.T) {
			network := newTopology(t)
			network.requireIPv6()
			network.dualStackPorts = map[uint16]bool{directoryPort: true, gatewayPort: gatewayHasIPv6}
			d := newDeployment(network, "eu")
			relay, user := d.addPrivateHost(symmetricNAT), d.createHost()
			for _, h := range []*host{relay, user} {
				d.addIPv6Link(h)
				h.filterWAN("meta l4proto udp ct state new drop", "")
			}
			d.startRelays(relay)
			d.startSender(user, "")
			requireSuccess(t, d.downloadPayload(user, "1MB"))
		})
	}
}

// startDNS64Server answers every query with synthesized.
func (h *host) startDNS64Server(synthesized netip.Addr) {
	h.serveUDP(":53", func(query []byte, _ netip.AddrPort) []byte {
		var message dnsmessage.Message
		if message.Unpack(query) != nil || len(message.Questions) != 1 {
			return nil
		}
		header := dnsmessage.ResourceHeader{Name: message.Questions[0].Name, Class: dnsmessage.ClassINET}
		message.Response, message.RecursionAvailable = true, true
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: synthesized.As16()}}}
		response, _ := message.Pack()
		return response
	})
}

// synthesizedAddress is that of ipv4only.arpa in a network of newNAT64Deployment.
var synthesizedAddress = netip.MustParseAddr("2001:db8:6464::192.0.0.170")

func newNAT64Deployment(t *testing.T) *deployment {
	network := newTopology(t)
	network.requireIPv6()
	if _, err := exec.LookPath("tayga"); err != nil {
		t.Skip(err)
	}
	d := newDeployment(network, "eu")
	d.router.writeFile("tayga.conf", "tun-device nat64\nipv4-addr 198.19.0.1\nipv6-addr 2001:db8:ffff::1\nprefix 2001:db8:6464::/96\ndynamic-pool 198.19.0.0/24\n")
	d.router.runScript("tayga -c $PWD/tayga.conf --mktun; ip link set nat64 up; ip route add 198.19.0.0/24 dev nat64; ip route add 2001:db8:6464::/96 dev nat64")
	d.router.startProcess("tayga -c $PWD/tayga.conf -d")
	return d
}

func TestIPv6OnlyHostsReachAnIPv4NetworkThroughNAT64(t *testing.T) {
	d := newNAT64Deployment(t)
	d.nameServer = netip.IPv6Loopback()
	ipv6Relay, user := d.createHost(), d.createHost()
	for _, h := range []*host{ipv6Relay, user} {
		d.addIPv6Link(h)
		h.startDNS64Server(synthesizedAddress)
	}
	d.startRelays(d.addPrivateHost(coneNAT), ipv6Relay)
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "1MB"))
}
