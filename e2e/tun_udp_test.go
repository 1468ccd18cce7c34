//go:build linux

package e2e

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"testing"
	"time"
)

// exchangeDatagram returns the reply to one datagram.
func exchangeDatagram(t *testing.T, socket net.Conn) (reply string) {
	waitUntil(t, func() error {
		buffer := make([]byte, 1<<16)
		_, writeError := socket.Write([]byte{0})
		_ = socket.SetReadDeadline(time.Now().Add(2 * time.Second))
		size, readError := socket.Read(buffer)
		reply = string(buffer[:size])
		return errors.Join(writeError, readError)
	})
	return reply
}

func (h *host) dialUDP(address string) net.Conn {
	socket, err := h.dialAddress(h.t.Context(), "udp", address)
	requireSuccess(h.t, err)
	h.t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func TestTUNEndsOnlyTheFlowsOfClosedUDPSockets(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container, address := d.addContainers(1)[0], d.origin.getAddress(5300)
	origin := d.origin.listenUDP(address.String()).(*net.UDPConn)
	go func() {
		for _, source, err := origin.ReadFromUDPAddrPort(make([]byte, 1)); err == nil; _, source, err = origin.ReadFromUDPAddrPort(make([]byte, 1)) {
			_, _ = origin.WriteToUDPAddrPort([]byte(source.String()), source)
		}
	}()
	d.startTunnel("")
	egressAddresses := map[net.Conn]string{}
	for _, h := range []publicHost{d.user, container} {
		socket := h.dialUDP(address.String())
		egressAddresses[socket] = exchangeDatagram(t, socket)
	}
	for index, h := range []publicHost{container, d.user, d.user} {
		if index == 2 {
			d.user.flushConnections() // As after 30 idle seconds.
		}
		socket := h.dialUDP(address.String())
		egressAddress := netip.MustParseAddrPort(exchangeDatagram(t, socket))
		requireSuccess(t, socket.Close())
		waitUntil(t, func() error {
			if h == container { // Only a refused datagram reveals the close of its socket.
				_, _ = origin.WriteToUDPAddrPort([]byte{0}, egressAddress)
			}
			if sockets := d.gateways[0].runScript("ss -Huan sport = %d", egressAddress.Port()); sockets != "" {
				return fmt.Errorf("the gateway still has the socket %s", sockets)
			}
			return nil
		})
	}
	for socket, expected := range egressAddresses {
		requireText(t, exchangeDatagram(t, socket), expected)
	}
}

func TestTUNDeliversIPv6DatagramsAboveAContainersMTU(t *testing.T) {
	d := newTUNDeployment(t, "eu")
	container, address, expected := d.addContainers(1)[0], "["+originIPv6+"]:5300", fmt.Sprintf("%4000s", "end")
	d.origin.serveUDP(address, func([]byte, netip.AddrPort) []byte { return []byte(expected) })
	d.startTunnel("")
	requireText(t, exchangeDatagram(t, container.dialUDP(address)), expected)
}
