package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
)

// EncodeSettings returns a configuration file whose table sets each changed flag, except those in omittedNames.
func EncodeSettings(flags *pflag.FlagSet, table string, omittedNames ...string) ([]byte, error) {
	settings := map[string]string{}
	flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && !slices.Contains(omittedNames, flag.Name) {
			settings[flag.Name] = flag.Value.String()
		}
	})
	return toml.Marshal(map[string]any{table: settings})
}

// IsEnabled reports whether flags has a boolean flag with the given name that is true.
func IsEnabled(flags *pflag.FlagSet, name string) (isEnabled bool) {
	if flag := flags.Lookup(name); flag != nil {
		isEnabled, _ = ParseBoolean(strings.TrimSpace(flag.Value.String()))
	}
	return isEnabled
}

// IsEnabledInSettings is IsEnabled for a table of a file from EncodeSettings, which may have been edited.
func IsEnabledInSettings(settings []byte, table, name string) bool {
	var document map[string]any
	_ = toml.Unmarshal(settings, &document) // A node does not start with an invalid file.
	values, _ := document[table].(map[string]any)
	isEnabled, _ := ParseBoolean(strings.TrimSpace(fmt.Sprint(values[name])))
	return isEnabled
}
