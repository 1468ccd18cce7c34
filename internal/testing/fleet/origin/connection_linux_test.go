//go:build !portable

package origin

import (
	"context"
	"net"
	"net/netip"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

// An origin whose loop lags gets a flow's last bytes and its reset in one event.
func TestBytesBeforeResetCountAsRead(t *testing.T) {
	checkResetConnectionIsRead(t, func(ctx context.Context, loop *netio.Loop, _ *Server) {
		_ = loop.Run(ctx) // The byte count shows an early return.
	})
}

func TestDrainReadsAConnectionInTheAcceptQueue(t *testing.T) {
	checkResetConnectionIsRead(t, func(_ context.Context, loop *netio.Loop, server *Server) {
		server.drainUntagged(netio.Now())
		loop.Close()
	})
}

func checkResetConnectionIsRead(t *testing.T, runOrigin func(context.Context, *netio.Loop, *Server)) {
	const byteCount = 500
	loop, err := netio.NewLoop(netio.LoopConfig{})
	if err != nil {
		t.Fatal(err)
	}
	server, exchange := newTestExchange(t, loop.NewEndpoint(), netio.Now())
	exchange.Monitor.Upload.RecordSend(netio.Now(), byteCount)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	listener, err := loop.ListenTCP(netip.MustParseAddrPort("127.0.0.1:0"), func(now machine.Time, socket machine.Socket, remote netip.AddrPort) {
		server.Accept(now, resetObserver{socket, cancel}, remote)
	})
	if err != nil {
		t.Fatal(err)
	}
	peer, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(listener.GetLocalAddress()))
	if err != nil {
		t.Fatal(err)
	}
	payload := &exchange.Monitor.Upload.Payload
	buffers := net.Buffers{payload.GetBytes(0, checker.TagSize), payload.GetBytes(checker.TagSize, byteCount-checker.TagSize)}
	if _, err := buffers.WriteTo(peer); err != nil {
		t.Fatal(err)
	}
	_, _ = peer.SetLinger(0), peer.Close()
	server.AcceptPending = listener.AcceptPending
	runOrigin(ctx, loop, server)
	if actual := exchange.Monitor.Upload.GetReceivedBytes(); actual != byteCount {
		t.Errorf("received bytes = %d, expected %d", actual, byteCount)
	}
}

type resetObserver struct {
	machine.Socket
	onReset func()
}

func (r resetObserver) Reset() {
	r.Socket.Reset()
	r.onReset()
}
