package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Schema maps each table name of the configuration file to the flags that are its keys.
// A table with nil flags is skipped.
type Schema map[string]*pflag.FlagSet

// topLevel is the table name of the keys that precede all tables.
const topLevel = ""

type setting struct {
	table, flagName string
	// source names the file and the key as the file spells it.
	source string
	texts  []string
}

// ApplyFile sets each unchanged flag from table of the TOML file at path, or else
// from the file's top level. It checks the keys of all tables against schema.
func ApplyFile(flags *pflag.FlagSet, path, table string, schema Schema) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read configuration file: %w", err)
	}
	settings, err := schema.parseFile(path, content)
	if err != nil {
		return err
	}
	var failures []error
	for _, selected := range []string{table, topLevel} {
		for _, setting := range settings {
			if flag := flags.Lookup(setting.flagName); flag != nil && setting.table == selected {
				failures = append(failures, setUnchangedFlag(flag, setting.source, setting.texts))
			}
		}
	}
	return errors.Join(failures...)
}

func (s Schema) parseFile(path string, content []byte) ([]setting, error) {
	var document map[string]any
	content, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	if err == nil {
		err = toml.Unmarshal(content, new(map[string]any))
	}
	if err == nil {
		err = toml.Unmarshal(quoteTextValues(content, s.collectFlags(topLevel)), &document)
	}
	if syntaxError, found := errors.AsType[*toml.DecodeError](err); found {
		line, column := syntaxError.Position()
		return nil, fmt.Errorf(`%s:%d:%d: %w (text and values with a unit need quotes: rate = "2 Mbit")`, path, line, column, err)
	} else if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s.parseTable(path+": ", topLevel, document)
}

func getFlagName(key string) string { return strings.ToLower(strings.ReplaceAll(key, "_", "-")) }

func (s Schema) parseTable(sourcePrefix, table string, entries map[string]any) ([]setting, error) {
	var settings []setting
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		name, source := getFlagName(key), sourcePrefix+key
		if nested, isTable := entries[key].(map[string]any); isTable && table == topLevel {
			if flags, isKnown := s[key]; isKnown && flags == nil {
				continue
			} else if !isKnown {
				return nil, fmt.Errorf("%s: unknown table, expected one of: %s", source, strings.Join(slices.Sorted(maps.Keys(s)), ", "))
			}
			parsed, err := s.parseTable(source+".", key, nested)
			if err != nil {
				return nil, err
			}
			settings = append(settings, parsed...)
			continue
		}
		known := s.collectFlags(table)
		if known[name] == nil {
			return nil, fmt.Errorf("%s: unknown key, expected one of: %s", source, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		}
		if slices.ContainsFunc(settings, func(other setting) bool { return other.table == table && other.flagName == name }) {
			return nil, fmt.Errorf("%s: %s is set twice, in different spellings", source, name)
		}
		texts, err := convertValue(entries[key], isList(known[name]))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", source, err)
		}
		settings = append(settings, setting{table, name, source, texts})
	}
	return settings, nil
}

// collectFlags returns the keys of table. The top level accepts those of every table.
func (s Schema) collectFlags(table string) map[string]*pflag.Flag {
	known := map[string]*pflag.Flag{}
	for name, flags := range s {
		if flags != nil && (table == name || table == topLevel) {
			flags.VisitAll(func(flag *pflag.Flag) { known[flag.Name] = flag })
		}
	}
	return known
}

// convertValue returns a TOML value as command-line arguments.
func convertValue(value any, allowsArray bool) ([]string, error) {
	switch value := value.(type) {
	case string, bool, int64:
		return []string{fmt.Sprint(value)}, nil
	case float64:
		return []string{strconv.FormatFloat(value, 'f', -1, 64)}, nil
	case []any:
		if !allowsArray {
			return nil, errors.New("expected one value, not an array")
		}
		var texts []string
		for _, element := range value {
			converted, err := convertValue(element, false)
			if err != nil {
				return nil, err
			}
			texts = append(texts, converted...)
		}
		return texts, nil
	default:
		return nil, errors.New("expected a string, a number or a boolean")
	}
}
