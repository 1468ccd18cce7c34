package workload

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Constants of RFC 1928.
const (
	socksVersion     = 5
	socksConnect     = 1
	socksAddressIPv4 = 1
	socksAddressName = 3
	socksAddressIPv6 = 4
	// socksMethodReplySize is the length of the proxy's answer to the greeting.
	socksMethodReplySize = 2
)

var (
	errProxyReset     = errors.New("connection reset by the SOCKS5 proxy")
	errMalformedReply = errors.New("malformed SOCKS5 reply")
	readBufferPool    = sync.Pool{New: func() any { return new([receiveBufferBytes]byte) }}
)

// NewSOCKSDialer returns a dialer whose applications speak SOCKS5 over the
// sockets that connect opens. connect calls done later, on the generator's loop.
func NewSOCKSDialer(connect func(done func(now machine.Time, socket machine.Socket, err error))) Dialer {
	return socksDialer(connect)
}

type socksDialer func(done func(now machine.Time, socket machine.Socket, err error))

func (d socksDialer) Open(_ machine.Time, target wire.Target, application *Socket) Connection {
	connection := &socksConnection{application: application, target: target}
	d(connection.handleConnect)
	return connection
}

// socksConnection performs the SOCKS5 handshake, then moves bytes between the
// application and the proxy's socket. It handles the events of the latter.
type socksConnection struct {
	application *Socket
	target      wire.Target
	socket      machine.Socket
	buffers     [1][]byte
	// replies holds the handshake bytes received so far.
	replies []byte

	isEstablished  bool
	isReadable     bool
	hasPeerClosed  bool
	hasEOF         bool
	isWriteBlocked bool
	isWriteClosed  bool
	hasEnded       bool
}

// applicationHandler receives the application's events for a socksConnection.
type applicationHandler struct{ connection *socksConnection }

func (h applicationHandler) HandleSocketEvents(now machine.Time, _ machine.SocketEvents) {
	h.connection.HandleSocketEvents(now, 0)
}

func (c *socksConnection) GetDeliveredBytes() (int64, bool) { return 0, false }

func (c *socksConnection) Abort(machine.Time) {
	if c.hasEnded = true; c.socket != nil {
		c.socket.Reset()
	}
}

func (c *socksConnection) reportError(now machine.Time, err error) {
	c.Abort(now)
	c.application.HandleClosed(now, err.Error())
}

func (c *socksConnection) handleConnect(now machine.Time, socket machine.Socket, err error) {
	if err == nil {
		if c.socket = socket; c.hasEnded {
			socket.Reset()
			return
		}
		socket.SetHandler(c)
		err = c.writeHandshake([]byte{socksVersion, 1, 0})
	}
	if err != nil {
		c.reportError(now, err)
	}
}

func (c *socksConnection) wrapBuffer(data []byte) [][]byte {
	c.buffers[0] = data
	return c.buffers[:]
}

func (c *socksConnection) writeHandshake(message []byte) error {
	count, err := c.socket.Write(c.wrapBuffer(message))
	if err == nil && count < len(message) {
		return io.ErrShortWrite
	}
	return err
}

func (c *socksConnection) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	if c.hasEnded {
		return
	}
	c.isReadable = c.isReadable || events&(machine.Readable|machine.Failed) != 0
	c.hasPeerClosed = c.hasPeerClosed || events&(machine.PeerClosed|machine.Failed) != 0
	c.isWriteBlocked = c.isWriteBlocked && events&machine.Writable == 0
	err := c.readFromProxy(now)
	if err == nil && c.isEstablished {
		err = c.writeToProxy()
	}
	switch {
	case err != nil:
		c.reportError(now, err)
	case c.hasEOF && c.isWriteClosed:
		c.hasEnded = true
		c.socket.Close()
		c.application.HandleClosed(now, "")
	case events&machine.Failed != 0:
		c.reportError(now, errProxyReset)
	}
}

func (c *socksConnection) readFromProxy(now machine.Time) error {
	storage := readBufferPool.Get().(*[receiveBufferBytes]byte)
	defer readBufferPool.Put(storage)
	defer clear(c.buffers[:]) // An idle connection must not retain storage.
	for c.isReadable && !c.hasEOF {
		buffer := storage[:min(len(storage), c.application.getReceiveRoom(c.application.readClock()))]
		if len(buffer) == 0 {
			return nil
		}
		count, err := c.socket.Read(c.wrapBuffer(buffer))
		c.isReadable = err == nil && (count == len(buffer) || c.hasPeerClosed)
		switch {
		case errors.Is(err, machine.ErrWouldBlock):
			return nil
		case errors.Is(err, io.EOF) && c.isEstablished:
			c.hasEOF, err = true, c.application.CloseWrite()
		case err == nil && c.isEstablished:
			_, err = c.application.Write(c.wrapBuffer(buffer[:count]))
		case err == nil:
			err = c.receiveHandshake(now, buffer[:count])
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *socksConnection) writeToProxy() error {
	for !c.isWriteBlocked && !c.isWriteClosed {
		data, err := c.application.peekUpload()
		if errors.Is(err, io.EOF) {
			c.isWriteClosed = true
			return c.socket.CloseWrite()
		} else if len(data) == 0 {
			return nil
		}
		count, err := c.socket.Write(c.wrapBuffer(data))
		if err != nil && !errors.Is(err, machine.ErrWouldBlock) {
			return err
		}
		c.application.consumeUpload(count)
		c.isWriteBlocked = count < len(data)
	}
	return nil
}

func (c *socksConnection) receiveHandshake(now machine.Time, data []byte) error {
	c.replies = append(c.replies, data...)
	isComplete, err := parseSOCKSReplies(c.replies)
	switch {
	case err != nil:
		return err
	case len(c.replies) == socksMethodReplySize:
		return c.writeHandshake(encodeSOCKSRequest(c.target))
	case isComplete:
		c.isEstablished, c.replies = true, nil
		c.application.HandleOpened(now)
		c.application.SetHandler(applicationHandler{c})
	}
	return nil
}

func encodeSOCKSRequest(target wire.Target) []byte {
	message := []byte{socksVersion, socksConnect, 0}
	if address, err := netip.ParseAddr(target.Host); err == nil && address.Is4() {
		message = append(append(message, socksAddressIPv4), address.AsSlice()...)
	} else {
		message = wire.AppendShortBytes(append(message, socksAddressName), target.Host)
	}
	return binary.BigEndian.AppendUint16(message, target.Port)
}

// parseSOCKSReplies parses a prefix of the method selection followed by the
// reply. No byte may follow them, because an origin never sends first.
func parseSOCKSReplies(data []byte) (isComplete bool, err error) {
	reader := wire.NewReader(data)
	if method := reader.ReadUint(socksMethodReplySize); reader.Err() == nil && method != socksVersion<<8 {
		return false, errMalformedReply
	}
	header := reader.ReadBytes(4)
	switch {
	case reader.Err() != nil:
		return false, nil
	case header[0] != socksVersion:
		return false, errMalformedReply
	case header[1] != 0:
		return false, fmt.Errorf("SOCKS5 reply code %d", header[1])
	case header[3] == socksAddressIPv4:
		reader.ReadBytes(4 + 2)
	case header[3] == socksAddressIPv6:
		reader.ReadBytes(16 + 2)
	case header[3] == socksAddressName:
		reader.ReadBytes(int(reader.ReadUint(1)) + 2)
	default:
		return false, errMalformedReply
	}
	if reader.Len() > 0 {
		return false, errMalformedReply
	}
	return reader.Err() == nil, nil
}
