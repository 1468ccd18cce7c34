package lirra

import (
	"net"

	"lirra.example/lirra/internal/sender/client"
)

// udpConn is a UDP connection whose errors have the types of this package.
type udpConn struct{ *client.UDPConn }

func (c udpConn) Read(buffer []byte) (int, error) {
	count, _, err := c.ReadFrom(buffer)
	return count, err
}

func (c udpConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	count, source, err := c.UDPConn.ReadFrom(buffer)
	return count, source, exportNetError("read", "udp", err)
}

func (c udpConn) Write(payload []byte) (int, error) {
	count, err := c.UDPConn.Write(payload)
	return count, exportNetError("write", "udp", err)
}

func (c udpConn) Close() error { return exportNetError("close", "udp", c.UDPConn.Close()) }
