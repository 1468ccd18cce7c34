package cli

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/app/operator"
)

func FuzzParseEntries(f *testing.F) {
	for _, content := range []string{"a\né", "\ufeffa \r\n\r\né\r\n", "a\ré\r", "```csv\n# a,b\na\né\n```", "\"a\"\r\n\"\"\r\n\" é\"", "\xff\xfea\x00\n\x00\xe9\x00"} {
		if entries, err := parseEntries(strings.NewReader(content), operator.ValidateName); err != nil || !slices.Equal(entries, []string{"a", "é"}) {
			f.Errorf("%q returned %q, %v", content, entries, err)
		}
		f.Add(content)
	}
	for content, expected := range map[string]string{
		"a\n\xe9": "line 2 is not UTF-8", "a\x00": "line 1 is not UTF-8", "\n\na\tb": "line 3: name", " \n": "no entries",
		"a,b": "one column", "a;": "one column", "\"a\nb\"": "one column",
	} {
		if _, err := parseEntries(strings.NewReader(content), operator.ValidateName); err == nil || !strings.Contains(err.Error(), expected) {
			f.Errorf("%q returned %v, expected %q", content, err, expected)
		}
	}
	f.Fuzz(func(t *testing.T, content string) {
		entries, err := parseEntries(strings.NewReader(content), operator.ValidateName)
		quoted := `"` + strings.ReplaceAll(strings.ReplaceAll(strings.Join(entries, "\n"), `"`, `""`), "\n", "\"\n\"") + `"`
		if again, _ := parseEntries(strings.NewReader(quoted), operator.ValidateName); err == nil && !slices.Equal(again, entries) {
			t.Errorf("%q does not round-trip", entries)
		}
	})
}

func FuzzParseExpiry(f *testing.F) {
	expected := time.Date(2130, 1, 31, 0, 0, 0, 0, time.UTC)
	for _, text := range []string{"2130-01-31", "2130-01-31 00:00", "2130-01-31 00:00:00 UTC", "2130-01-31t01:00:00+01:00", "2130-01-31 01:00:00 +0100"} {
		if expiry, err := parseExpiry(text); err != nil || !expiry.Equal(expected) {
			f.Errorf("%q returned %v, %v", text, expiry, err)
		}
		f.Add(text)
	}
	if expiry, err := parseExpiry("30 days"); err != nil || time.Until(expiry).Round(time.Hour) != 720*time.Hour {
		f.Errorf("30 days returned %v, %v", expiry, err)
	}
	for _, seed := range []string{"0s", "30", "01/02/2130", "2001-01-01", "99999d"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		startTime := time.Now()
		if expiry, err := parseExpiry(text); err == nil && !expiry.After(startTime) {
			t.Errorf("%q returned the past time %v", text, expiry)
		}
	})
}
