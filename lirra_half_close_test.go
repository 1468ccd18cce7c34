package lirra_test

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/testing/pause"
)

// Only a writer that may have half-closed waits 8 s for its EOF.
func TestBlockedWriterGetsTheOriginsEOF(t *testing.T) {
	t.Parallel()
	const timeout = 5 * time.Second
	dialer := startDialer(t, lirra.Config{})
	pause.RequireSuccess(t, time.Second, func() error {
		blocked := make(chan struct{})
		conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
			<-blocked
			_ = origin.CloseWrite()
			<-t.Context().Done()
		})
		defer conn.Abort()
		clienttest.RequireValue(0, conn.SetWriteDeadline(time.Now().Add(time.Second)))
		if _, err := conn.Write(make([]byte, 64<<20)); err == nil {
			t.Fatal("a write of 64 MiB did not block")
		}
		close(blocked)
		clienttest.RequireValue(0, conn.SetReadDeadline(time.Now().Add(timeout)))
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			return errors.Join(errors.New("expected EOF"), err)
		}
		return nil
	})
}
