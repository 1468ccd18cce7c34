package volunteer

import (
	"lirra.example/lirra/internal/identity"
)

// listManifestWarnings reports a newer release, and a disk that does not store the manifest.
func (r *Relay) listManifestWarnings() []string {
	var release identity.Release
	if manifest := r.state.manifests.Get(); manifest != nil {
		release = manifest.RelayRelease
	}
	return r.state.manifests.ListWarnings(release, r.config.Version)
}
