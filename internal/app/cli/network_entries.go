package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const (
	entryFileFlag    = "from-file"
	maxEntryFileSize = 64 << 20
)

func addEntryFileFlag(command *cobra.Command, entryName string) {
	command.Flags().String(entryFileFlag, "", "`FILE` with one "+entryName+" per line, or - for standard input")
}

// checkEntryArguments is the cobra.PositionalArgs of a command that has entryFileFlag.
func checkEntryArguments(command *cobra.Command, arguments []string) error {
	if command.Flags().Changed(entryFileFlag) == (len(arguments) > 0) {
		return errors.New("expected either arguments or --" + entryFileFlag)
	}
	return nil
}

// readEntries returns the arguments, or the non-empty lines of the file that entryFileFlag names. It passes each to check.
func readEntries(command *cobra.Command, arguments []string, check func(entry string) error) ([]string, error) {
	for _, argument := range arguments {
		if err := check(argument); err != nil {
			return nil, err
		}
	}
	if len(arguments) > 0 {
		return arguments, nil
	}
	if err := restoreStopSignals(command); err != nil {
		return nil, err
	}
	path, input := command.Flag(entryFileFlag).Value.String(), command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", entryFileFlag, err)
		}
		defer file.Close()
		input = file
	}
	entries, err := parseEntries(input, check)
	if err != nil {
		return nil, fmt.Errorf("--%s %s: %w", entryFileFlag, path, err)
	}
	return entries, nil
}

var (
	// ignoredLinePattern matches a comment or a Markdown code fence. A name may start with "#", but not with "# ".
	ignoredLinePattern = regexp.MustCompile("^(#+(\\s|$)|```)")
	// columnPattern matches a spreadsheet's separator, which unlike punctuation has no space after it.
	columnPattern = regexp.MustCompile(`^[^#]*[,;](\S|$)`)
)

// extractEntry returns the empty string for a line without one. It removes the quotes that a spreadsheet writes around "Doe, John".
func extractEntry(line string) (string, error) {
	if line = strings.TrimSpace(line); ignoredLinePattern.MatchString(line) {
		return "", nil
	} else if !strings.HasPrefix(line, `"`) && !columnPattern.MatchString(line) {
		return line, nil
	}
	cells, err := csv.NewReader(strings.NewReader(line)).Read()
	if err != nil || len(cells) != 1 || cells[0] == line {
		return "", errors.New("expected one column; put an entry that contains a comma or semicolon in double quotes")
	}
	return strings.TrimSpace(cells[0]), nil
}

func parseEntries(input io.Reader, check func(entry string) error) (entries []string, err error) {
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(input, unicode.BOMOverride(transform.Nop)), maxEntryFileSize+1))
	if err != nil {
		return nil, err
	} else if len(content) > maxEntryFileSize {
		return nil, fmt.Errorf("the file has more than %d bytes: split it", maxEntryFileSize)
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content)), "\n") {
		if !utf8.ValidString(line) || strings.Contains(line, "\x00") {
			return nil, fmt.Errorf("line %d is not UTF-8 text: save the file in that encoding", index+1)
		}
		entry, err := extractEntry(line)
		if entry != "" {
			entries, err = append(entries, entry), check(entry)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
	}
	if len(entries) == 0 {
		return nil, errors.New("the file has no entries")
	}
	return entries, nil
}
