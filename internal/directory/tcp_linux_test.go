package directory

import (
	"crypto/tls"
	"net"
	"net/netip"
	"sync"
	"testing"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

// listenWithPause returns a function that dials a replica, which first pauses with queueLength connections in its backlog.
func listenWithPause(t *testing.T, queueLength int) (dial func() error) {
	network := identitytest.NewNetwork(1)
	server := identitytest.RequireValue(Listen(Config{Key: network.Directories[0], Store: network.NewStore(1), Address: netip.MustParseAddrPort("127.0.0.1:0")}))
	queueSilentConnections(t, server, queueLength)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	startPause := sync.OnceFunc(func() {
		group.Go(func() {
			time.Sleep(2 * maxQueueDelay)
			_ = server.Run(t.Context())
		})
	})
	return func() error {
		socket := identitytest.RequireValue(net.Dial("tcp", server.GetAddress().String()))
		defer socket.Close()
		return tls.Client(notifyingWriter{socket, startPause}, ClientTLSConfig).Handshake()
	}
}

// notifyingWriter calls notify after each write.
type notifyingWriter struct {
	net.Conn
	notify func()
}

func (w notifyingWriter) Write(data []byte) (int, error) {
	defer w.notify()
	return w.Conn.Write(data)
}

func TestConnectionThatWaitedInTheBacklogIsRefused(t *testing.T) {
	t.Parallel()
	dial := listenWithPause(t, maxShortQueueLength)
	if err := dial(); !discovery.IsHandshakeRefusal(err) {
		t.Errorf("the delayed handshake returned %v, expected a refusal", err)
	}
	startTime := time.Now()
	if err := dial(); err != nil && (!discovery.IsHandshakeRefusal(err) || time.Since(startTime) < maxQueueDelay) {
		t.Errorf("the handshake without a delay failed: %v", err)
	}
}

func TestPausedReplicaServesAShortQueue(t *testing.T) {
	t.Parallel()
	if err := listenWithPause(t, maxShortQueueLength-1)(); err != nil {
		t.Errorf("the delayed handshake failed: %v", err)
	}
}
