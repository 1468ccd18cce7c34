package sender

import "testing"

func TestRoutesMatchEverySpelling(t *testing.T) {
	routes, err := NormalizeRoutes([]Route{
		{"....Example.COM.", "EU"}, {"a.example.com", "us"}, {"*.bücher.test", "de"}, {"2001:DB8:0::1", "v6"}, {"192.0.2.1", "v4"}, {"2.2", "name"},
		{"10.0.0.0/8", "Direct"}, {" ::ffff:10.1.0.0/112", "inner"}, {"10.1.1.1", "single"}, {"2001:DB8:1::/48", "direct"},
	})
	if err != nil {
		t.Fatal(err)
	}
	for host, expected := range map[string]string{
		"EXAMPLE.com.": "eu", "www.example。com": "eu", "b.a.example.com": "us", "notexample.com": "", "example.com.test": "",
		"xn--bcher-kva.test": "de", "a_-.BÜCHER.test": "de", "2001:db8::1": "v6", "[2001:db8::0:1]": "v6", "::ffff:192.0.2.1": "v4", "192.0.2.2": "", "": "",
		"10.2.0.1": "direct", "10.1.0.1": "inner", "10.1.1.1": "single", "[2001:db8:1::5]": "direct", "11.0.0.1": "", "10.0.0.0/8": "", "10.2.0.1.test": "",
	} {
		if region := NewRouteTable(routes).FindRegion(host); region != expected {
			t.Errorf("%q has region %q, expected %q", host, region, expected)
		}
	}
}

func TestUnusableRoutesAreRejected(t *testing.T) {
	for _, routes := range [][]Route{
		{{"", "eu"}}, {{"a.test", ""}}, {{"a.test:443", "eu"}}, {{"a*.test", "eu"}}, {{"10.0.0.1/8", "eu"}}, {{"10.0.0.0/33", "eu"}}, {{"10.0.0.0-10.0.0.9", "eu"}}, {{"10.0.0.256", "eu"}},
		{{"a.test/8", "eu"}}, {{"a.test", "eu"}, {"A.test.", "us"}},
	} {
		if _, err := NormalizeRoutes(routes); err == nil {
			t.Errorf("%v was accepted", routes)
		}
	}
}
