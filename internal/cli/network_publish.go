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
			return publishManifest(command.Context(), command.OutOrStdout(), cmp.Or(path, filepath.Join(n.stateDirectory, identity.ManifestFileName)))
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "signed manifest `FILE` (default: that of the state directory)")
	return command
}

func publishManifest(ctx context.Context, output io.Writer, path string) error {
	signed, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	// Each directory checks the root key itself.
	manifest, err := identity.VerifyManifest(signed, nil)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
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
