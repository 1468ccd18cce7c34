//go:build linux

package cost

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/machine"
)

const (
	// patternPeriod is prime, so misplacing a whole packet or buffer changes the bytes.
	patternPeriod = 1_048_573
	maxChunkSize  = 256 << 10
	requestSize   = 16
)

// getPattern returns one period of the response bytes, followed by maxChunkSize bytes of the next.
var getPattern = sync.OnceValue(func() []byte {
	pattern := make([]byte, patternPeriod+maxChunkSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pattern[:patternPeriod])
	copy(pattern[patternPeriod:], pattern)
	return pattern
})

// patternRange is the part of a response that has not been transferred yet.
type patternRange struct{ offset, size uint64 }

func (r patternRange) getNextChunk() []byte {
	return getPattern()[r.offset%patternPeriod:][:min(r.size, maxChunkSize)]
}

func (r *patternRange) skipBytes(count int) {
	r.offset, r.size = r.offset+uint64(count), r.size-uint64(count)
}

// verifyBytes checks that data is the start of r, and skips it.
func (r *patternRange) verifyBytes(data []byte) error {
	for len(data) > 0 {
		expected := r.getNextChunk()
		count := min(len(data), len(expected))
		if count == 0 || !bytes.Equal(data[:count], expected[:count]) {
			return fmt.Errorf("received bytes differ from the pattern after offset %d, with %d bytes remaining", r.offset, r.size)
		}
		r.skipBytes(count)
		data = data[count:]
	}
	return nil
}

func (r patternRange) appendRequest(buffer []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(buffer, r.offset), r.size)
}

// originConn answers requests on one TCP connection. A client sends its next request only after the whole response.
type originConn struct {
	socket        machine.Socket
	request       [requestSize]byte
	requestLength int
	response      patternRange
	buffers       [1][]byte
}

func acceptOriginConn(_ machine.Time, socket machine.Socket, _ netip.AddrPort) {
	socket.SetHandler(&originConn{socket: socket})
}

func (c *originConn) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	err := c.readRequest()
	for err == nil && c.response.size > 0 {
		var count int
		c.buffers[0] = c.response.getNextChunk()
		count, err = c.socket.Write(c.buffers[:])
		c.response.skipBytes(count)
	}
	if err != nil && !errors.Is(err, machine.ErrWouldBlock) || events&machine.PeerClosed != 0 {
		c.socket.Reset()
	}
}

func (c *originConn) readRequest() error {
	if c.response.size > 0 {
		return nil
	}
	c.buffers[0] = c.request[c.requestLength:]
	count, err := c.socket.Read(c.buffers[:])
	if c.requestLength += count; c.requestLength == requestSize {
		c.requestLength = 0
		c.response = patternRange{binary.BigEndian.Uint64(c.request[:]), binary.BigEndian.Uint64(c.request[8:])}
	}
	return err
}
