package localnet

import (
	"slices"
	"strings"
)

// OverrideArguments appends overrides to defaults, without the pairs "--name", "value" of defaults
// whose flag overrides sets again. lirra rejects two values for one flag.
func OverrideArguments(defaults []string, overrides ...string) []string {
	defaults = slices.Clone(defaults)
	for _, override := range overrides {
		name, _, _ := strings.Cut(override, "=")
		index := slices.Index(defaults, name)
		if strings.HasPrefix(name, "--") && index >= 0 && index+1 < len(defaults) && !strings.HasPrefix(defaults[index+1], "--") {
			defaults = slices.Delete(defaults, index, index+2)
		}
	}
	return append(defaults, overrides...)
}
