//go:build linux

package e2e

import (
	"strconv"
	"strings"
	"testing"
)

func TestDataCapCountsTCPRetransmissionsInTheLocalZone(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	relay, user := d.addPublicHost(), d.addPublicHost()
	relay.startProcess("env TZ=PST8 lirra relay --network %s --data-cap 1GB", d.getNetworkString())
	relay.waitForOutput(statusScript, `"reachability":"public"`)
	requireText(t, relay.runScript(statusScript), "-01T00:00:00-08:00")
	relay.runScript(`nft 'add table ip traffic; add counter ip traffic total
		add chain ip traffic input { type filter hook input priority 0; }; add rule ip traffic input iifname != lo counter name total
		add chain ip traffic output { type filter hook output priority 0; }; add rule ip traffic output oifname != lo counter name total'`)
	user.blockUDP()
	d.startSender(user.host, "")
	user.runScript(`nft 'add table ip loss; add chain ip loss input { type filter hook input priority 0; }
		add rule ip loss input ip saddr %s meta length > 900 numgen inc mod 6 == 0 drop'`, relay.ip)
	requireSuccess(t, d.downloadPayload(user.host, "500kB"))
	linkBytes, err := strconv.Atoi(strings.TrimSpace(relay.runScript("nft list counter ip traffic total | sed -n 's/.* bytes //p'")))
	requireSuccess(t, err)
	// The relay samples its connections twice a second.
	usedBytes, err := strconv.Atoi(strings.TrimSpace(relay.runScript(`sleep 1; %s | sed 's/.*"data_used_bytes":\([0-9]*\).*/\1/'`, statusScript)))
	if requireSuccess(t, err); usedBytes < linkBytes {
		t.Errorf("the relay has counted %d bytes of %d on its link", usedBytes, linkBytes)
	}
}
