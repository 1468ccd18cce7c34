package joinpage

import (
	"errors"
	"fmt"
	"net/url"
	"regexp"
	"strings"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/volunteer"
)

// form holds the fields of the page as the volunteer has typed them.
type form struct {
	Link, Rate, DataCap, Period string
	// HasJoined makes Link optional.
	HasJoined bool
	Error     string
}

func newDefaultForm() form { return form{Rate: "2 Mbit/s", DataCap: "50 GB", Period: "monthly"} }

func newFilledForm(relay *volunteer.Status) form {
	filled := form{Rate: "unlimited", DataCap: "unlimited", Period: "monthly", HasJoined: true}
	if relay.RateBytesPerSecond > 0 {
		filled.Rate = config.FormatRate(relay.RateBytesPerSecond)
	}
	if relay.DataCapBytes > 0 {
		filled.DataCap, filled.Period = config.FormatSize(relay.DataCapBytes), relay.DataCapPeriod.String()
	}
	return filled
}

func readForm(values url.Values, hasJoined bool) form {
	return form{Link: values.Get("link"), Rate: values.Get("rate"), DataCap: values.Get("data-cap"), Period: values.Get("period"), HasJoined: hasJoined}
}

// linkSuffix matches what may follow the network string in a URL, such as a messenger's tracking parameters.
var linkSuffix = regexp.MustCompile(`(?s)(lirra-network-[^/?&#]*).*`)

// parseFields returns base with the network and the limits of f. An empty limit is an error, so that none is removed by mistake.
func (f form) parseFields(base relayapp.RelayConfig) (relayapp.RelayConfig, error) {
	var linkError, rateError, capError, periodError error
	if strings.TrimSpace(f.Link) != "" || !f.HasJoined {
		base.Network = linkSuffix.ReplaceAllString(f.Link, "$1")
		_, linkError = identity.ParseNetwork(base.Network)
	}
	base.RateBytesPerSecond, rateError = parseLimit(f.Rate, relayapp.ParseRate)
	if base.DataCapBytes, capError = parseLimit(f.DataCap, config.ParseSize); base.DataCapBytes == 0 {
		base.DataCapBytes = volunteer.NoDataCap
	}
	base.DataCapPeriod, periodError = volunteer.ParsePeriod(f.Period)
	base.InheritedSettings &^= volunteer.SettingRate | volunteer.SettingDataCap | volunteer.SettingDataCapPeriod
	return base, errors.Join(labelError("Link", linkError), labelError("Upload rate", rateError), labelError("Data cap", capError), labelError("Period", periodError))
}

func parseLimit(text string, parse func(string) (int64, error)) (int64, error) {
	if strings.TrimSpace(text) == "" {
		return 0, errors.New(`expected a value or "unlimited"`)
	}
	return parse(text)
}

func labelError(label string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", label, err)
}
