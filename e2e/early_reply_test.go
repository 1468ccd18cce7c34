//go:build linux

package e2e

import (
	"fmt"
	"net/netip"
	"strings"
	"testing"
)

// buildProxyProbe returns a script that prints the exit status of curl for a closed port: 97 for
// a SOCKS error, and 35 or 56 if the connection is reset after the proxy's reply.
func buildProxyProbe(address string) string {
	return fmt.Sprintf("curl -s --proxy socks5h://%s https://%s/ || echo $?", defaultProxyAddress, address)
}

func TestFailedConnectIsAResetOnlyOnceAndOnlyForATLSTarget(t *testing.T) {
	const socksError = "97"
	t.Parallel()
	for flags, isResetExpected := range map[string]bool{"": true, "--fast-open=false": false} {
		t.Run(flags, func(t *testing.T) {
			d := newDeployment(newTopology(t))
			d.nameServer = d.origin.ip
			d.origin.startNameServer(map[string][]netip.Addr{"origin.test.": {d.origin.ip}})
			d.addGateway("eu", "")
			d.startPublicRelays(2)
			user := d.addPublicHost().host
			d.startSender(user, flags)
			requireSuccess(t, d.downloadPayload(user, "100kB"))
			for _, address := range []string{"origin.test:81", d.origin.getAddress(8443).String()} {
				requireText(t, user.runScript("%s", buildProxyProbe(address)), socksError)
			}
			// An open without a credit gets the error too, so several targets are tried.
			resetCount := 0
			for _, port := range []int{465, 636, 853, 993, 995, 8443} {
				script := buildProxyProbe(fmt.Sprint("origin.test:", port))
				if strings.TrimSpace(user.runScript("%s", script)) != socksError {
					resetCount++
				}
				requireText(t, user.runScript("%s", script), socksError)
			}
			if resetCount > 0 != isResetExpected {
				t.Errorf("%d first attempts were reset, expected some: %t", resetCount, isResetExpected)
			}
		})
	}
}
