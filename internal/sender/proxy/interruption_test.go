package proxy

import (
	"bytes"
	"context"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestInterruptedSharedFlowEndsAndReportsItsLoss(t *testing.T) {
	server, user := startProxy(t, Config{})
	path := filepath.Join(t.TempDir(), "s")
	server.ShareSession(clienttest.RequireValue(net.Listen("unix", path)), "")
	for expectedBrokenCount, inputSize := range []int{0, 64 << 20} {
		ctx, cancel := context.WithCancel(t.Context())
		target := startTarget(t, func(origin *net.TCPConn) {
			_, _ = origin.Read(make([]byte, 1))
			time.AfterFunc(300*time.Millisecond, cancel)
			<-t.Context().Done()
		})
		_ = RelaySharedStreams(ctx, path, "", target, bytes.NewReader(make([]byte, inputSize)), &outputBuffer{})
		clienttest.WaitUntil(t, func() bool { return user.GetStatus().Destinations[0].FlowCount == 0 })
		if count := len(user.GetStatus().BrokenFlows); count != expectedBrokenCount {
			t.Errorf("%d flows are listed as broken after an input of %d bytes, expected %d", count, inputSize, expectedBrokenCount)
		}
	}
}

func TestInterruptedStreamsReportUndeliveredInput(t *testing.T) {
	t.Parallel()
	user := clienttest.StartClient(t)
	ctx, cancel := context.WithCancel(t.Context())
	target := startTarget(t, func(origin *net.TCPConn) {
		_, _ = origin.Read(make([]byte, 1))
		time.AfterFunc(300*time.Millisecond, cancel)
		<-t.Context().Done()
	})
	_ = RelayStreams(ctx, user.Opener, target, bytes.NewReader(make([]byte, 64<<20)), &outputBuffer{})
	clienttest.WaitUntil(t, func() bool { return len(user.GetStatus().BrokenFlows) == 1 })
}

// The gateway stops before it answers, so the sender cannot know whether the origin has the bytes that went with the open.
func TestUnansweredOpenWithEarlyDataGetsNoRefusal(t *testing.T) {
	t.Parallel()
	origin := clienttest.StartOrigin(t, clienttest.EchoBytes)
	var user *client.Client
	var server *Server
	t.Run("with the network", func(networkTest *testing.T) {
		user = clienttest.RequireValue(client.Start(t.Context(), client.Config{Invitation: clienttest.StartNetwork(networkTest), ListenAddress: clienttest.LoopbackAddress}))
		server = clienttest.RequireValue(Listen(clienttest.LoopbackAddress, user.Opener, Config{}))
		checkExchange(t, server, "CONNECT "+origin.String()+requestEnding, connectReply)
	})
	defer user.Close()
	defer server.Close()
	conns := []net.Conn{sendRequest(t, server, "GET http://"+origin.String()+requestEnding)}
	for request := range buildTunnelHandshakes(origin) {
		conns = append(conns, sendRequest(t, server, request+"data"))
	}
	var refusalCount uint64
	for _, conn := range conns {
		if _, err := io.ReadAll(conn); err == nil {
			refusalCount++
		}
	}
	// On a starved host the sender may notice the outage first. It then sends nothing, and refuses.
	if expected := user.GetStatus().Counters.Transport.RefusedFlows; refusalCount != expected {
		t.Errorf("%d clients got a refusal and EOF, expected %d", refusalCount, expected)
	}
}
