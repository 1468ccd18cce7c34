//go:build linux

package e2e

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"
)

func TestTUNWithholdsEOFBehindABlockedUpload(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	application, origin := d.connectToListener(d.user, nil)
	for err := error(nil); !errors.Is(err, os.ErrDeadlineExceeded); {
		requireSuccess(t, errors.Join(err, application.SetWriteDeadline(time.Now().Add(time.Second))))
		_, err = application.Write(make([]byte, 64<<10))
	}
	requireSuccess(t, errors.Join(application.(*net.TCPConn).CloseWrite(), origin.CloseWrite()))
	// A socket that the sender cannot find would get its EOF within the stall bound.
	requireSuccess(t, application.SetReadDeadline(time.Now().Add(10*time.Second)))
	if _, err := application.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("a read before the upload's delivery returned %v, expected a timeout", err)
	}
	requireSuccess(t, origin.Close())
	requireReadError(t, []net.Conn{application}, syscall.ECONNRESET)
}

// writeToClosedOrigin returns an application that has read none of the origin's downloadBytes, and has then written one byte.
func (d *tunDeployment) writeToClosedOrigin(downloadBytes int) *net.TCPConn {
	application, origin := d.connectToListener(d.user, nil)
	_, err := origin.Write(make([]byte, downloadBytes))
	requireSuccess(d.t, errors.Join(err, origin.Close()))
	d.origin.waitForOutput("ss -Htn state fin-wait-2", ":")
	time.Sleep(500 * time.Millisecond)
	_, err = application.Write([]byte{0})
	requireSuccess(d.t, errors.Join(err, application.SetReadDeadline(time.Now().Add(stepTimeout))))
	return application.(*net.TCPConn)
}

func requireBytesAndReset(t *testing.T, conn net.Conn, byteCount int) {
	if data, err := io.ReadAll(conn); len(data) != byteCount || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %d bytes and %v, expected %d bytes and a reset", len(data), err, byteCount)
	}
}

func TestTUNDeliversAClosedOriginsBytesToAPausedReaderThatWrites(t *testing.T) {
	// The bytes exceed the application's receive buffer, and the rest fits the sender's socket.
	const downloadBytes = 150_000
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	application := d.writeToClosedOrigin(downloadBytes)
	requireSuccess(t, application.CloseWrite())
	time.Sleep(2 * time.Second)
	requireBytesAndReset(t, application, downloadBytes)
}

func TestTUNDeliversAClosedOriginsBytesToAReaderThatOpensNoWindow(t *testing.T) {
	const downloadBytes, slowReadCount = 200_000, 20
	d := newTUNDeployment(t, "eu")
	d.startTunnel("")
	application := d.writeToClosedOrigin(downloadBytes)
	for range slowReadCount {
		_, err := application.Read(make([]byte, 1))
		requireSuccess(t, err)
		time.Sleep(500 * time.Millisecond)
	}
	requireBytesAndReset(t, application, downloadBytes-slowReadCount)
}
