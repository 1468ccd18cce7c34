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

// maxWordCount bounds the attempts of findNetworkString. A mail program wraps the longest string into fewer lines.
const maxWordCount = 256

// wordPattern matches a run of letters and digits, or a character that a URL has escaped.
var wordPattern = regexp.MustCompile(`%[[:xdigit:]]{2}|[[:alnum:]]+`)

// findNetworkString cuts off what follows the network string in text, such as the rest of a message or a URL's parameters.
// Line breaks can also be within the string, so only its checksum shows the end. Without a valid string, it returns text.
func findNetworkString(text string) string {
	rest := text[max(strings.Index(text, "lirra-network-"), 0):]
	for _, word := range wordPattern.FindAllStringIndex(rest, maxWordCount) {
		if _, err := identity.ParseNetwork(rest[:word[1]]); err == nil {
			return rest[:word[1]]
		}
	}
	return text
}

// parseFields returns base with the network and the limits of f. An empty or zero limit is an error, so that none is removed by mistake.
func (f form) parseFields(base relayapp.RelayConfig) (relayapp.RelayConfig, error) {
	var linkError, rateError, capError, periodError error
	if strings.TrimSpace(f.Link) != "" || !f.HasJoined {
		base.Network = findNetworkString(f.Link)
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
	limit, err := parse(text)
	if strings.TrimSpace(text) == "" || err == nil && limit == 0 && strings.Contains(text, "0") {
		return 0, errors.New(`expected a value above zero, or "unlimited"`)
	}
	return limit, err
}

func labelError(label string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", label, err)
}
