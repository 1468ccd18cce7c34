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
		input := connectInput{file, newConnectOutput(file, file, os.Stderr)}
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
	input := connectInput{file: reader}
	if input.HasProducerClosed() {
		t.Error("the open pipe counts as closed")
	}
	clienttest.RequireValue(0, writer.Close())
	// Another test's child process holds the pipe between its fork and exec.
	clienttest.WaitUntil(t, input.HasProducerClosed)
}

func openUnixInput(t *testing.T) (input connectInput, peer *os.File) {
	sockets := clienttest.RequireValue(syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0))
	file, peer := os.NewFile(uintptr(sockets[0]), "own"), os.NewFile(uintptr(sockets[1]), "peer")
	t.Cleanup(func() { _, _ = file.Close(), peer.Close() })
	return connectInput{file, newConnectOutput(file, file, os.Stderr)}, peer
}

func checkInputReset(t *testing.T, input connectInput) {
	if _, err := input.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the read returned %v, expected a reset", err)
	}
}

func TestConnectInputReportsTheConsumedResetOfAUnixSocket(t *testing.T) {
	input, peer := openUnixInput(t)
	clienttest.RequireValue(0, syscall.Shutdown(int(peer.Fd()), syscall.SHUT_RDWR))
	input.output.writeError = syscall.ECONNRESET // Only a write that is blocked before its first byte gets it.
	checkInputReset(t, input)
	input.file = clienttest.RequireValue(os.Open(os.DevNull))
	defer input.file.Close()
	if _, err := input.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Errorf("a separate input returned %v, expected EOF", err)
	}
}

func TestConnectInputReportsAUnixResetDuringAPartialWrite(t *testing.T) {
	// The kernel raises a send buffer of 1 byte to its minimum.
	for _, sendBufferSize := range []int{1, 20_000, 106_496} {
		input, peer := openUnixInput(t)
		clienttest.RequireValue(0, syscall.SetsockoptInt(int(input.file.Fd()), syscall.SOL_SOCKET, syscall.SO_SNDBUF, sendBufferSize))
		input.output = newConnectOutput(input.file, input.file, os.Stderr)
		go func() {
			_, _ = peer.Read(make([]byte, 1))
			time.Sleep(100 * time.Millisecond)
			_ = peer.Close()
		}()
		_, _ = input.output.Write(make([]byte, 4<<20))
		checkInputReset(t, input)
	}
}
