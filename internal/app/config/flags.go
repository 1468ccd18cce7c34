package config

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/pflag"
)

type flagValue struct {
	typeName string
	// texts holds each value of a list, or else the last one.
	texts  []string
	isList bool
	store  func(text string) error
}

func (v *flagValue) Type() string   { return v.typeName }
func (v *flagValue) String() string { return strings.Join(v.texts, ",") }

func (v *flagValue) Set(text string) error {
	if !v.isList || len(v.texts) == 1 && v.texts[0] == "" {
		v.texts = nil
	}
	v.texts = append(v.texts, text)
	return v.store(strings.TrimSpace(text))
}

func isList(flag *pflag.Flag) bool {
	value, isOwn := flag.Value.(*flagValue)
	return isOwn && value.isList
}

// NewValue returns a flag value that stores the result of parse in target.
// typeName appears in the help. It panics if defaultText is neither empty nor valid.
func NewValue[T any](target *T, typeName, defaultText string, parse func(string) (T, error)) pflag.Value {
	value := &flagValue{typeName: typeName, store: func(text string) (err error) {
		*target, err = parse(text)
		return err
	}}
	if defaultText != "" {
		if err := value.Set(defaultText); err != nil {
			panic(fmt.Sprintf("invalid default %q: %v", defaultText, err))
		}
	}
	return value
}

// NewList returns the value of a repeatable flag that appends its comma-separated elements to target.
func NewList[T any](target *[]T, typeName string, parse func(string) (T, error)) pflag.Value {
	return &flagValue{typeName: typeName, isList: true, store: func(text string) error {
		for part := range strings.SplitSeq(text, ",") {
			if part = strings.TrimSpace(part); part == "" {
				continue
			}
			element, err := parse(part)
			if err != nil {
				return err
			}
			*target = append(*target, element)
		}
		return nil
	}}
}

// NewCount returns a flag value for a decimal integer from minimum to maximum.
func NewCount(target *int, defaultValue, minimum, maximum int) pflag.Value {
	return NewValue(target, "N", strconv.Itoa(defaultValue), func(text string) (int, error) {
		return parseCount(text, minimum, maximum)
	})
}

// NewCountLimit returns the value of a limit up to maximum. Its default, "0", "none" and "unlimited" give zero.
func NewCountLimit(target *int, maximum int) pflag.Value {
	return NewValue(target, "N", "0", func(text string) (int, error) {
		if isUnlimited(text) {
			return 0, nil
		}
		return parseCount(text, 0, maximum)
	})
}

func parseCount(text string, minimum, maximum int) (int, error) {
	count, err := strconv.Atoi(strings.ReplaceAll(text, "_", ""))
	if err != nil || count < minimum || count > maximum {
		return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
	}
	return count, nil
}

// AddBoolean defines a boolean flag that also accepts yes, no, on and off.
func AddBoolean(flags *pflag.FlagSet, target *bool, name string, defaultValue bool, usage string) {
	flags.VarPF(NewValue(target, "bool", strconv.FormatBool(defaultValue), ParseBoolean), name, "", usage).NoOptDefVal = "true"
}

// ParseBoolean also accepts yes, no, on and off.
func ParseBoolean(text string) (bool, error) {
	switch strings.ToLower(text) {
	case "true", "yes", "on", "1":
		return true, nil
	case "false", "no", "off", "0":
		return false, nil
	default:
		return false, errors.New("expected true or false")
	}
}
