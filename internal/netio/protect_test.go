package netio

import (
	"errors"
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/machine"
)

func TestUDPAndDialedSocketsAreProtected(t *testing.T) {
	expected, results := errors.New("cannot protect the socket"), make(chan error, 2)
	loop := requireValue(NewLoop(LoopConfig{ProtectSocket: func(uintptr) error { return expected }}))
	_, address := listenPeerTCP(t)
	_, err := loop.ListenUDP(netip.AddrPortFrom(address.Addr(), 0), ListenConfig{})
	results <- err
	runLoop(t, loop)
	callOnLoop(t, loop, func() {
		loop.DialTCP(address, netip.Addr{}, 0, func(_ machine.Time, _ machine.Socket, err error) { results <- err })
	})
	for _, network := range []string{"UDP", "TCP"} {
		if err := receiveValue(t, results); !errors.Is(err, expected) {
			t.Errorf("%s: the error is %v, expected that of ProtectSocket", network, err)
		}
	}
}
