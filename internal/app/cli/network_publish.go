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
		Long: "Send the manifest to its directories.\nIt succeeds once more than half of them have stored it, and fails if it lacks a change that they have.",
		RunE: func(command *cobra.Command, _ []string) error {
			storedPath := filepath.Join(n.stateDirectory, identity.ManifestFileName)
			return publishManifest(command.Context(), command.OutOrStdout(), cmp.Or(path, storedPath), storedPath, isForced)
		},
	}
	command.Flags().StringVar(&path, "manifest", "", "signed manifest `FILE` (default: that of the state directory)")
	config.AddBoolean(command.Flags(), &isForced, "force", false, "after a key rotation, discard the published changes that this manifest lacks")
	config.RequireExplicit(command.Flags(), "force")
	return command
}

// checkCopy fails if storedPath holds a newer manifest of the same network than the copy at path.
// A directory accepts the manifest that it already has, so an outdated copy would appear to publish a change.
func checkCopy(manifest *identity.Manifest, path, storedPath string) error {
	stored, _, err := operator.ReadManifest(storedPath)
	if err == nil && stored.GetNetwork().RootKey.Equal(manifest.GetNetwork().RootKey) &&
		cmp.Or(cmp.Compare(stored.GetVersion().Epoch, manifest.GetVersion().Epoch), cmp.Compare(stored.GetLatestSerial(), manifest.GetLatestSerial())) > 0 {
		return fmt.Errorf("%w: %s has serial %d and %s has %d; omit --manifest to publish the latter",
			identity.ErrOutdatedManifest, path, manifest.GetLatestSerial(), storedPath, stored.GetLatestSerial())
	}
	return nil
}

// publishManifest uploads the manifest at path. storedPath names that of the state directory.
func publishManifest(ctx context.Context, output io.Writer, path, storedPath string, isForced bool) error {
	manifest, signed, err := operator.ReadManifest(path) // Each directory checks the root key itself.
	if err == nil && path != storedPath {
		err = checkCopy(manifest, path, storedPath)
	}
	if err != nil {
		return err
	}
	results, err := discovery.PublishToMajority(ctx, manifest, signed, isForced, operator.ListSigningKeys(filepath.Dir(storedPath))...)
	if err != nil && ctx.Err() == nil {
		// Another command may have signed and published a successor meanwhile.
		if latest, _, err := operator.ReadManifest(path); err == nil && latest.GetVersion() != manifest.GetVersion() && latest.Extends(manifest) {
			return publishManifest(ctx, output, path, storedPath, isForced)
		}
	}
	for index, directory := range manifest.Directories {
		if results[index] != nil {
			fmt.Fprintf(output, "%s: failed: %v\n", directory.Name, results[index])
		} else if err == nil {
			fmt.Fprintf(output, "%s: accepted manifest %d\n", directory.Name, manifest.GetLatestSerial())
		}
	}
	causes := errors.Join(results...)
	switch hasConflict := errors.Is(causes, identity.ErrConflict) || errors.Is(causes, identity.ErrOutdatedManifest); {
	case hasConflict && err != nil:
		return fmt.Errorf("%w; `lirra network pull` fetches the published changes", err)
	case hasConflict:
		fmt.Fprintln(output, "A directory has a change that this manifest lacks. 'lirra network pull' and 'publish' give all of them both.")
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
	var state discovery.DirectoryState
	if path != "" {
		state.Published, err = os.ReadFile(path)
	} else {
		state, err = discovery.FetchDirectoryState(ctx, network.GetManifest(), operator.ListSigningKeys(n.stateDirectory))
	}
	if err != nil {
		return "", err
	}
	previous := network.GetManifest()
	hasDiverged, err := network.Import(state.Published, state.Forks...)
	if err != nil {
		return "", err
	}
	var report strings.Builder
	if hasDiverged {
		fmt.Fprintf(&report, "The unpublished revocations and key rotations were kept. Repeat any other unpublished change, which %s holds, and publish.\n", operator.ReplacedManifestFileName)
	}
	if state.Published == nil {
		report.WriteString("The directories hold conflicting manifests, of which any may be published. The result has the revocations, bans and denials of all, " +
			"and the nodes and settings of the newest. Check it with 'lirra network show', and publish.\n")
	} else if len(state.Forks) > 0 {
		report.WriteString("A directory holds a conflicting manifest. With the policy key, its revocations were added: publish to end the conflict.\n")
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
