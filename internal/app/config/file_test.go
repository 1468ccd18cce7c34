package config

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

type testSettings struct {
	rate, dataCap int64
	userCount     int
	timeout       time.Duration
	listen        netip.AddrPort
	allow         []netip.Prefix
	mapsPort      bool
	password      string
}

func loadSettings(t *testing.T, content string, arguments ...string) (testSettings, error) {
	var settings testSettings
	flags, otherFlags := pflag.NewFlagSet("relay", pflag.ContinueOnError), pflag.NewFlagSet("sender", pflag.ContinueOnError)
	flags.Var(NewValue(&settings.rate, "RATE", "1B/s", ParseRate), "rate", "")
	flags.Var(NewValue(&settings.dataCap, "SIZE", "", ParseSize), "data-cap", "")
	flags.Var(NewValue(&settings.timeout, "DURATION", "", ParseDuration), "timeout", "")
	flags.Var(NewValue(&settings.listen, "IP:PORT", "", ParseListenAddress), "listen", "")
	flags.Var(NewCount(&settings.userCount, 0, 0, 100), "max-users", "")
	flags.Var(NewList(&settings.allow, "CIDR", ParsePrefix), "allow", "")
	AddBoolean(flags, &settings.mapsPort, "port-mapping", false, "")
	flags.StringVar(&settings.password, "password", "", "")
	otherFlags.String("invitation", "", "")
	path := filepath.Join(t.TempDir(), "lirra.toml")
	if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), flags.Parse(arguments)); err != nil {
		t.Fatal(err)
	}
	err := errors.Join(ApplyEnvironment(flags), ApplyFile(flags, path, "relay", Schema{"relay": flags, "sender": otherFlags}))
	return settings, err
}

func TestPrecedenceOfSources(t *testing.T) {
	checkRate := func(expected int64, content string, arguments ...string) {
		t.Helper()
		if settings, err := loadSettings(t, content, arguments...); err != nil || settings.rate != expected {
			t.Errorf("rate is %d, %v; expected %d", settings.rate, err, expected)
		}
	}
	const content = "rate = '2B/s'\n[relay]\nrate = '3B/s'"
	checkRate(1, "invitation = 'for another command'")
	checkRate(2, "rate = '2B/s'")
	checkRate(3, content)
	t.Setenv("LIRRA_RATE", "4B/s")
	checkRate(4, content)
	checkRate(5, content, "--rate=5B/s")
}

func TestHigherSourceReplacesList(t *testing.T) {
	t.Setenv("LIRRA_ALLOW", "10.0.0.1, 10.0.0.2,")
	if settings, err := loadSettings(t, "allow = ['10.0.0.3']"); err != nil || len(settings.allow) != 2 {
		t.Errorf("allow is %v, %v; expected the 2 prefixes of the variable", settings.allow, err)
	}
}

const sampleFile = "[relay]\r\nrate = '2 Mbit'\r\ndata_cap = '1.5 GB'\r\nMax-Users = 7\r\ntimeout = '1 min'\r\nlisten = 80\r\nallow = ['::1']\r\nport-mapping = 'yes'\r\n"

func TestFileEncodingsAndSpellings(t *testing.T) {
	expected := testSettings{250_000, 1_500_000_000, 7, time.Minute, netip.MustParseAddrPort("127.0.0.1:80"), []netip.Prefix{netip.MustParsePrefix("::1/128")}, true, ""}
	utf16File, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(sampleFile)
	if err != nil {
		t.Fatal(err)
	}
	for _, content := range []string{sampleFile, "\ufeff" + sampleFile, utf16File} {
		if settings, err := loadSettings(t, content); err != nil || !reflect.DeepEqual(settings, expected) {
			t.Errorf("%.10q gave %+v, %v; expected %+v", content, settings, err, expected)
		}
	}
}

func TestFileErrorsNameTheirCause(t *testing.T) {
	checkParser(t, func(content string) (testSettings, error) { return loadSettings(t, content) }, nil, map[string]string{
		"\nrate = 2Mbit":                     "lirra.toml:2:",
		"[relais]":                           "relais: unknown table, expected one of: relay, sender",
		"[sender]\nrate = '2Mbit'":           "sender.rate: unknown key, expected one of: invitation",
		"[relay]\nrate = 2":                  `relay.rate: invalid value "2": the unit is missing`,
		"[relay]\nmax-users = 1.5":           "an integer from 0 to 100",
		"[relay]\nport-mapping = 'maybe'":    "true or false",
		"[relay.rate]":                       "relay.rate: expected a string",
		"rate = ['1Mbit', '2Mbit']":          "not an array",
		"data-cap = '1GB'\ndata_cap = '2GB'": "set twice",
	})
}

func FuzzApplyFile(f *testing.F) {
	f.Add(sampleFile)
	f.Add("rate = '1,5e3 KiB/s'\n[[sender]]\ninvitation = 1979-05-27")
	f.Fuzz(func(t *testing.T, content string) {
		if settings, err := loadSettings(t, content); err == nil && (settings.rate < 0 || settings.dataCap < 0 || settings.timeout < 0) {
			t.Errorf("accepted a negative value: %+v", settings)
		}
	})
}

func TestUnquotedTextKeepsItsSpelling(t *testing.T) {
	for _, password := range []string{"4821e3", "1234", "1_000", "0x1F", "+5", "1.50", "inf", "true"} {
		for _, format := range []string{"password = %s # note\nmax-users = 0x10", "[relay]\nmax-users = 16\nPassword=%s", "relay = {password = %s, max-users = 16}"} {
			if settings, err := loadSettings(t, fmt.Sprintf(format, password)); err != nil || settings.password != password || settings.userCount != 16 {
				t.Errorf("%s in %q gave %+v, %v", password, format, settings, err)
			}
		}
	}
}
