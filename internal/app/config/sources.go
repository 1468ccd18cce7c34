// Package config fills command-line flags from environment variables and a TOML
// file, and parses rates, sizes, durations and addresses. The flags are the only
// definition of the settings.
package config

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/pflag"
)

// EnvironmentPrefix starts the name of every setting's environment variable.
const EnvironmentPrefix = "LIRRA_"

// GetVariableName returns the environment variable that sets the flag flagName.
func GetVariableName(flagName string) string {
	return EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

var separatorRemover = strings.NewReplacer("_", "", "-", "")

// foldVariableName returns the same string for names that differ only in separators, case or a plural ending.
func foldVariableName(name string) string {
	return strings.TrimSuffix(strings.ToUpper(separatorRemover.Replace(name)), "S")
}

const explicitAnnotation = "explicit"

// RequireExplicit makes the environment and the file skip a flag, because a node's setting has the same name.
func RequireExplicit(flags *pflag.FlagSet, name string) {
	_ = flags.SetAnnotation(name, explicitAnnotation, []string{}) // It fails only for an undefined flag.
}

// IsExplicit reports whether RequireExplicit has marked flag.
func IsExplicit(flag *pflag.Flag) bool { return flag.Annotations[explicitAnnotation] != nil }

// ApplyEnvironment sets each unchanged flag whose environment variable is not empty.
func ApplyEnvironment(flags *pflag.FlagSet) error {
	var failures []error
	spellings := map[string]string{}
	for _, entry := range os.Environ() {
		if name, text, _ := strings.Cut(entry, "="); text != "" {
			spellings[foldVariableName(name)] = name
		}
	}
	flags.VisitAll(func(flag *pflag.Flag) {
		name := GetVariableName(flag.Name)
		if text := os.Getenv(name); text != "" {
			failures = append(failures, setUnchangedFlag(flag, "environment variable "+name, []string{text}))
		} else if misspelled := spellings[foldVariableName(name)]; misspelled != "" && !flag.Changed {
			failures = append(failures, fmt.Errorf("environment variable %s has no effect: its name is %s", misspelled, name))
		}
	})
	return errors.Join(failures...)
}

// setUnchangedFlag sets flag to texts, unless a source of higher precedence has set it.
func setUnchangedFlag(flag *pflag.Flag, source string, texts []string) error {
	if flag.Changed || IsExplicit(flag) {
		return nil
	}
	for _, text := range texts {
		if err := flag.Value.Set(text); err != nil {
			return fmt.Errorf("%s: invalid value %q: %w", source, text, err)
		}
	}
	flag.Changed = true
	return nil
}

// Source is the origin of a flag's value. A greater one has precedence.
type Source int

// The sources.
const (
	SourceDefault Source = iota
	SourceFile
	SourceEnvironment
	SourceCommandLine
)

// GetSource returns the source that has set the flag name.
func GetSource(flags *pflag.FlagSet, name string) (source Source) {
	if flags.Changed(name) {
		if source = SourceFile; os.Getenv(GetVariableName(name)) != "" {
			source = SourceEnvironment
		}
	}
	// Visit omits the flags that setUnchangedFlag has set.
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Name == name {
			source = SourceCommandLine
		}
	})
	return source
}
