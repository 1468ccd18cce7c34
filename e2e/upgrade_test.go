//go:build linux

package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"lirra.example/lirra/internal/wire"
)

const nextVersion = "v99.0.0"

// buildNextRelease returns the directory of a program that has the next session protocol version.
func buildNextRelease(t *testing.T) string {
	build := newLocalHost(t)
	path, err := filepath.Abs("../internal/wire/types.go")
	requireSuccess(t, err)
	source, err := os.ReadFile(path)
	requireSuccess(t, err)
	const declaration = "\tProtocolVersion = %d\n"
	build.writeFile("types.go", strings.Replace(string(source), fmt.Sprintf(declaration, wire.ProtocolVersion), fmt.Sprintf(declaration, wire.ProtocolVersion+1), 1))
	build.writeFile("overlay.json", fmt.Sprintf(`{"Replace": {%q: "%s/types.go"}}`, path, build.homeDirectory))
	command := exec.CommandContext(t.Context(), "go", "build", "-overlay", build.homeDirectory+"/overlay.json", "-ldflags", "-X main.version="+nextVersion, "-o", build.homeDirectory, "../cmd/lirra")
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	requireText(t, build.runScript("./lirra --version"), fmt.Sprint("protocol ", wire.ProtocolVersion+1))
	return build.homeDirectory
}

func TestRollingUpgradeOfTheSessionProtocolKeepsOldRelaysAndBreaksNoFlow(t *testing.T) {
	network := newTopology(t)
	nextDirectory, d := buildNextRelease(t), newDeployment(network, "eu", "eu")
	upgradeHost := func(h *host) { h.environment = append(h.environment, "PATH="+nextDirectory+":"+os.Getenv("PATH")) }
	upgradeNode := func(node *operatorNode) {
		node.stopGracefully()
		upgradeHost(node.host)
		node.startNode()
		node.waitForOutput(statusScript, readyField)
		requireText(t, node.runScript(statusScript), nextVersion)
	}
	d.addDirectory()
	d.startPublicRelays(16)
	early, late := d.addPrivateHost(coneNAT), d.addPrivateHost(symmetricNAT)
	d.startSender(late, "")
	stopOldLoad := d.startLoad(late)

	for _, node := range append(slices.Clone(d.directories), d.gateways[0]) {
		upgradeNode(node)
	}
	d.gateways[0].waitForOutput("curl -s 127.0.0.1:7482/metrics | grep -c '^lirra_gateway_relays [1-9]'", "1")
	d.operator.runScript("lirra network set-release sender --required %s; lirra network set-release relay --available %[1]s", nextVersion)
	d.publishManifest()
	upgradeHost(early)
	d.startSender(early, "")
	stopNewLoad := d.startLoad(early)

	// Running nodes would learn of the release only with their next lookup or poll.
	newcomer, volunteer := d.addPublicHost().host, d.addPublicHost().host
	d.startSender(newcomer, "")
	requireText(t, newcomer.runScript("lirra status"), nextVersion+" or newer is required")
	d.startRelays(volunteer)
	requireText(t, volunteer.runScript("lirra status"), nextVersion+" is available")
	for _, user := range []*host{early, late, newcomer} {
		requireSuccess(t, d.downloadPayload(user, "2MB"))
	}

	stopOldLoad()
	upgradeNode(d.gateways[1])
	if d.downloadPayload(late, "1kB") == nil {
		t.Error("a sender with the old protocol opened a flow")
	}
	late.waitForOutput("lirra status", nextVersion+" or newer is required")
	stopNewLoad()
}
