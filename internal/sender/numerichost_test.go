package sender

import (
	"net/netip"
	"testing"
)

func FuzzParseNumericHost(f *testing.F) {
	for host, expected := range map[string]string{
		"192.513": "192.0.2.1", "3221225985": "192.0.2.1", "0XC0.0.0x201": "192.0.2.1", "192.000.002.010": "192.0.2.8",
		"256.1": "256.1", "192.0.2.08": "192.0.2.08", "4294967296": "4294967296", "1.2.3.4.5": "1.2.3.4.5", "0b1": "0b1",
	} {
		if actual := EncodeHost(host); actual != expected {
			f.Errorf("%s became %s, expected %s", host, actual, expected)
		}
		f.Add(host)
	}
	f.Fuzz(func(t *testing.T, host string) {
		if expected, _ := netip.ParseAddr(host); parseNumericHost(host) != expected && expected.Is4() {
			t.Errorf("%s became %s", host, parseNumericHost(host))
		}
	})
}
