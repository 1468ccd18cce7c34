package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/operator"
	"lirra.example/lirra/internal/wire"
)

// checkUserArguments refuses a second argument, which is more likely the rest of an unquoted name than another user.
var checkUserArguments = cobra.MatchAll(checkEntryArguments, cobra.MaximumNArgs(1))

// headerPattern matches the usual titles of a spreadsheet's column of names.
var headerPattern = regexp.MustCompile(`(?i)^(((full|user|display)[ _-]?)?names?|users?|e-?mails?([ _]address(es)?)?):?$`)

var dayCountPattern = regexp.MustCompile(`(?i)^\s*(\d{1,5})\s*(d|days?)\s*$`)

var monthCountPattern = regexp.MustCompile(`^[^\pL]*M[^\pL]*$`)

// parseLongDuration is config.ParseDuration with days.
func parseLongDuration(text string) (time.Duration, error) {
	if match := dayCountPattern.FindStringSubmatch(text); match != nil {
		dayCount, err := strconv.Atoi(match[1])
		return time.Duration(dayCount) * 24 * time.Hour, err
	}
	if monthCountPattern.MatchString(text) {
		return 0, errors.New("the unit M could mean months or minutes: expected days such as 30d, or minutes such as 30min")
	}
	return config.ParseDuration(text)
}

// parseTime takes a time without an offset as UTC.
func parseTime(text string) (time.Time, error) {
	text = strings.Replace(strings.TrimSuffix(strings.ToUpper(strings.TrimSpace(text)), " UTC"), " ", "T", 1)
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04:05 -0700", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.Parse(layout, text); err == nil {
			return parsed, nil
		}
	}
	return time.Time{}, errors.New("expected a time such as 2030-01-31T14:05:00+01:00, or 2030-01-31 13:05 in UTC")
}

func parseExpiry(text string) (time.Time, error) {
	now := time.Now()
	expiry, _ := parseTime(text)
	if duration, err := parseLongDuration(text); err == nil {
		expiry = now.Add(duration)
	}
	if !expiry.After(now) {
		return time.Time{}, errors.New("expected a positive duration such as 12h or 30d, or a future UTC date as YYYY-MM-DD")
	}
	return expiry, nil
}

func (n *networkCommands) newInviteCommand() *cobra.Command {
	var options operator.InviteOptions
	var hasEntryRelays bool
	command := &cobra.Command{
		Use: "invite {NAME | --from-file FILE}", Short: "Print a secret invitation for each new user; it works without 'publish'", Args: checkUserArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			names, err := readEntries(command, arguments, operator.ValidateName)
			if err != nil {
				return err
			}
			if len(names) > 1 && headerPattern.MatchString(names[0]) {
				return fmt.Errorf("the first name, %q, looks like a header: delete that line, or move it down if it is a user", names[0])
			}
			var invitations, unknownNames []string
			network, err := n.editNetwork(command, func(network *operator.Network) (err error) {
				if options.Reissues {
					unknownNames, err = network.ListUnknownNames(names)
				}
				if err == nil {
					invitations, err = network.InviteUsers(names, options)
				}
				return err
			})
			if err != nil {
				return err
			}
			rows := [][]string{invitations}
			if len(arguments) == 0 {
				rows = make([][]string, len(names))
				for index, name := range names {
					rows[index] = []string{name, invitations[index]}
				}
			} else if hasEntryRelays {
				invitations[0] = addEntryRelays(command, invitations[0])
			}
			if err := csv.NewWriter(command.OutOrStdout()).WriteAll(rows); err != nil {
				return fmt.Errorf("the users are recorded, but their invitations are lost; repeat the command with --reissue: %w", err)
			}
			for _, name := range unknownNames {
				command.PrintErrf("%q had no invitation on record. One with another spelling, or from another key, stays valid.\n", name)
			}
			if network.HasReplacedRootKey() {
				command.PrintErrln("The root key was rotated. New invitations work only once that rotation is published.")
			}
			if options.Reissues {
				return writeChangeNotice(command.ErrOrStderr(), network)
			}
			return nil
		},
	}
	command.Long = command.Short + ".\nWith --from-file it prints each name and invitation as a CSV row, and invites all of the users or none."
	addEntryFileFlag(command, "name")
	command.Flags().Var(config.NewValue(&options.ExpiryTime, "WHEN", "", parseExpiry), "expires", "a duration such as 30d, or a UTC date (default: never)")
	config.AddBoolean(command.Flags(), &hasEntryRelays, "entry-relays", true, "ask a directory for relays through which the user can start if it is blocked; not with --from-file")
	config.AddBoolean(command.Flags(), &options.Reissues, "reissue", false, "also invite users who have an invitation, and revoke that one with the next 'publish'")
	return command
}

func addUserIDFlag(command *cobra.Command, takesIDs *bool) {
	config.AddBoolean(command.Flags(), takesIDs, "id", false, "take user IDs instead of names, also those of users who were invited elsewhere")
}

// findUsers returns the invitations of each entry. With takesIDs it needs no record of them.
func findUsers(network *operator.Network, entries []string, takesIDs bool) ([][]operator.User, error) {
	if !takesIDs {
		return network.FindUsers(entries)
	}
	groups := make([][]operator.User, len(entries))
	for index, entry := range entries {
		id, err := strconv.ParseUint(entry, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("%q is not a decimal user ID", entry)
		}
		groups[index] = []operator.User{{ID: wire.UserID(id)}}
	}
	return groups, nil
}

func (n *networkCommands) newRevokeCommand() *cobra.Command {
	var takesIDs bool
	var entries []string
	var invalidCount, underivableCount int
	command := n.newEditCommand("revoke {NAME | --from-file FILE}", "Revoke the invitations of all named users, or of none", checkUserArguments,
		func(_ *cobra.Command, network *operator.Network, _ []string) error {
			groups, err := findUsers(network, entries, takesIDs)
			if err == nil {
				underivableCount = network.CountUnderivableUsers(groups)
				invalidCount, err = network.RevokeUsers(groups)
			}
			return err
		})
	command.PreRunE = func(command *cobra.Command, arguments []string) (err error) {
		entries, err = readEntries(command, arguments, operator.ValidateName)
		return err
	}
	command.PostRun = func(command *cobra.Command, _ []string) {
		if takesIDs {
			command.PrintErrln("Another machine must run 'lirra network pull' before it invites one of these users again within two days.")
		} else if underivableCount > 0 {
			command.PrintErrf("%d of %d users were invited by the first root key, which is not here. If it has reissued an invitation that is not on record, that one stays valid: revoke it where that key is.\n", underivableCount, len(entries))
		} else if invalidCount > 0 {
			command.PrintErrf("%d of %d users had no valid invitation on record. Any later one from the same key is now revoked too.\n", invalidCount, len(entries))
		}
	}
	addEntryFileFlag(command, "name")
	addUserIDFlag(command, &takesIDs)
	return command
}
