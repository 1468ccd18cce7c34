//go:build linux

package e2e

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/app/localnet"
)

func TestGatewayWithACorruptManifestWaitsForItsDirectory(t *testing.T) {
	t.Parallel()
	local := newLocalHost(t)
	addresses, err := localnet.FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 2)
	requireSuccess(t, err)
	local.runScript(`lirra network init
		lirra network add-directory first --address %s --key $(lirra directory key)
		lirra network add-gateway second --address %s --key $(lirra gateway key --state-dir gateway)
		head -c 100 %s >gateway/manifest.json`, addresses[0], addresses[1], manifestPath)
	local.startProcess("lirra gateway --state-dir gateway --network $(lirra network show --string) --loops 1 --admin 0 --listen %s 2>gateway.log", addresses[1])
	local.waitForOutput("cat gateway.log", "waiting for a directory")
	local.startProcess("lirra directory --manifest %s --admin 0 --listen %s", manifestPath, addresses[0])
	local.waitForOutput("lirra status --json --state-dir gateway", readyField)
}

func TestSendersFirstStartNeedsNoWritableDisk(t *testing.T) {
	d := newDeployment(newTopology(t), "eu")
	d.startPublicRelays(2)
	user := d.addPublicHost()
	user.runScript("mkdir disk")
	user.startProcess("unshare --mount sh -c 'mount -t tmpfs -o ro none disk && exec lirra sender --state-dir disk/sender --invitation %s'", d.operator.runScript("lirra network invite read-only"))
	user.waitForOutput(statusScript, readyField)
	requireText(t, user.runScript("lirra status"), "the disk was not writable")
}

func TestTUNRestoresItsRoutesAndReportsADeletedDevice(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	for _, command := range []string{"ip route flush table 27753", "ip link set lirra0 down", "ip address flush dev lirra0"} {
		d.user.runScript("%s", command)
		d.user.waitForOutput("curl -6 -fsS http://origin.test:8000/ && curl -4 -fsS http://origin.test:8000/", d.gateways[0].ip.String())
	}
	d.user.runScript("ip link delete lirra0")
	d.user.waitForOutput("lirra status", "not connected (find the device")
}
