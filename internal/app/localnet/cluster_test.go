//go:build unix

package localnet

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"lirra.example/lirra/internal/app/operator"
)

func provisionCluster(stateDirectory string) error {
	cluster := &Cluster{config: ClusterConfig{StateDirectory: stateDirectory, GatewayCount: 1, DirectoryCount: 1}}
	return cluster.provisionNetwork()
}

func TestClusterReplacesOnlyItsOwnManifest(t *testing.T) {
	ownDirectory, operatorDirectory := t.TempDir(), t.TempDir()
	for range 2 {
		requireSuccess(t, provisionCluster(ownDirectory))
	}
	network, err := operator.CreateNetwork(operatorDirectory)
	requireSuccess(t, err)
	requireSuccess(t, network.Close())
	before, err := os.ReadFile(network.GetManifestPath())
	requireSuccess(t, err)
	if err := provisionCluster(operatorDirectory); !strings.Contains(fmt.Sprint(err), "another network") {
		t.Errorf("the error is %v, expected a refusal", err)
	}
	if after, _ := os.ReadFile(network.GetManifestPath()); !bytes.Equal(before, after) {
		t.Error("the operator's manifest has changed")
	}
}
