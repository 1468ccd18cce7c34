package cmdline

import (
	"fmt"
	"regexp"

	"github.com/spf13/cobra"
)

var (
	// invitationPattern also covers the further lines of a wrapped invitation, quoted or not.
	invitationPattern = regexp.MustCompile(`(?i)(lirra-invitation-\d+-)[\w-]+((\s|\\[rnt]|>)+[\w-]{16,})*`)
	// mistypedFlagPattern matches pflag's report of a long flag with one hyphen, such as -password=secret.
	mistypedFlagPattern = regexp.MustCompile(`((?:unknown shorthand flag|bad flag syntax): [^=]*=).*`)
	// userInfoPattern matches the password of a proxy URL that was given as an address.
	userInfoPattern = regexp.MustCompile(`:[^\s/"][^\s"]*@`)
)

// RedactSecrets removes the secrets that an error message has copied from the command line, environment or file.
func RedactSecrets(message string) string {
	message = userInfoPattern.ReplaceAllString(message, ":...@")
	return mistypedFlagPattern.ReplaceAllString(invitationPattern.ReplaceAllString(message, "${1}..."), "${1}...")
}

// RejectArguments is cobra.NoArgs for a command whose stray argument may be a secret or a part of one.
func RejectArguments(_ *cobra.Command, arguments []string) error {
	if len(arguments) > 0 {
		return fmt.Errorf("expected only flags, but found %d other arguments: give an invitation with --invitation, and quote a value that has spaces", len(arguments))
	}
	return nil
}
