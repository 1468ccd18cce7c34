package config

import (
	"strings"
	"testing"

	"github.com/spf13/pflag"
)

func TestVariableInAnotherCaseOrNumberIsRejected(t *testing.T) {
	for name, flagName := range map[string]string{"LIRRA_DATA_CAPS": "data-cap", "LIRRA_Data_Cap": "data-cap", "LIRRA_MAX_USER": "max-users"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(name, "5")
			flags := pflag.NewFlagSet("", pflag.ContinueOnError)
			flags.String(flagName, "", "")
			if err := ApplyEnvironment(flags); err == nil || !strings.HasSuffix(err.Error(), GetVariableName(flagName)) {
				t.Errorf("the error is %v, expected one that names %s", err, GetVariableName(flagName))
			}
		})
	}
}
