package directory

import (
	"net"
	"testing"
	"time"

	"lirra.example/lirra/internal/identity/identitytest"
)

func TestPauseDoesNotCountAsWaitInALongQueue(t *testing.T) {
	t.Parallel()
	listener := identitytest.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	client := identitytest.RequireValue(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	socket := identitytest.RequireValue(listener.Accept())
	defer socket.Close()
	admission := handshakeAdmission{isSaturated: func() bool { return false }}
	admission.queueLength.Store(2 * maxShortQueueLength)
	admission.isOverloaded(time.Now())
	identitytest.RequireValue(client.Write([]byte{1}))
	time.Sleep(maxQueueDelay * 3 / 2)
	if resumeTime := time.Now(); !admission.admitConnection(socket) && time.Since(resumeTime) < maxQueueDelay/2 {
		t.Error("a connection that waited only for one pause was refused")
	}
	if time.Sleep(maxQueueDelay * 3 / 2); admission.admitConnection(socket) {
		t.Error("a connection that was already late before the last pause was admitted")
	}
}
