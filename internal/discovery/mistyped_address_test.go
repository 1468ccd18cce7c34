package discovery_test

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/app/operator"
)

func TestMistypedAddressOfANeededDirectoryIsNotPublished(t *testing.T) {
	for directoryCount := 1; directoryCount <= 2; directoryCount++ {
		d := startDeployment(t, directoryCount)
		mistyped := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.2"), d.createNode("").Addresses[0].Port())
		requireSuccess(t, d.root.UpdateDirectory(operator.Node{Name: d.directories[0].Name, Addresses: []netip.AddrPort{mistyped}}))
		if d.root.publishManifest() == nil {
			t.Errorf("the address %s was published although the directory does not have it", mistyped)
		}
	}
}
