package directory

import (
	"net"
	"net/netip"
	"testing"
	"testing/synctest"

	"lirra.example/lirra/internal/wire"
)

func newPipeSocket() *trackedSocket {
	socket, _ := net.Pipe()
	return &trackedSocket{Conn: socket}
}

func TestSourceIsAnIPv4AddressOrAnIPv6Prefix(t *testing.T) {
	for addresses, expected := range map[[2]string]bool{
		{"192.0.2.1", "::ffff:192.0.2.1"}: true, {"::ffff:192.0.2.1", "::ffff:192.0.2.2"}: false,
		{"2001:db8:1:1::1", "2001:db8:1:2::2"}: true, {"2001:db8:1::1", "2001:db8:2::1"}: false,
	} {
		if isEqual := getAddressKey(netip.MustParseAddr(addresses[0])) == getAddressKey(netip.MustParseAddr(addresses[1])); isEqual != expected {
			t.Errorf("%v share a source: %t, expected %t", addresses, isEqual, expected)
		}
	}
}

func TestFullTableOfProtectedSourcesBlocksUntilRemovalOrClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, sockets := newSocketTable(3*protectedSocketCount), make([]*trackedSocket, 3*protectedSocketCount)
		for index := range sockets {
			sockets[index] = newPipeSocket()
			table.addSocket(sockets[index], sourceKey{gateway: wire.GatewayID(1 + index%3)})
		}
		for _, unblock := range []func(){func() { table.removeSocket(sockets[0]) }, table.closeSockets} {
			added, evictions := newPipeSocket(), make(chan *trackedSocket, 1)
			go func() { evictions <- table.addSocket(added, sourceKey{}) }()
			if synctest.Wait(); len(evictions) > 0 {
				t.Fatal("addSocket returned although the table is full and every source is protected")
			}
			unblock()
			if evicted := <-evictions; table.isClosed && evicted != added || !table.isClosed && evicted != nil {
				t.Errorf("addSocket evicted %v with isClosed %t", evicted, table.isClosed)
			}
		}
		if len(table.sources)+len(table.ranking)+table.getSocketCount() > 0 {
			t.Errorf("the closed table retains %d sources and %d sockets", len(table.sources), table.getSocketCount())
		}
	})
}
