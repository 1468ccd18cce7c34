//go:build linux

package bench

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/payload"
)

const encodedRequestSize = 16

func encodeRequest(response payload.Stream) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, response.Offset), response.Size)
}

// originConn answers requests on one TCP connection. A client sends its next request only after the whole response.
type originConn struct {
	socket        machine.Socket
	request       [encodedRequestSize]byte
	requestLength int
	response      payload.Stream
	buffers       [1][]byte
}

func acceptOriginConn(_ machine.Time, socket machine.Socket, _ netip.AddrPort) {
	socket.SetHandler(&originConn{socket: socket})
}

func (c *originConn) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	err := c.readRequest()
	for err == nil && c.response.Size > 0 {
		var count int
		c.buffers[0] = c.response.GetNextChunk()
		count, err = c.socket.Write(c.buffers[:])
		c.response.SkipBytes(count)
	}
	if err != nil && !errors.Is(err, machine.ErrWouldBlock) || events&machine.PeerClosed != 0 {
		c.socket.Reset()
	}
}

func (c *originConn) readRequest() error {
	if c.response.Size > 0 {
		return nil
	}
	c.buffers[0] = c.request[c.requestLength:]
	count, err := c.socket.Read(c.buffers[:])
	if c.requestLength += count; c.requestLength == encodedRequestSize {
		c.requestLength = 0
		c.response = payload.Stream{Offset: binary.BigEndian.Uint64(c.request[:]), Size: binary.BigEndian.Uint64(c.request[8:])}
	}
	return err
}
