package volunteer

import (
	"path"
	"reflect"
	"runtime/debug"

	"lirra.example/lirra/internal/identity"
)

func getModuleVersion() string {
	if info, isKnown := debug.ReadBuildInfo(); isKnown {
		for _, module := range append(info.Deps, &info.Main) {
			if module.Path == path.Dir(reflect.TypeFor[Config]().PkgPath()) {
				return module.Version
			}
		}
	}
	return "unknown"
}

// listManifestWarnings reports a newer release, and a disk that does not store the manifest.
func (r *Relay) listManifestWarnings() []string {
	var release identity.Release
	if manifest := r.state.manifests.Get(); manifest != nil {
		release = manifest.RelayRelease
	}
	return r.state.manifests.ListWarnings(release, r.config.Version)
}
