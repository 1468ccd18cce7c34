package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

func (n *networkCommands) newPublishCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "publish", Short: "Send the manifest to its directories", Args: cobra.NoArgs,
		Long: "Send the manifest to its directories.\nIt succeeds if one accepts it, because the gateways copy it to the others.",
		RunE: func(command *cobra.Command, _ []string) error {
			storedPath := filepath.Join(n.stateDirectory, identity.ManifestFileName)
			return publishManifest(command.Context(), command.OutOrStdout(), cmp.Or(path, storedPath), storedPath)
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "signed manifest `FILE` (default: that of the state directory)")
	return command
}

// publishManifest uploads the manifest at path, unless storedPath holds a newer one of the same network.
// A directory accepts the manifest that it already has, so an outdated copy would appear to publish a change.
func publishManifest(ctx context.Context, output io.Writer, path, storedPath string) error {
	signed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Each directory checks the root key itself.
	manifest, err := identity.VerifyManifest(signed, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if content, err := os.ReadFile(storedPath); err == nil {
		if stored, err := identity.VerifyManifest(content, manifest.RootKey); err == nil && stored.Serial > manifest.Serial {
			return fmt.Errorf("%w: %s has serial %d and %s has %d; omit --manifest to publish the latter",
				identity.ErrOutdatedManifest, path, manifest.Serial, storedPath, stored.Serial)
		}
	}
	results := make([]error, len(manifest.Directories))
	var uploads sync.WaitGroup
	for index, directory := range manifest.Directories {
		uploads.Go(func() { results[index] = discovery.PublishManifest(ctx, directory, signed) })
	}
	uploads.Wait()
	for index, directory := range manifest.Directories {
		if results[index] == nil {
			fmt.Fprintf(output, "%s: accepted manifest %d\n", directory.Name, manifest.Serial)
		} else {
			fmt.Fprintf(output, "%s: failed: %v\n", directory.Name, results[index])
		}
	}
	if !slices.Contains(results, nil) {
		return fmt.Errorf("0 of %d directories accepted manifest %d", len(results), manifest.Serial)
	}
	return nil
}
