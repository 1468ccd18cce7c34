//go:build linux

package e2e

import (
	"encoding/binary"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
)

const mappedPort = 45000

// startPCPServer maps mappedPort on a home router with nftables. It returns a function that counts the distinct mappings.
func (h publicHost) startPCPServer() (countMappings func() int) {
	h.runScript(`nft add chain ip home prerouting '{ type nat hook prerouting priority dstnat; }'
		nft insert rule ip home forward ct status dnat accept`)
	var mappings sync.Map
	h.serveUDP(":5351", func(request []byte, source netip.AddrPort) []byte {
		if request[0] != 2 {
			return nil // A relay tries NAT-PMP, which is version 0, if nft delays the PCP response.
		}
		mappings.Store(string(request[24:42]), true) // The nonce, the protocol and the internal port.
		_, _ = h.tryScript(fmt.Sprintf("nft add rule ip home prerouting iifname wan meta l4proto %d th dport %d dnat to %s:%d",
			request[36], mappedPort, source.Addr().Unmap(), binary.BigEndian.Uint16(request[40:])))
		return slices.Concat([]byte{2, 0x81, 0, 0}, request[4:8], make([]byte, 16), request[24:42], binary.BigEndian.AppendUint16(nil, mappedPort), request[44:])
	})
	return func() (count int) {
		for range mappings.Range {
			count++
		}
		return count
	}
}

func TestPortMappingMakesASymmetricRelayPublic(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.createHost()
	router := d.linkToHomeRouter(relay, symmetricNAT)
	countMappings := router.startPCPServer()
	for range 3 {
		killed := relay.startProcess("lirra relay --network %s --rate 3Mbit", d.getNetworkString())
		relay.waitForOutput(statusScript, router.getAddress(mappedPort).String())
		killed.sendSignal(syscall.SIGKILL)
		_ = killed.waitForExit()
	}
	relay.startProcess("lirra relay")
	relay.waitForOutput(statusScript, `"reachability":"public"`)
	requireText(t, relay.runScript("lirra status"), "PCP, external port 45000", "3 Mbit/s")
	if count := countMappings(); count != 2 {
		t.Errorf("four starts requested %d mappings, expected one each for UDP and TCP", count)
	}
	for _, isUDPBlocked := range []bool{false, true} {
		user := d.addPrivateHost(symmetricNAT)
		if isUDPBlocked {
			user.blockUDP()
		}
		d.startSender(user, "")
		requireSuccess(t, d.downloadPayload(user, "500kB"))
	}
	router.runScript("nft flush chain ip home prerouting")
	router.flushConnections()
	t.Logf("a lost mapping was restored after %v", router.waitForOutput("nft list chain ip home prerouting", "dnat"))
}
