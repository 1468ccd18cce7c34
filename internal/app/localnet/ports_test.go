package localnet

import (
	"net/netip"
	"testing"
)

func TestSeparateSelectionsShareNoPort(t *testing.T) {
	isSelected := map[netip.AddrPort]bool{}
	for range 400 {
		addresses, err := FindFreeAddresses(netip.MustParseAddr("127.0.0.1"), 1)
		if err != nil || isSelected[addresses[0]] {
			t.Fatalf("got %v and the error %v, expected a new address", addresses, err)
		}
		isSelected[addresses[0]] = true
	}
}
