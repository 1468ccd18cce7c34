package config

import (
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	// quantityPattern captures a number, a decimal or binary prefix, and the rest.
	quantityPattern = regexp.MustCompile(`(?i)^\+?([0-9.,_]+(?:e\+?[0-9]+)?) ?(kilo|mega|giga|tera|[kmgt]i?)?(.*)$`)
	// thousandsPattern matches numbers whose commas cannot be decimal separators.
	thousandsPattern = regexp.MustCompile(`^[1-9][0-9]{0,2}((,[0-9]{3}){2,}|(,[0-9]{3})+\.[0-9]+)$`)
	ambiguousPattern = regexp.MustCompile(`^[1-9][0-9]{0,2},[0-9]{3}$`)
	perSecondPattern = regexp.MustCompile(`(?i)(ps| ?(/ ?|per )s(ec(ond)?)?)$`)
	durationUnits    = strings.NewReplacer(
		"microseconds", "us", "milliseconds", "ms", "seconds", "s", "second", "s", "secs", "s", "sec", "s",
		"minutes", "m", "minute", "m", "mins", "m", "min", "m", "hours", "h", "hour", "h", "hrs", "h", "hr", "h")
	// unitSpacePattern matches the spaces around a unit, but not a space between two digits.
	unitSpacePattern = regexp.MustCompile(` ?(\pL+) ?`)
)

// normalizeSpaces trims text and replaces each run of Unicode white space with one space.
func normalizeSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

// ParseRate returns the bytes per second of a rate such as "2Mbit", "2 mbps" or
// "250 kB/s". Only "B" and "byte" mean bytes. "0", "none" and "unlimited" give zero.
func ParseRate(text string) (int64, error) {
	const expected = "expected a rate such as 2Mbit, 2 mbps or 250 kB/s"
	value, _, unit, err := splitQuantity(text)
	if err != nil {
		return 0, fmt.Errorf("%w; %s", err, expected)
	}
	base := perSecondPattern.ReplaceAllString(unit, "")
	switch lowered := strings.ToLower(base); {
	case unit == "BPS" || unit == "b":
		return 0, fmt.Errorf("unit %q could mean bits or bytes; %s", unit, expected)
	case base == "B" || lowered == "byte" || lowered == "bytes":
		return roundByteCount(value)
	case base == "b" || lowered == "bit" || lowered == "bits" || unit == "" && value == 0:
		return roundByteCount(value / 8)
	default:
		return 0, errors.New("the unit is missing or unknown; " + expected)
	}
}

// ParseSize returns the bytes of a size such as "1.5 GB", "512MiB" or "10g".
// "0", "none" and "unlimited" give zero.
func ParseSize(text string) (int64, error) {
	const expected = "expected a size such as 1.5 GB or 512 MiB"
	value, prefix, unit, err := splitQuantity(text)
	if err != nil {
		return 0, fmt.Errorf("%w; %s", err, expected)
	}
	if slices.Contains([]string{"b", "byte", "bytes"}, strings.ToLower(unit)) || unit == "" && (prefix != "" || value == 0) {
		return roundByteCount(value)
	}
	return 0, errors.New("the unit is missing or unknown; " + expected)
}

func isUnlimited(text string) bool {
	return strings.EqualFold(text, "none") || strings.EqualFold(text, "unlimited")
}

// splitQuantity returns the number in text multiplied by its prefix, the prefix, and the unit after it.
func splitQuantity(text string) (value float64, prefix, unit string, err error) {
	text = normalizeSpaces(text)
	if isUnlimited(text) {
		return 0, "", "", nil
	}
	match := quantityPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, "", "", errors.New("the value does not start with a non-negative number")
	}
	value, err = parseNumber(match[1])
	if prefix = strings.ToLower(match[2]); prefix != "" {
		base := 1000.0
		if strings.HasSuffix(prefix, "i") {
			base = 1024
		}
		value *= math.Pow(base, float64(1+strings.IndexByte("kmgt", prefix[0])))
	}
	return value, prefix, match[3], err
}

// parseNumber accepts a decimal point or a decimal comma, and unambiguous thousands separators.
func parseNumber(text string) (float64, error) {
	commaReplacement := "."
	if ambiguousPattern.MatchString(text) {
		return 0, fmt.Errorf("the comma in %s is ambiguous: write %s or %s", text, strings.ReplaceAll(text, ",", ""), strings.ReplaceAll(text, ",", "."))
	} else if thousandsPattern.MatchString(text) {
		commaReplacement = ""
	}
	value, err := strconv.ParseFloat(strings.NewReplacer(",", commaReplacement, "_", "").Replace(text), 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not a number", text)
	}
	return value, nil
}

// roundByteCount rejects positive values that would round to zero, which means no limit.
func roundByteCount(value float64) (int64, error) {
	if value > 0 && value < 1 || value > 1e18 {
		return 0, fmt.Errorf("%g bytes is outside the range 1 to 1e18", value)
	}
	return int64(math.Round(value)), nil
}

// ParseDuration parses a non-negative duration such as "90s", "1m30s" or "2 minutes".
func ParseDuration(text string) (time.Duration, error) {
	compact := unitSpacePattern.ReplaceAllString(strings.ToLower(normalizeSpaces(text)), "$1")
	duration, err := time.ParseDuration(durationUnits.Replace(compact))
	if err != nil || duration < 0 {
		return 0, errors.New("expected a non-negative duration with a unit, such as 500us, 90s or 2 minutes")
	}
	return duration, nil
}

// FormatRate returns bytesPerSecond in bits per second, to three digits.
func FormatRate[T ~int64](bytesPerSecond T) string {
	return formatQuantity(8*float64(bytesPerSecond), "bit/s")
}

// FormatSize returns byteCount with a decimal prefix, to three digits.
func FormatSize[T ~int | ~int64 | ~uint64](byteCount T) string {
	return formatQuantity(float64(byteCount), "B")
}

func formatQuantity(value float64, unit string) string {
	prefixes := []string{"", "k", "M", "G", "T"}
	for ; value >= 999.5 && len(prefixes) > 1; prefixes = prefixes[1:] {
		value /= 1000
	}
	return fmt.Sprintf("%.3g %s%s", value, prefixes[0], unit)
}
