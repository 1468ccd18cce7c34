package cli

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
)

const successorAdvice = "Move " + operator.SuccessorKeyFileName + " to separate storage: only that key can replace a lost or leaked root key."

func (n *networkCommands) newKeyCommands() []*cobra.Command {
	issuerKey := &cobra.Command{
		Use: "issuer-key", Short: "Print the public issuing key of this state directory, after creating the key if necessary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := operator.LoadOrCreateIssuerKey(n.stateDirectory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), key)
			}
			return err
		},
	}
	var publicKey string
	var restoresKey bool
	addIssuer := n.newEditCommand("add-issuer NAME --key STRING", "Let an issuing key sign invitations", cobra.ExactArgs(1),
		func(_ *cobra.Command, network *operator.Network, arguments []string) error {
			if restoresKey {
				return network.RestoreIssuer(arguments[0], publicKey)
			}
			return network.AddIssuer(arguments[0], publicKey)
		})
	addIssuer.Flags().StringVar(&publicKey, "key", "", "the `STRING` that 'lirra network issuer-key' prints on the issuer's host")
	config.AddBoolean(addIssuer.Flags(), &restoresKey, "restore", false, "accept a key that was removed, and make all of its invitations valid again")
	config.RequireExplicit(addIssuer.Flags(), "restore")
	requireFlags(addIssuer, "key")
	return []*cobra.Command{
		issuerKey, addIssuer, n.newRotateRootCommand(),
		n.newRemoveCommand("issuer", "Revoke an issuing key and every invitation that it has signed", (*operator.Network).RemoveIssuer),
		n.newEditCommand("rotate-policy-key", "Replace the key that signs revocations, bans and the deny list", cobra.NoArgs,
			func(_ *cobra.Command, network *operator.Network, _ []string) error { return network.RotatePolicyKey() }),
	}
}

func (n *networkCommands) newRotateRootCommand() *cobra.Command {
	var path, issuerName string
	command := n.newEditCommand("rotate-root", "Replace the root key with its successor, and replace the policy key", cobra.NoArgs,
		func(_ *cobra.Command, network *operator.Network, _ []string) (err error) {
			issuerName, err = network.RotateRoot(cmp.Or(path, filepath.Join(n.stateDirectory, operator.SuccessorKeyFileName)))
			return err
		})
	command.PostRunE = func(command *cobra.Command, _ []string) error {
		_, err := fmt.Fprintf(command.OutOrStdout(), "Once this is published, the previous root key can no longer invite. "+
			"Its invitations that this state directory has on record stay valid until 'lirra network remove-issuer %s'; reissue any other.\n%s\n", issuerName, successorAdvice)
		return err
	}
	command.Flags().StringVar(&path, "next-key", "", "`FILE` with the successor (default: "+operator.SuccessorKeyFileName+" in the state directory)")
	return command
}
