package client_test

import (
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestStartReplacesAnOutdatedManifest(t *testing.T) {
	invitation, changeManifest := clienttest.StartChangeableNetwork(t)
	runStart := func(directory string) error {
		config := client.Config{Invitation: invitation, StateDirectory: directory, Region: "eu", ListenAddress: clienttest.LoopbackAddress}
		started := clienttest.RequireValue(client.Start(t.Context(), config))
		defer started.Close()
		return started.WaitUntilConnected(t.Context())
	}
	directory := t.TempDir()
	if runStart(directory) == nil {
		t.Fatal("the sender connected to a region without a gateway")
	}
	changeManifest(func(manifest *identity.Manifest) { manifest.Gateways[0].Region = "eu" })
	if err := runStart(directory); err != nil {
		t.Errorf("the start with the earlier manifest failed: %v", err)
	}
}
