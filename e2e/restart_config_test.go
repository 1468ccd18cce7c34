//go:build linux && !portable

package e2e

import (
	"syscall"
	"testing"
)

func TestPreviousProgramRestartsWithItsOwnConfiguration(t *testing.T) {
	d, gateway, user := newRestartDeployment(t, "")
	load := d.startDuplexLoad()
	load.addUser(user, len(duplexKinds))
	// The check accepts this address, but the host does not have it.
	gateway.writeFile("lirra.toml", "[gateway]\nadmin = \"192.0.2.1:7482\"\n")
	gateway.requireFailure("lirra gateway upgrade", "the previous program continues")
	gateway.waitForResumption(len(duplexKinds))
	gateway.writeFile("lirra.toml", "invalid")
	gateway.crashGateway(syscall.SIGKILL)
	gateway.waitForResumption(len(duplexKinds))
	load.requireIntactFlows()
}
