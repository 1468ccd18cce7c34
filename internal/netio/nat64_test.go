package netio

import (
	"net/netip"
	"testing"
)

func TestNAT64FindsAndAppliesEveryPrefixLength(t *testing.T) {
	original := netip.MustParseAddrPort("192.0.2.33:9")
	for synthesized, expected := range map[string]string{
		"2001:db8:c000:aa::":           "2001:db8:c000:221::",
		"2001:db8:1c0:0:aa::":          "2001:db8:1c0:2:21::",
		"2001:db8:122:c000:0:aa00::":   "2001:db8:122:c000:2:2100::",
		"2001:db8:122:3c0:0:aa::":      "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344:c0:0:aa00:0": "2001:db8:122:344:c0:2:2100:0",
		"64:ff9b::c000:ab":             "64:ff9b::c000:221",
	} {
		var translator NAT64
		translator.prefix.Store(new(findNAT64Prefix([]netip.Addr{netip.MustParseAddr("2001:db8::1"), netip.MustParseAddr(synthesized)})))
		translated := translator.translateDestination(original)
		if translated.Addr().String() != expected || translator.translateSource(translated) != original {
			t.Errorf("with the answer %s, %v translates to %v, expected %s and back", synthesized, original, translated, expected)
		}
		for _, text := range []string{"127.0.0.1:9", "192.168.1.1:9", "[3fff::1]:9"} {
			if address := netip.MustParseAddrPort(text); translator.translateDestination(address) != address || translator.translateSource(address) != address {
				t.Errorf("%v is translated", address)
			}
		}
	}
}
