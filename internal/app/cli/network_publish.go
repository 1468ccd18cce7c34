package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
)

func (n *networkCommands) newPublishCommand() *cobra.Command {
	var path string
	var isForced bool
	command := &cobra.Command{
		Use: "publish", Short: "Send the manifest to its directories", Args: cobra.NoArgs,
		Long: "Send the manifest to its directories.\nIt succeeds once more than half of them have stored it, and fails if it lacks a change that they have.",
		RunE: func(command *cobra.Command, _ []string) error {
			storedPath := filepath.Join(n.stateDirectory, identity.ManifestFileName)
			return publishManifest(command.Context(), command.OutOrStdout(), cmp.Or(path, storedPath), storedPath, isForced)
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "signed manifest `FILE` (default: that of the state directory)")
	config.AddBoolean(command.Flags(), &isForced, "force", false, "after a key rotation, discard the published changes that this manifest lacks")
	return command
}

// publishManifest uploads the manifest at path, unless storedPath holds a newer one of the same network.
// A directory accepts the manifest that it already has, so an outdated copy would appear to publish a change.
func publishManifest(ctx context.Context, output io.Writer, path, storedPath string, isForced bool) error {
	manifest, signed, err := operator.ReadManifest(path) // Each directory checks the root key itself.
	if err != nil {
		return err
	}
	stored, _, err := operator.ReadManifest(storedPath)
	if err == nil && stored.GetNetwork().RootKey.Equal(manifest.GetNetwork().RootKey) && stored.GetLatestSerial() > manifest.GetLatestSerial() {
		return fmt.Errorf("%w: %s has serial %d and %s has %d; omit --manifest to publish the latter",
			identity.ErrOutdatedManifest, path, manifest.GetLatestSerial(), storedPath, stored.GetLatestSerial())
	}
	results, err := discovery.PublishToMajority(ctx, manifest, signed, isForced, operator.ListSigningKeys(filepath.Dir(storedPath))...)
	for index, directory := range manifest.Directories {
		if results[index] != nil {
			fmt.Fprintf(output, "%s: failed: %v\n", directory.Name, results[index])
		} else if err == nil {
			fmt.Fprintf(output, "%s: accepted manifest %d\n", directory.Name, manifest.GetLatestSerial())
		}
	}
	if causes := errors.Join(results...); err != nil && (errors.Is(causes, identity.ErrConflict) || errors.Is(causes, identity.ErrOutdatedManifest)) {
		return fmt.Errorf("%w; `lirra network pull` fetches the published changes", err)
	}
	return err
}

func (n *networkCommands) newPullCommand() *cobra.Command {
	var path string
	command := n.newCommand("pull", "Bring the state directory up to date with the published manifest", cobra.NoArgs,
		func(command *cobra.Command, network *operator.Network, _ []string) (err error) {
			var signed []byte
			if path != "" {
				signed, err = os.ReadFile(path)
			} else {
				signed, err = discovery.FetchPublished(command.Context(), network.GetManifest(), operator.ListSigningKeys(n.stateDirectory))
			}
			if err != nil {
				return err
			}
			hasDiverged, err := network.Import(signed)
			if err != nil {
				return err
			}
			if hasDiverged {
				fmt.Fprintf(command.OutOrStdout(), "The unpublished revocations and key rotations were kept. Repeat any other unpublished change, which %s holds, and publish.\n", operator.ReplacedManifestFileName)
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "The state directory has manifest %d.\n", network.GetManifest().GetLatestSerial())
			return err
		})
	command.Flags().StringVar(&path, "manifest", "", "a newer copy of manifest.json in `FILE`, instead of the directories")
	config.RequireExplicit(command.Flags(), "manifest")
	return command
}
