package lirra_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"lirra.example/lirra"
	"lirra.example/lirra/internal/sender/client/clienttest"
)

// startBlockedWrite returns a connection on which one Write has queued bytes that the origin never reads.
func startBlockedWrite(t *testing.T, dialer *lirra.Dialer) *lirra.Conn {
	hasFirstByte := make(chan struct{})
	conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
		_, _ = origin.Read(make([]byte, 1))
		close(hasFirstByte)
		<-t.Context().Done()
	})
	go func() { _, _ = conn.Write(make([]byte, 64<<20)) }()
	<-hasFirstByte
	return conn
}

func TestWaitForDeliveryCoversAWriteInProgress(t *testing.T) {
	t.Parallel()
	conn := startBlockedWrite(t, startDialer(t, lirra.Config{}))
	defer conn.Abort()
	clienttest.WaitUntil(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		return errors.Is(conn.WaitForDelivery(ctx), context.DeadlineExceeded)
	})
}

func checkLossIsReported(t *testing.T, err error) {
	t.Helper()
	if _, found := errors.AsType[*lirra.FlowError](err); !found {
		t.Errorf("the error is %v, expected a FlowError", err)
	}
}

func TestShutdownCoversAWriteInProgress(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	startBlockedWrite(t, dialer)
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	checkLossIsReported(t, dialer.Shutdown(ctx))
}

func TestBytesWrittenAfterTheOriginClosedAreReported(t *testing.T) {
	t.Parallel()
	tlsAlert := append([]byte{23, 3, 3, 0, 19}, make([]byte, 19)...)
	for _, data := range [][]byte{tlsAlert, make([]byte, len(tlsAlert)), make([]byte, 10_000)} {
		dialer := startDialer(t, lirra.Config{})
		conn := dialOrigin(t, dialer, func(*net.TCPConn) {})
		clienttest.RequireValue(io.ReadAll(conn))
		clienttest.RequireValue(conn.Write(data))
		_ = conn.Close()
		if err := dialer.Shutdown(t.Context()); data[0] == 0 {
			checkLossIsReported(t, err)
		} else if err != nil {
			t.Errorf("Shutdown returned %v for a TLS alert, expected nil", err)
		}
	}
}

func TestShutdownReportsAnEarlierLoss(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	conn := dialOrigin(t, dialer, clienttest.ResetAfterFirstByte)
	_, _ = conn.Write(make([]byte, 64<<20))
	checkLossIsReported(t, dialer.Shutdown(t.Context()))
}

func TestDiscardedInputIsNoCleanEnd(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	for index := range 10 {
		arrivesBeforeClose := index%2 == 0
		conn := dialOrigin(t, dialer, func(origin *net.TCPConn) {
			if !arrivesBeforeClose {
				_, _ = io.ReadAll(origin)
			}
			_, _ = origin.Write(make([]byte, 1000))
		})
		if arrivesBeforeClose {
			clienttest.RequireValue(conn.Read(make([]byte, 1)))
			time.Sleep(50 * time.Millisecond) // The origin's EOF usually arrives too.
		}
		clienttest.RequireValue(0, conn.Close())
		checkLossIsReported(t, conn.WaitForEnd(t.Context()))
	}
	clienttest.RequireValue(0, dialer.Shutdown(t.Context()))
}

func TestWaitUntilOpenReportsARefusalWithFastOpen(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{FastOpen: true})
	attemptCount := 0
	clienttest.WaitUntil(t, func() bool {
		attemptCount++ // A target that has been refused gets no early reply.
		conn, err := dialer.Dial("tcp", fmt.Sprintf("unknown-%d.test:80", attemptCount))
		if err == nil {
			checkFlowError(t, conn.(*lirra.Conn).WaitUntilOpen(t.Context()), lirra.FlowError{Reason: lirra.ReasonNameNotResolved})
		}
		return err == nil
	})
	clienttest.RequireValue(0, dialOrigin(t, dialer, clienttest.EchoBytes).WaitUntilOpen(t.Context()))
}

func TestBrokenUDPConnectionReturnsAFlowError(t *testing.T) {
	t.Parallel()
	dialer := startDialer(t, lirra.Config{})
	conn := clienttest.RequireValue(dialer.Dial("udp", clienttest.StartOrigin(t, clienttest.EchoBytes).String()))
	clienttest.RequireValue(0, dialer.Close())
	_, readError := conn.Read(make([]byte, 1))
	_, _, readFromError := conn.(net.PacketConn).ReadFrom(make([]byte, 1))
	_, writeError := conn.Write([]byte{1})
	for _, err := range []error{readError, readFromError, writeError} {
		checkFlowError(t, err, lirra.FlowError{Reason: lirra.ReasonShutdown, Opened: true})
	}
}
