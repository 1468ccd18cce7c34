//go:build linux

package e2e

import (
	"testing"
	"time"
)

func TestHolePunchingNeedsNoPublicRelay(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relays, user := []*host{d.addPrivateHost(coneNAT), d.addPrivateHost(coneNAT)}, d.addPrivateHost(coneNAT)
	d.startRelays(relays...)
	requireText(t, relays[0].runScript("lirra status"), "no demand", "cone")
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "2MB"))
	for _, scheme := range []string{"socks5h", "http"} {
		requireText(t, user.runScript("curl -sS --proxy %s://127.0.0.1:1080 http://%s/", scheme, d.origin.ip), "Hello")
	}
	for _, relay := range relays {
		relay.waitForOutput("lirra status", "relaying")
	}
}

func TestSenderBehindSymmetricNATUsesPublicRelay(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	privateRelay, publicRelay, user := d.createHost(), d.addPublicHost(), d.createHost()
	relayRouter, userRouter := d.linkToHomeRouter(privateRelay, coneNAT), d.linkToHomeRouter(user, symmetricNAT)
	// A traversal would reach the private relay at a random time, so its probes of the user's ports are dropped.
	relayRouter.runScript("nft add rule ip home forward ip daddr %s drop", userRouter.ip)
	d.startRelays(privateRelay, publicRelay.host)
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "1MB"))
	publicRelay.waitForOutput(statusScript+` | grep -E '"forwarded_bytes":[0-9]{7}'`, "forwarded_bytes")
}

func TestRelayBehindSymmetricNATServesPublicSender(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay, user := d.addPrivateHost(symmetricNAT), d.addPublicHost().host
	d.startRelays(relay)
	requireText(t, relay.runScript("lirra status"), "not reachable from outside", "--port-mapping")
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "1MB"))
}

func TestIPv6OnEveryHop(t *testing.T) {
	network := newTopology(t)
	network.requireIPv6()
	network.usesIPv6 = true
	d := newDeployment(network, "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost().host
	d.startSender(user, "--listen '[::1]:1080'")
	requireSuccess(t, user.downloadURL("[::1]:1080", d.buildURL("2MB")))
}

func TestFlowSurvivesChangeOfNetwork(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startRelays(d.addPrivateHost(coneNAT), d.addPrivateHost(coneNAT))
	user := d.addPrivateHost(coneNAT)
	// The router exists in advance, because its setup time would count toward the flow's stall.
	nextRouter := d.addHomeRouter(coneNAT)
	d.startSender(user, "")
	response, err := user.openURL(defaultProxyAddress, d.buildURL("6MB"))
	requireSuccess(t, err)

	user.runScript("ip link delete wan")
	time.Sleep(500 * time.Millisecond) // The outage between the two networks.
	d.linkToLAN(nextRouter, user)
	start := time.Now()
	requireSuccess(t, d.downloadPayload(user, "1kB"))
	t.Logf("a new flow finished %v after the change", time.Since(start))
	requireSuccess(t, verifyPayload(response))
}

// blockUDP makes a firewall on h drop all UDP datagrams from other hosts and to them.
func (h *host) blockUDP() { h.filterWAN("meta l4proto udp drop", "meta l4proto udp drop") }

func TestSenderFallsBackToTCPWhereUDPIsBlocked(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startRelays(d.addPrivateHost(coneNAT), d.addPublicHost().host, d.addPublicHost().host)
	user := d.addPrivateHost(coneNAT)
	user.blockUDP()
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "2MB"))
}

func TestRelayReportsBlockedUDPAndRecovers(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.addPrivateHost(coneNAT)
	relay.blockUDP()
	relay.startProcess("lirra relay --network %s", d.getNetworkString())
	relay.waitForOutput("lirra status", "cannot reach the network")
	relay.runScript("nft flush ruleset")
	relay.waitForOutput("lirra status", "no demand")
}
