// Package closedport gives tests a TCP address without a listener.
package closedport

import (
	"net"
	"net/netip"
	"testing"
)

// ReserveAddress returns a loopback address that refuses connections until the test ends. The port of a closed listener would not do:
// any process may take it. This one belongs to a connection, whose explicit bind also keeps it from being another one's source port.
func ReserveAddress(t testing.TB) netip.AddrPort {
	t.Helper()
	anyPort := &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}
	listener, err := net.ListenTCP("tcp4", anyPort)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	connection, err := net.DialTCP("tcp4", anyPort, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	return connection.LocalAddr().(*net.TCPAddr).AddrPort()
}
