//go:build unix

package cli

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/testing/knownbug"
)

func TestConnectOutputEndsWhileAnotherStreamSharesIt(t *testing.T) {
	sockets := clienttest.RequireValue(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
	inputSockets := clienttest.RequireValue(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0))
	var pipe [2]int
	clienttest.RequireValue(0, syscall.Pipe(pipe[:]))
	for name, fds := range map[string][2]int{"socket": sockets, "pipe": pipe, "input socket": inputSockets} {
		clienttest.RequireValue(0, syscall.SetNonblock(fds[0], true))
		reader, duplicate := os.NewFile(uintptr(fds[0]), name), os.NewFile(uintptr(clienttest.RequireValue(syscall.Dup(fds[1]))), name)
		input, errorOutput := os.Stdin, duplicate
		if fds == inputSockets {
			input, errorOutput = duplicate, os.Stderr
		}
		clienttest.RequireValue(0, newConnectOutput(input, os.NewFile(uintptr(fds[1]), name), errorOutput).Close())
		clienttest.RequireValue(0, reader.SetReadDeadline(time.Now().Add(clienttest.Timeout)))
		if _, err := io.ReadAll(reader); err != nil {
			t.Errorf("the reader of the %s got %v, expected EOF", name, err)
		}
		_, _ = reader.Close(), duplicate.Close()
	}
}

func TestConnectOutputEndsWhileAFilterHoldsItsSocket(t *testing.T) {
	knownbug.ExpectFailure(t, "host-3", "expected EOF", func(t *testing.T) {
		listener := clienttest.RequireValue(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(clienttest.LoopbackAddress)))
		defer listener.Close()
		client, filterInput := clienttest.RequireValue(net.Dial("tcp", listener.Addr().String())), clienttest.RequireValue(listener.AcceptTCP())
		defer client.Close()
		defer filterInput.Close()
		clienttest.RequireValue(0, newConnectOutput(os.Stdin, clienttest.RequireValue(filterInput.File()), os.Stderr).Close())
		clienttest.RequireValue(0, client.SetReadDeadline(time.Now().Add(time.Second)))
		if _, err := io.ReadAll(client); err != nil {
			t.Errorf("the client got %v, expected EOF", err)
		}
	})
}

func TestConnectOutputResetsATCPSocketUnlessItIsClosed(t *testing.T) {
	for isComplete, expected := range map[bool]error{true: nil, false: syscall.ECONNRESET} {
		readErrors := make(chan error, 1)
		address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
			_, err := io.ReadAll(conn)
			readErrors <- err
		})
		conn := clienttest.RequireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(address)))
		output := newConnectOutput(os.Stdin, clienttest.RequireValue(conn.File()), os.Stderr)
		if isComplete {
			clienttest.RequireValue(0, output.Close())
		}
		_, _ = output.File.Close(), conn.Close()
		if err := <-readErrors; !errors.Is(err, expected) {
			t.Errorf("the reader got %v, expected %v", err, expected)
		}
	}
}

func TestConnectOutputStaysOpenUntilItIsAcknowledgedOrReset(t *testing.T) {
	for _, isRead := range []bool{true, false} {
		resumed, closed := make(chan struct{}), make(chan error, 1)
		address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
			if <-resumed; isRead {
				_, _ = io.Copy(io.Discard, conn)
				<-t.Context().Done()
			}
		})
		conn := clienttest.RequireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(address)))
		for writtenBytes := 0; writtenBytes == 0; {
			_ = conn.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
			writtenBytes, _ = conn.Write(make([]byte, 64<<20))
		}
		output := newConnectOutput(os.Stdin, clienttest.RequireValue(conn.File()), os.Stderr)
		_ = conn.Close()
		go func() {
			output.WaitUntilAcknowledged()
			closed <- output.Close()
		}()
		if time.Sleep(100 * time.Millisecond); len(closed) > 0 {
			t.Error("the wait ended with unacknowledged bytes")
		}
		close(resumed)
		clienttest.WaitUntil(t, func() bool { return len(closed) > 0 })
	}
}
