package config

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// checkParser requires each key of valid to give its value, and each key of invalid an error that contains its value.
func checkParser[T any](t *testing.T, parse func(string) (T, error), valid map[string]any, invalid map[string]string) {
	t.Helper()
	for text, expected := range valid {
		if value, err := parse(text); err != nil || fmt.Sprint(value) != fmt.Sprint(expected) {
			t.Errorf("%q gave %v, %v; expected %v", text, value, err, expected)
		}
	}
	for text, expected := range invalid {
		if value, err := parse(text); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%q gave %v, %v; expected an error with %q", text, value, err, expected)
		}
	}
}

func TestParseRate(t *testing.T) {
	valid := map[string]any{"0": 0, "Unlimited": 0, "0B/s": 0, "1 MiB/s": 1 << 20, "1,5 Mbit/s": 187_500, ".5Gbps": 62_500_000}
	for _, text := range []string{
		"2Mbit", "2 mbps", "2 Mb/s", " 2\u00a0MBit/s ", "2000kbit", "2 megabits per second", "2,000,000 bps", "2e6 bit/s",
		"250 kB/s", "250KBps", "0.25 MB/sec", "250_000 bytes/s",
	} {
		valid[text] = 250_000
	}
	checkParser(t, ParseRate, valid, map[string]string{
		"": "number", "2": "unit", "2M": "unit", "-2Mbit": "non-negative", "2 MBPS": "bits or bytes", "2mb": "bits or bytes",
		"1,500 kbit": "ambiguous", "1.2.3 Mbit": "not a number", "2 Mbit/h": "unit", "1 bit/s": "range", "1e30 bps": "range", "2 000 kbit": "unit",
	})
}

func TestParseSize(t *testing.T) {
	checkParser(t, ParseSize,
		map[string]any{"1.5 GB": 1_500_000_000, "1,5gb": 1_500_000_000, "512MiB": 512 << 20, "1G": 1_000_000_000, "7 bytes": 7, "2 megabytes": 2_000_000, "none": 0},
		map[string]string{"50": "unit", "5 Gbit": "unit", "1,000 MB": "ambiguous", "5 GB/day": "unit", "0.1B": "range"})
}

func TestParseDuration(t *testing.T) {
	checkParser(t, ParseDuration,
		map[string]any{"0": "0s", "500us": "500µs", "90 S": "1m30s", "1 min 30 sec": "1m30s", "2 minutes": "2m0s", "1.5 hours": "1h30m0s", "5 milliseconds": "5ms"},
		map[string]string{"60": "unit", "-1s": "non-negative", "1 000 s": "expected", "": "expected"})
}

func TestParseAddresses(t *testing.T) {
	checkParser(t, ParseListenAddress,
		map[string]any{"1080": "127.0.0.1:1080", "localhost:0": "127.0.0.1:0", ":7400": "[::]:7400", "[::1]:80": "[::1]:80"},
		map[string]string{"": "port", "70000": "port", "127.0.0.1": "IP:PORT", "::1": "IP:PORT", "example.com:80": "not an IP address"})
	checkParser(t, ParseRemoteAddress,
		map[string]any{"[2001:db8::1]:7400": "[2001:db8::1]:7400", "10.0.0.1:1": "10.0.0.1:1"},
		map[string]string{"7400": "unicast", ":7400": "unicast", "0.0.0.0:7400": "unicast", "192.0.2.1:0": "non-zero"})
	checkParser(t, ParsePrefix, map[string]any{"10.1.2.3/8": "10.0.0.0/8", "::1": "::1/128"}, map[string]string{"10.0.0.0/33": "prefix"})
}

func TestFormattedQuantitiesParseBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		value := rapid.Int64Range(0, 1e17).Draw(t, "value")
		for text, parse := range map[string]func(string) (int64, error){FormatRate(value): ParseRate, FormatSize(value): ParseSize} {
			// Formatting rounds to three digits, and parsing rounds again to a whole byte.
			if parsed, err := parse(text); err != nil || math.Abs(float64(parsed-value)) > 0.005*float64(value)+0.5 {
				t.Fatalf("%q gave %d, %v; expected about %d", text, parsed, err, value)
			}
		}
	})
}
