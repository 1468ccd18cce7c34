package config

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"
)

// scalarValue records whether its flag was given two different values.
type scalarValue struct {
	pflag.Value
	text             string
	isSet, conflicts bool
}

func (v *scalarValue) Set(text string) error {
	v.conflicts = v.conflicts || v.isSet && text != v.text
	v.text, v.isSet = text, true
	return v.Value.Set(text)
}

// TrackRepeats prepares the flags that hold one value for CheckRepeats. Call it before parsing.
func TrackRepeats(flags *pflag.FlagSet) {
	flags.VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.(type) {
		case *scalarValue, pflag.SliceValue:
		default:
			if !isList(flag) {
				flag.Value = &scalarValue{Value: flag.Value}
			}
		}
	})
}

// CheckRepeats reports each flag whose earlier value a later one has replaced. It omits the values, which may be secret.
func CheckRepeats(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(flag *pflag.Flag) {
		if value, isScalar := flag.Value.(*scalarValue); isScalar && value.conflicts {
			err = errors.Join(err, fmt.Errorf("--%s takes one value, but is given more than once", flag.Name))
		}
	})
	return err
}
