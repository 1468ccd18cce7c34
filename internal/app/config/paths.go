package config

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
)

// ExpandPaths replaces a leading ~ in each FILE and DIRECTORY flag, which no shell does in a
// configuration file or after "=". It keeps a path that exists as it is written.
func ExpandPaths(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		path := flag.Value.String()
		if typeName, _ := pflag.UnquoteUsage(flag); typeName != "FILE" && typeName != "DIRECTORY" || !strings.HasPrefix(filepath.ToSlash(path)+"/", "~/") {
			return
		}
		if _, statError := os.Stat(path); statError != nil {
			homeDirectory, homeError := os.UserHomeDir()
			err = errors.Join(err, homeError, flag.Value.Set(filepath.Join(homeDirectory, path[1:])))
		}
	})
	return err
}
