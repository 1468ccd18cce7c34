package client

import (
	"testing"

	"lirra.example/lirra/internal/wire"
)

func TestNameOfADNSQueryIsNotConverted(t *testing.T) {
	for network, expected := range map[wire.Network]string{wire.NetworkDNS: "bücher.test", wire.NetworkTCP: "xn--bcher-kva.test"} {
		if host := encodeTarget(wire.Target{Network: network, Host: "bücher.test"}).Host; host != expected {
			t.Errorf("network %d: the host is %q, expected %q", network, host, expected)
		}
	}
}
