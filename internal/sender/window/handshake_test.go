package window

import (
	"net/netip"
	"testing"

	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

type capturingHost struct {
	fallbackHost
	datagrams [][]byte
}

func (*capturingHost) GetSendBuffer() []byte { return nil }

func (h *capturingHost) Send(_ netip.AddrPort, datagram []byte) {
	h.datagrams = append(h.datagrams, datagram)
}

func TestHandshakeLeavesWithTheCookieOnlyOverTCP(t *testing.T) {
	const cookie = 7
	for isUDPBlocked, expectedCount := range map[bool]int{true: 1, false: 0} {
		w, _ := newPollingWindow()
		host := &capturingHost{fallbackHost: fallbackHost{isUDPBlocked: isUDPBlocked}}
		w.Host, w.Masks = host, mask.NewSenderLayer(nil, [32]byte{})
		w.members = []*member{{cookie: cookie, receiptAt: firstPollTime}, {}}
		if count := w.SendHandshake(firstPollTime, 1, []byte("request"), 2); count != expectedCount || len(host.datagrams) != count {
			t.Fatalf("isUDPBlocked = %t: %d requests in %d datagrams, expected %d", isUDPBlocked, count, len(host.datagrams), expectedCount)
		}
		for _, datagram := range host.datagrams {
			if signal, err := wire.ParseSignal(datagram); err != nil || signal.Type != wire.TypeAttach || signal.Cookie != cookie || signal.Packet == "" {
				t.Errorf("sent %+v with error %v, expected an Attach with the cookie and the request", signal, err)
			}
		}
	}
}
