//go:build !linux || portable

package netio

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"syscall"
)

// udpSocket is an endpoint's reference to a connection, which all shards share.
type udpSocket struct {
	endpoint *Endpoint
	conn     *net.UDPConn
	// markers reports a drainMarker that conn has sent to itself.
	markers chan struct{}
}

// getNetworkName keeps package net from opening a dual-stack socket for 0.0.0.0.
func getNetworkName(protocol string, address netip.AddrPort) string {
	if address.Addr().Is4() {
		return protocol + "4"
	}
	return protocol
}

// removeAddresses returns the cause of a net.OpError, whose text contains addresses.
func removeAddresses(err error) error {
	if operationError, found := errors.AsType[*net.OpError](err); found {
		return operationError.Err
	}
	return err
}

// protectConn is a net.Dialer.Control function that applies LoopConfig.ProtectSocket.
func (l *Loop) protectConn(_, _ string, conn syscall.RawConn) (err error) {
	if l.config.ProtectSocket == nil {
		return nil
	}
	controlError := conn.Control(func(fd uintptr) { err = l.config.ProtectSocket(fd) })
	return errors.Join(controlError, err)
}

// bindUDPSockets opens one connection and a goroutine that fills the endpoints' inboxes.
func bindUDPSockets(endpoints []*Endpoint, address netip.AddrPort, config ListenConfig) error {
	listenConfig := net.ListenConfig{Control: endpoints[0].loop.protectConn}
	packetConn, err := listenConfig.ListenPacket(context.Background(), getNetworkName("udp", address), net.UDPAddrFromAddrPort(address).String())
	if err != nil {
		return removeAddresses(err)
	}
	conn := packetConn.(*net.UDPConn)
	_ = conn.SetReadBuffer(config.getBufferBytes())
	_ = conn.SetWriteBuffer(config.getBufferBytes())
	markers := make(chan struct{}, 1)
	for _, endpoint := range endpoints {
		if endpoint.loop.poller.isClosed() {
			return errors.Join(net.ErrClosed, conn.Close())
		}
		endpoint.socket = &udpSocket{endpoint, conn, markers}
		endpoint.localAddress = unmapAddress(conn.LocalAddr().(*net.UDPAddr).AddrPort())
		endpoint.loop.poller.releasers[endpoint.socket] = endpoint.Close
	}
	go endpoints[0].socket.readDatagrams()
	return nil
}

func (s *udpSocket) readDatagrams() {
	buffer := make([]byte, maxUDPPayloadSize)
	for {
		// Other errors concern one datagram, such as an ICMP report on Windows.
		size, source, err := s.conn.ReadFromUDPAddrPort(buffer)
		if err == nil && string(buffer[:size]) == drainMarker && source.Port() == s.endpoint.localAddress.Port() {
			s.reportMarker()
		} else if err == nil {
			s.endpoint.findShard(buffer[:size]).enqueueDatagram(unmapAddress(source), buffer[:size])
		} else if errors.Is(err, net.ErrClosed) {
			return
		}
	}
}

func (s *udpSocket) send(destination netip.AddrPort, datagram []byte) {
	counters := &s.endpoint.loop.counters
	if _, err := s.conn.WriteToUDPAddrPort(datagram, unmapAddress(destination)); err != nil {
		counters.DroppedDatagrams++
		return
	}
	counters.SentMessages++
	counters.SentDatagrams++
}

func (s *udpSocket) close() {
	delete(s.endpoint.loop.poller.releasers, s)
	if shards := s.endpoint.shards; shards == nil || shards[0] == s.endpoint {
		_ = s.conn.Close()
	}
}
