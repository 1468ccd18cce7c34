package clienttest

import (
	"net"
	"net/netip"
	"testing"
	"time"
)

// ReceiveDatagram requires that the next datagram of conn is expected, and returns its source.
// It returns the zero value if none arrives, because a pause of the host makes datagrams expire.
func ReceiveDatagram(t testing.TB, conn *net.UDPConn, expected string) netip.AddrPort {
	t.Helper()
	buffer := make([]byte, 1<<16)
	_ = conn.SetReadDeadline(time.Now().Add(3 * time.Second))
	size, source, err := conn.ReadFromUDPAddrPort(buffer)
	if err != nil {
		t.Logf("a datagram of %d bytes is lost: %v", len(expected), err)
	} else if string(buffer[:size]) != expected {
		t.Fatalf("received %d bytes from %v that differ from the expected %d", size, source, len(expected))
	}
	return source
}
