package cli

import (
	"errors"
	"strings"

	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/sender"
)

// AddFastOpenFlag defines --fast-open, which means true without a value.
func AddFastOpenFlag(flags *pflag.FlagSet, target *sender.FastOpen) {
	const usage = "report success before the origin accepts, which saves a round trip and makes a failed connect a reset: " +
		"tls for proxy requests that name a host on a TLS port, true for all TCP flows, or false"
	flags.VarPF(config.NewValue(target, "MODE", sender.FastOpenTLS.String(), parseFastOpen), "fast-open", "", usage).NoOptDefVal = "true"
}

func parseFastOpen(text string) (sender.FastOpen, error) {
	if strings.EqualFold(text, sender.FastOpenTLS.String()) {
		return sender.FastOpenTLS, nil
	}
	isEnabled, err := config.ParseBoolean(text)
	if err != nil {
		return 0, errors.New("expected tls, true or false")
	}
	return sender.SelectFastOpen(isEnabled), nil
}
