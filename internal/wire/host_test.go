package wire

import "testing"

func TestIsInDomain(t *testing.T) {
	for _, test := range []struct {
		host, domain string
		expected     bool
	}{
		{"example.test", "example.test", true},
		{"WWW.Example.TEST.", "example.test", true},
		{"www.example.test", "EXAMPLE.test.", true},
		{"badexample.test", "example.test", false},
		{"example.test.other", "example.test", false},
		{"\u212aelvin.test", "kelvin.test", false},
		{"192.0.2.1", "2.1", false},
		{"::ffff:192.0.2.1", "192.0.2.1", true},
		{"2001:DB8:0::1", "2001:db8::1", true},
	} {
		if actual := IsInDomain(test.host, test.domain); actual != test.expected {
			t.Errorf("IsInDomain(%q, %q) = %t, expected %t", test.host, test.domain, actual, test.expected)
		}
	}
}
