package proxy

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

func TestAssociationAcceptsOnlyItsClient(t *testing.T) {
	source, frame := netip.MustParseAddrPort("127.0.0.1:4000"), udpframe.Frame{Host: "127.0.0.1", Port: 53}
	for request, expected := range map[wire.Target]bool{
		{Host: "0.0.0.0"}:                true,
		{Host: "127.0.0.1", Port: 4000}:  true,
		{Host: "127.0.0.1", Port: 53}:    true,
		{Host: "192.0.2.1", Port: 443}:   true,
		{Host: "origin.test", Port: 443}: true,
		{Host: "127.0.0.1", Port: 4001}:  false,
		{Host: "0.0.0.0", Port: 4001}:    false,
	} {
		a := &association{request: request, clientIP: source.Addr()}
		if a.acceptSource(netip.MustParseAddrPort("127.0.0.2:4000"), frame) || a.acceptSource(source, frame) != expected ||
			a.acceptSource(netip.MustParseAddrPort("127.0.0.1:4002"), frame) {
			t.Errorf("request %v: expected %t for %v, and false for other sources", request, expected, source)
		}
	}
}
