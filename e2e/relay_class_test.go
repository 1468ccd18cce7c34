//go:build linux

package e2e

import (
	"encoding/binary"
	"net/netip"
	"sync/atomic"
	"syscall"
	"testing"
)

func TestMappingIsAdoptedAfterACrashAndItsLossIsDetected(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay := d.createHost()
	router := d.linkToHomeRouter(relay, coneNAT)
	router.runScript(`nft add chain ip home prerouting '{ type nat hook prerouting priority dstnat; }'
		nft insert rule ip home forward ct status dnat accept`)
	server := &pcpServer{router: router, hasRule: map[string]bool{}}
	var deletionCount atomic.Int32
	router.serveUDP(":5351", func(request []byte, source netip.AddrPort) []byte {
		if request[0] == 2 && binary.BigEndian.Uint32(request[4:]) == 0 {
			deletionCount.Add(1)
		}
		return server.answerRequest(request, source)
	})
	killed := relay.startProcess("lirra relay --network %s --listen :%d", d.getNetworkString(), mappedPort)
	relay.waitForOutput(statusScript, `"reachability":"public"`)
	relay.waitForOutput(statusScript, "PCP, external port")
	killed.sendSignal(syscall.SIGKILL)
	_ = killed.waitForExit()
	relay.runScript("cp $(find . -name settings.json) crashed.json")

	restarted := relay.startProcess("lirra relay --listen :%d", mappedPort)
	relay.waitForOutput(statusScript, "PCP, external port")
	relay.waitForOutput(statusScript, `"reachability":"public"`)

	// The router keeps its conntrack entries, and still grants every request.
	router.runScript("nft flush chain ip home prerouting")
	relay.waitForOutput(statusScript, `"reachability":"cone"`)
	restarted.sendSignal(syscall.SIGTERM)
	if requireSuccess(t, restarted.waitForExit()); deletionCount.Load() < 2 {
		t.Errorf("the relay sent %d deletions, expected one each for UDP and TCP", deletionCount.Load())
	}

	// A start without port mapping only deletes the mappings that a crash has left.
	deletionCount.Store(0)
	relay.runScript("cp crashed.json $(find . -name settings.json)")
	relay.startProcess("lirra relay --port-mapping=false")
	relay.waitForOutput("grep -q mapped_port $(find . -name settings.json) || echo deleted", "deleted")
	if deletionCount.Load() < 2 {
		t.Errorf("the relay without port mapping sent %d deletions, expected 2", deletionCount.Load())
	}
}
