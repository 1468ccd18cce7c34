package volunteer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"lirra.example/lirra/internal/identity"
)

func TestStartWithoutAManifestUsesTheStoredNetworkString(t *testing.T) {
	config := startNetwork(t).config
	closeRelay(t, startRelay(t, config))
	// A first start that reaches no directory stores no manifest.
	if err := os.Remove(filepath.Join(config.StateDirectory, identity.ManifestFileName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		t.Fatal(err)
	}
	config.Network = ""
	waitForState(t, startRelay(t, config), StateNoDemand)
}

func TestStartWithAnEmptyManifestUsesTheStoredNetworkString(t *testing.T) {
	config := startNetwork(t).config
	closeRelay(t, startRelay(t, config))
	if err := os.WriteFile(filepath.Join(config.StateDirectory, identity.ManifestFileName), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	config.Network = ""
	waitForState(t, startRelay(t, config), StateNoDemand)
}
