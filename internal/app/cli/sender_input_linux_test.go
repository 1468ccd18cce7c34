package cli

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestConnectInputReportsAResetThatAWriteConsumed(t *testing.T) {
	for sendsFIN, expected := range map[bool]error{true: io.EOF, false: syscall.ECONNRESET} {
		started := make(chan struct{})
		address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
			if <-started; sendsFIN {
				_ = conn.CloseWrite()
			}
			_, _ = conn.SetLinger(0), conn.Close()
		})
		conn := clienttest.RequireValue(net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(address)))
		file := clienttest.RequireValue(conn.File())
		input := connectInput{file, newConnectOutput(file, os.Stderr)}
		close(started)
		clienttest.WaitUntil(t, func() bool {
			_, err := input.output.Write([]byte{0})
			return err != nil
		})
		if _, err := input.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("with sendsFIN = %t, the read returned %v, expected %v", sendsFIN, err, expected)
		}
		_, _ = file.Close(), conn.Close()
	}
}

func TestConnectInputSeesACloseBehindUnreadBytes(t *testing.T) {
	reader, writer, err := os.Pipe()
	clienttest.RequireValue(0, err)
	defer reader.Close()
	clienttest.RequireValue(writer.WriteString("unread"))
	for _, expected := range []bool{false, true} {
		if hasClosed := (connectInput{file: reader}).HasProducerClosed(); hasClosed != expected {
			t.Errorf("HasProducerClosed returned %t, expected %t", hasClosed, expected)
		}
		_ = writer.Close()
	}
}
