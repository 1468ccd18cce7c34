package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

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
		Long: "Send the directories the changes that they lack.\nIt succeeds once more than half of them have stored these.",
		RunE: func(command *cobra.Command, _ []string) error {
			storedPath := filepath.Join(n.stateDirectory, identity.ManifestFileName)
			if isForced && path != "" && path != storedPath {
				return errors.New("--force signs a change, so it needs the root key: run `publish --force` on that machine, also if it is offline, and then publish its manifest.json without --force")
			} else if isForced {
				if _, err := n.editNetwork(command, (*operator.Network).DiscardReplacedKeys); err != nil {
					return err
				}
			}
			return publishManifest(command.Context(), command.OutOrStdout(), cmp.Or(path, storedPath), storedPath)
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "signed manifest `FILE` (default: that of the state directory)")
	config.AddBoolean(command.Flags(), &isForced, "force", false, "after a key rotation, discard the changes of the replaced keys that this state directory lacks; it needs the root key")
	config.RequireExplicit(command.Flags(), "force")
	return command
}

// checkCopy fails if storedPath holds a newer manifest of the same network than the copy at path.
// A directory accepts the records that it already has, so an outdated copy would appear to publish a change.
func checkCopy(manifest *identity.Manifest, path, storedPath string) error {
	set, err := operator.ReadRecords(storedPath)
	if err != nil {
		return nil
	}
	if stored := set.GetManifest(); stored.GetNetwork().RootKey.Equal(manifest.GetNetwork().RootKey) &&
		cmp.Or(cmp.Compare(stored.GetEpoch(), manifest.GetEpoch()), cmp.Compare(stored.GetLatestSerial(), manifest.GetLatestSerial())) > 0 {
		return fmt.Errorf("%w: %s has serial %d and %s has %d; omit --manifest to publish the latter",
			identity.ErrOutdatedManifest, path, manifest.GetLatestSerial(), storedPath, stored.GetLatestSerial())
	}
	return nil
}

// publishManifest uploads the manifest at path. storedPath names that of the state directory.
func publishManifest(ctx context.Context, output io.Writer, path, storedPath string) error {
	set, err := operator.ReadRecords(path) // Each directory checks the root key itself.
	if err == nil && path != storedPath {
		err = checkCopy(set.GetManifest(), path, storedPath)
	}
	if err != nil {
		return err
	}
	manifest, results, err := discovery.PublishToMajority(ctx, set, operator.ListSigningKeys(filepath.Dir(storedPath))...)
	for index, directory := range manifest.Directories {
		if results[index] != nil {
			fmt.Fprintf(output, "%s: failed: %v\n", directory.Name, results[index])
		} else if err == nil {
			fmt.Fprintf(output, "%s: accepted manifest %d\n", directory.Name, set.GetManifest().GetLatestSerial())
		}
	}
	if errors.Is(errors.Join(results...), discovery.ErrConflict) && err != nil {
		return fmt.Errorf("%w; `lirra network pull` fetches the published changes", err)
	} else if err == nil && !set.GetManifest().Includes(manifest) {
		fmt.Fprintln(output, "The directories also have changes of nodes, issuers, keys or settings that this machine lacks, and keep them. 'lirra network pull' fetches them.")
	}
	return err
}

func (n *networkCommands) newPullCommand() *cobra.Command {
	var path string
	command := &cobra.Command{
		Use: "pull", Short: "Bring the state directory up to date with the published manifest", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var report string
			_, err := n.editNetwork(command, func(network *operator.Network) (err error) {
				report, err = n.pullManifest(command.Context(), network, path)
				return err
			})
			if err == nil {
				_, err = fmt.Fprint(command.OutOrStdout(), report)
			}
			return err
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "a newer copy of manifest.json in `FILE`, instead of the directories")
	config.RequireExplicit(command.Flags(), "manifest")
	return command
}

// pullManifest imports the file at path, or without one what the directories hold, and describes the result.
func (n *networkCommands) pullManifest(ctx context.Context, network *operator.Network, path string) (_ string, err error) {
	contents := make([][]byte, 1)
	if path != "" {
		contents[0], err = os.ReadFile(path)
	} else {
		contents, err = discovery.FetchMissingRecords(ctx, network.GetRecords(), operator.ListSigningKeys(n.stateDirectory))
	}
	if err != nil {
		return "", err
	}
	previous := network.GetManifest()
	hasDiscardedRecords, err := network.Import(contents...)
	if err != nil {
		return "", err
	}
	var report strings.Builder
	if hasDiscardedRecords {
		fmt.Fprintf(&report, "Revocations, bans or denials of a discarded key have ended; %s holds them. Repeat those that are yours, and publish.\n", operator.ReplacedManifestFileName)
	}
	revokedNames, err := network.ListRevokedInAdvance(previous)
	if err != nil {
		fmt.Fprintf(&report, "The invitations were not compared with the new revocations: %v.\n", err)
	}
	for _, name := range revokedNames {
		fmt.Fprintf(&report, "A revocation that is dated two days ahead ends the invitation of %q. If that user should have access, invite them again.\n", name)
	}
	for _, name := range network.ListOutdatedKeyFiles() {
		fmt.Fprintf(&report, "The manifest does not name the key in %s: restore the current one, or replace that key.\n", name)
	}
	fmt.Fprintf(&report, "The state directory has manifest %d.\n", network.GetManifest().GetLatestSerial())
	return report.String(), nil
}
