package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"rsc.io/qr"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender/client"
)

const (
	// maxSharedRelayAge covers the interval at which a blocked sender renews its entry relays, and that at which it stores them.
	maxSharedRelayAge = 10 * time.Minute
	maxQRInputSize    = 64 << 10
	// quietZone is the margin in modules that ISO/IEC 18004 requires.
	quietZone = 4
)

// addEntryRelays returns text, which is a new invitation, with the relays that a directory lists for it now. Without an answer it returns text.
func addEntryRelays(command *cobra.Command, text string) string {
	invitation, err := identity.ParseInvitation(text)
	if err == nil {
		invitation.Relays, err = client.FetchRelayList(command.Context(), invitation)
	}
	if err != nil {
		command.PrintErrf("The invitation names no entry relays, so its first start needs a directory or a carrier: %v\n", err)
		return text
	}
	return invitation.Encode()
}

func newSenderRelaysCommand(p *cmdline.Program, node *lifecycle.NodeConfig) *cobra.Command {
	var text string
	command := &cobra.Command{
		Use: "relays", Short: "Print fresh entry relays for a friend whose network blocks the operator", Args: cobra.NoArgs,
		Long: "Print fresh entry relays for a friend whose network blocks the operator.\nThe friend appends them to their own invitation. They hold nothing of yours.\n" +
			"They come from a directory if an invitation is set, and otherwise from the state directory of a running sender.",
		Example:     "  lirra sender relays | lirra qr",
		Annotations: map[string]string{cmdline.TableAnnotation: string(lifecycle.RoleSender)},
		PreRunE:     func(*cobra.Command, []string) error { return p.RejectSetting(checkInvitation(text)) },
		RunE: func(command *cobra.Command, _ []string) error {
			var list identity.RelayList
			err := errors.New("set --invitation to ask a directory")
			if invitation, parseError := identity.ParseInvitation(text); parseError == nil {
				list, err = client.FetchRelayList(command.Context(), invitation)
			}
			if err != nil {
				list = client.LoadRelayList(node.StateDirectory, maxSharedRelayAge, p.NewLogger(command))
			}
			if len(list) == 0 {
				return fmt.Errorf("no sender of %s has seen a public relay in the last %.0f minutes: %w", node.StateDirectory, maxSharedRelayAge.Minutes(), err)
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), list)
			return err
		},
	}
	command.Flags().StringVar(&text, "invitation", "", "your secret invitation `STRING`")
	return command
}

func newQRCommand() *cobra.Command {
	var isPNG bool
	command := &cobra.Command{
		Use: "qr", Short: "Show the invitation or relay list on standard input as a QR code", Args: cobra.NoArgs,
		Example: "  lirra network invite alice | tee alice.txt | lirra qr\n  lirra qr --png <alice.txt >alice.png",
		RunE: func(command *cobra.Command, _ []string) error {
			input, err := io.ReadAll(io.LimitReader(transform.NewReader(command.InOrStdin(), unicode.BOMOverride(transform.Nop)), maxQRInputSize))
			if err != nil {
				return err
			}
			code, err := encodeQR(string(input))
			if err != nil {
				return err
			}
			if isPNG {
				_, err = command.OutOrStdout().Write(code.PNG())
			} else {
				_, err = io.WriteString(command.OutOrStdout(), drawQR(code))
			}
			return err
		},
	}
	config.AddBoolean(command.Flags(), &isPNG, "png", false, "write a PNG image instead of text for a terminal")
	return command
}

// encodeQR uses upper case, which the alphanumeric mode stores in two thirds of the bits.
func encodeQR(text string) (*qr.Code, error) {
	if invitation, err := identity.ParseInvitation(text); err == nil {
		text = invitation.Encode()
	} else if list, listError := identity.ParseRelayList(text); listError == nil && !strings.Contains(strings.ToLower(text), "invitation") {
		text = list.String()
	} else {
		return nil, fmt.Errorf("standard input holds neither an invitation nor a relay list: %w", err)
	}
	return qr.Encode(strings.ToUpper(text), qr.L)
}

// drawQR returns two rows of modules per line, in black on white whatever the terminal's colors.
func drawQR(code *qr.Code) string {
	var output strings.Builder
	blocks := map[[2]bool]rune{{false, false}: ' ', {true, false}: '▀', {false, true}: '▄', {true, true}: '█'}
	for y := -quietZone; y < code.Size+quietZone; y += 2 {
		output.WriteString("\x1b[30;107m")
		for x := -quietZone; x < code.Size+quietZone; x++ {
			output.WriteRune(blocks[[2]bool{code.Black(x, y), code.Black(x, y+1)}])
		}
		output.WriteString("\x1b[0m\n")
	}
	return output.String()
}
