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

// pcpServer maps mappedPort on a home router with nftables.
type pcpServer struct {
	router publicHost
	mutex  sync.Mutex
	// hasRule has one key per distinct mapping. A retransmitted request must not wait for nft again.
	hasRule map[string]bool
}

func (h publicHost) startPCPServer() *pcpServer {
	h.runScript(`nft add chain ip home prerouting '{ type nat hook prerouting priority dstnat; }'
		nft insert rule ip home forward ct status dnat accept`)
	s := &pcpServer{router: h, hasRule: map[string]bool{}}
	h.serveUDP(":5351", s.answerRequest)
	return s
}

func (s *pcpServer) answerRequest(request []byte, source netip.AddrPort) []byte {
	if request[0] != 2 {
		return nil // A relay tries NAT-PMP, which is version 0, if nft delays the PCP response.
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if mapping := string(request[24:42]); !s.hasRule[mapping] { // The nonce, the protocol and the internal port.
		_, err := s.router.tryScript(fmt.Sprintf("nft add rule ip home prerouting iifname wan meta l4proto %d th dport %d dnat to %s:%d",
			request[36], mappedPort, source.Addr().Unmap(), binary.BigEndian.Uint16(request[40:])))
		s.hasRule[mapping] = err == nil
	}
	return slices.Concat([]byte{2, 0x81, 0, 0}, request[4:8], make([]byte, 16), request[24:42], binary.BigEndian.AppendUint16(nil, mappedPort), request[44:])
}

func (s *pcpServer) countMappings() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.hasRule)
}

func (s *pcpServer) removeMappings() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.router.runScript("nft flush chain ip home prerouting")
	clear(s.hasRule)
}

func TestPortMappingMakesASymmetricRelayPublic(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.createHost()
	router := d.linkToHomeRouter(relay, symmetricNAT)
	server := router.startPCPServer()
	for range 3 {
		killed := relay.startProcess("lirra relay --network %s --rate 3Mbit", d.getNetworkString())
		relay.waitForOutput(statusScript, router.getAddress(mappedPort).String())
		killed.sendSignal(syscall.SIGKILL)
		_ = killed.waitForExit()
	}
	relay.startProcess("lirra relay")
	relay.waitForOutput(statusScript, `"reachability":"public"`)
	requireText(t, relay.runScript("lirra status"), "PCP, external port 45000", "3 Mbit/s")
	if count := server.countMappings(); count != 2 {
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
	server.removeMappings()
	router.flushConnections()
	t.Logf("a lost mapping was restored after %v", router.waitForOutput("nft list chain ip home prerouting", "dnat"))
}
