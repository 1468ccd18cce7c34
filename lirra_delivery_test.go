package lirra_test

import (
	"context"
	"errors"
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
