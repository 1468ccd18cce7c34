//go:build linux

package e2e

import (
	"fmt"
	"testing"
	"time"
)

// filterWAN applies one nftables statement to the packets from other hosts, and one to those to them.
func (h *host) filterWAN(inbound, outbound string) {
	h.writeFile("rules.nft", fmt.Sprintf(`table inet firewall {
		chain input { type filter hook input priority filter; iifname "wan*" %s; }
		chain output { type filter hook output priority filter; oifname "wan*" %s; }
	}
	`, inbound, outbound))
	h.runScript("nft -f rules.nft")
}

func TestSenderFallsBackToTCPWhereUDPIsImpaired(t *testing.T) {
	t.Parallel()
	const policer, smallMTU = "meta l4proto udp limit rate over 16 kbytes/second drop", "meta l4proto udp meta length > 1200 drop"
	for name, test := range map[string]struct {
		inbound, outbound string
		startsLater       bool
	}{
		"policed":              {policer, policer, false},
		"policed later":        {policer, policer, true},
		"small inbound MTU":    {smallMTU, "", false},
		"small outbound MTU":   {"", smallMTU, false},
		"MTU that falls later": {smallMTU, smallMTU, true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeployment(newTopology(t), "eu")
			d.startPublicRelays(5)
			d.startRelays(d.addPrivateHost(coneNAT))
			user := d.addPrivateHost(coneNAT)
			if !test.startsLater {
				user.filterWAN(test.inbound, test.outbound)
			}
			if d.startSender(user, ""); test.startsLater {
				user.filterWAN(test.inbound, test.outbound)
			}
			// At the policer's rate the download would exceed stepTimeout.
			start := time.Now()
			requireSuccess(t, d.downloadPayload(user, "10MB"))
			t.Logf("the download took %v", time.Since(start))
		})
	}
}

func TestFirewallThatAllowsOnlyTCPPort443(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(20)
	relay := d.addPublicHost()
	relay.startProcess("lirra relay --network %s --listen '[::]:443'", d.getNetworkString())
	d.relayCount++
	d.startRelays()
	user := d.addPrivateHost(coneNAT)
	// A network that serves such users also has a directory at port 443.
	user.filterWAN("", fmt.Sprintf(`tcp dport { 443, %d } accept; oifname "wan" drop`, directoryPort))
	d.startSender(user, "")
	requireSuccess(t, d.downloadPayload(user, "2MB"))
}
