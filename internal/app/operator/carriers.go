package operator

import (
	"fmt"
	"slices"

	"lirra.example/lirra/internal/discovery/contact"
	"lirra.example/lirra/internal/identity"
)

// SetCarriers replaces the carriers of the directory called name.
func (n *Network) SetCarriers(name string, carriers []string) error {
	if len(carriers) > identity.MaxCarrierCount {
		return fmt.Errorf("%d carriers were given, expected at most %d", len(carriers), identity.MaxCarrierCount)
	}
	return n.UpdateManifest(func(manifest *identity.Manifest) error {
		index := slices.IndexFunc(manifest.Directories, func(entry identity.DirectoryEntry) bool { return entry.Name == name })
		if index < 0 {
			return fmt.Errorf("the manifest lists no directory named %q", name)
		}
		manifest.Directories[index].Carriers = nil
		for _, carrier := range carriers {
			if err := contact.CheckCarrier(carrier); err != nil {
				return err
			}
			for _, other := range manifest.Directories {
				if slices.Contains(other.Carriers, carrier) {
					return fmt.Errorf("directory %q already has the carrier %s; each leads to one directory", other.Name, carrier)
				}
			}
			manifest.Directories[index].Carriers = append(manifest.Directories[index].Carriers, carrier)
		}
		return nil
	})
}
