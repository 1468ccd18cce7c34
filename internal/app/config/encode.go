package config

import (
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
