package directory

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

// bufferSize holds the largest response to a lookup, with its header and TLS records.
const bufferSize = 12 << 10

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

type verifiedGateway struct {
	authorization string
	manifest      *identity.Manifest
	id            wire.GatewayID
}

// connection is a client's TCP connection, below TLS.
type connection struct {
	net.Conn
	// requestCount and gateway belong to the handler: HTTP/1.1 runs one at a time.
	requestCount int
	gateway      verifiedGateway

	// mutex guards pending, because a concurrent TLS read can write an alert.
	mutex sync.Mutex
	// pending is nil except during coalesceWrites.
	pending []byte
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending == nil {
		return c.Conn.Write(data)
	}
	c.pending = append(c.pending, data...)
	return len(data), nil
}

// coalesceWrites sends all output of write in one system call. net/http alone
// needs two for a response above its buffer of 4 KiB.
func (c *connection) coalesceWrites(write func()) {
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	c.mutex.Lock()
	c.pending = buffer[:0]
	c.mutex.Unlock()
	write()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, err := c.Conn.Write(c.pending); err != nil {
		_ = c.Close() // net/http learns of the failure from its next read.
	}
	c.pending = nil
}

type connectionListener struct{ net.Listener }

func (l connectionListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &connection{Conn: accepted}, nil
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, accepted.(*tls.Conn).NetConn())
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}
