//go:build linux

package e2e

import (
	"fmt"
	"strings"
	"testing"
)

func TestPortMappingLetsAUserReachFilteredRelays(t *testing.T) {
	t.Parallel()
	for name, rules := range map[string]struct{ user, relay natRule }{
		"cone user":      {coneNAT, symmetricNAT},
		"symmetric user": {symmetricNAT, coneNAT},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDeployment(newTopology(t), "eu")
			d.startPublicRelays(2)
			for range 4 {
				relay := d.addPrivateHost(rules.relay)
				relay.startProcess("lirra relay --network %s --rate 8Mbit", d.getNetworkString())
			}
			d.directories[0].waitForOutput("curl -s 127.0.0.1:7483/metrics", "\nlirra_directory_relays 6\n")
			user := d.createHost()
			server := d.linkToHomeRouter(user, rules.user).startPCPServer()
			d.startSender(user, "")
			// The class changes once a relay has been attached through the mapping.
			waitUntil(t, func() error {
				requireSuccess(t, d.downloadPayload(user, "2MB"))
				if status := user.runScript(statusScript); !strings.Contains(status, `"reachability":"public"`) {
					return fmt.Errorf("the sender is not public: %s", status)
				}
				return nil
			})
			if count := server.countMappings(); count != 1 {
				t.Errorf("the sender requested %d mappings, expected one", count)
			}
		})
	}
}
