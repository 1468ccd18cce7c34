package clienttest

import (
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// ReceiveDatagram requires that the next datagram of conn is expected, and returns its source, or an error if none arrives.
func ReceiveDatagram(t testing.TB, conn *net.UDPConn, expected string) (netip.AddrPort, error) {
	t.Helper()
	buffer := make([]byte, 1<<16)
	_ = conn.SetReadDeadline(time.Now().Add(5 * time.Second))
	size, source, err := conn.ReadFromUDPAddrPort(buffer)
	if err != nil {
		return source, fmt.Errorf("a datagram of %d bytes is lost: %w", len(expected), err)
	}
	if string(buffer[:size]) != expected {
		t.Fatalf("received %d bytes from %v that differ from the expected %d", size, source, len(expected))
	}
	return source, nil
}
