package cli

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/identity/identitytest"
)

func TestPublishRefusesAnOutdatedCopy(t *testing.T) {
	network := identitytest.NewNetwork(1)
	network.Manifest.Directories = nil // No upload is attempted.
	for name, stored := range map[string][]byte{
		"older": network.SignManifest(1), "equal": network.SignManifest(2), "newer": network.SignManifest(3),
		"other network": identitytest.NewNetwork(2).SignManifest(3),
	} {
		copyPath, storedPath := filepath.Join(t.TempDir(), "copy.json"), filepath.Join(t.TempDir(), identity.ManifestFileName)
		if err := errors.Join(os.WriteFile(copyPath, network.SignManifest(2), 0o600), os.WriteFile(storedPath, stored, 0o600)); err != nil {
			t.Fatal(err)
		}
		err := publishManifest(t.Context(), io.Discard, copyPath, storedPath)
		if isExpected := name == "newer"; errors.Is(err, identity.ErrOutdatedManifest) != isExpected {
			t.Errorf("stored manifest %q gave error %v, expected ErrOutdatedManifest: %t", name, err, isExpected)
		}
	}
}
