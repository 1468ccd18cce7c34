package identity_test

import (
	"testing"

	"lirra.example/lirra/internal/identity"
)

func TestBuildAfterATagIsNotOlderThanThatRelease(t *testing.T) {
	for version, isOlder := range map[string]bool{
		"v1.2.0": false, "v1.2.0-3-gabc1234": false, "v1.2.0-dirty": false, "v1.2.0-3-gabc1234-dirty": false,
		"v1.2.0-rc1": true, "v1.2.0-rc1-3-gabc1234": true, "v1.1.0-3-gabc1234": true, "1234567-dirty": true,
	} {
		if text := (identity.Release{Required: "v1.2.0"}).DescribeUpgrade(version); (text != "") != isOlder {
			t.Errorf("DescribeUpgrade(%q) = %q", version, text)
		}
	}
}
