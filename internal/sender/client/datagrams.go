package client

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

// datagramFlow is a wire.NetworkUDP flow. It is safe for concurrent use.
type datagramFlow struct {
	conn *Conn
	// writeMutex guards the fields below it.
	writeMutex sync.Mutex
	encoded    []byte
	// While isOpening, frames wait in queue, because the transport counts their age only from the open.
	isOpening   bool
	queue       []queuedFrame
	queuedBytes int
}

// MaxDatagramWait is the age at which a datagram that has not reached the transport is dropped.
const MaxDatagramWait = 750 * time.Millisecond

type queuedFrame struct {
	encoded   []byte
	writeTime time.Time
}

func (f *datagramFlow) dropExpiredFrames() {
	for len(f.queue) > 0 && time.Since(f.queue[0].writeTime) > MaxDatagramWait {
		f.queue, f.queuedBytes = f.queue[1:], f.queuedBytes-len(f.queue[0].encoded)
	}
}

func (f *datagramFlow) sendQueueAfterOpen(ctx context.Context) {
	err := f.conn.WaitUntilOpen(ctx)
	if errors.Is(err, context.Canceled) {
		// The last frames of a closed association get their whole time too.
		ctx, cancel := context.WithTimeout(context.Background(), MaxDatagramWait)
		defer cancel()
		err = f.conn.WaitUntilOpen(ctx)
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	for f.dropExpiredFrames(); len(f.queue) > 0 && err == nil; f.queue = f.queue[1:] {
		_, err = f.conn.Write(f.queue[0].encoded)
	}
	if f.isOpening, f.queue = false, nil; ctx.Err() != nil {
		_ = f.conn.CloseWrite()
	}
}

// closeWrite must follow the end of the ctx of sendQueueAfterOpen, which sends the EOF of a flow that is still opening.
func (f *datagramFlow) closeWrite() {
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	if !f.isOpening {
		_ = f.conn.CloseWrite()
	}
}

// writeFrame queues or drops frame rather than wait for the flow to open.
func (f *datagramFlow) writeFrame(frame udpframe.Frame) (err error) {
	if len(frame.Payload) > udpframe.MaxPayloadSize {
		return syscall.EMSGSIZE
	}
	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	frame.Host = sender.EncodeHost(frame.Host)
	if f.encoded, err = frame.Append(f.encoded[:0]); err != nil {
		return err
	}
	if f.isOpening {
		if f.dropExpiredFrames(); f.queuedBytes+len(f.encoded) > MaxEarlyDataSize {
			return syscall.ENOBUFS
		}
		f.queue, f.queuedBytes = append(f.queue, queuedFrame{bytes.Clone(f.encoded), time.Now()}), f.queuedBytes+len(f.encoded)
		return nil
	}
	// Like a UDP socket's, a write does not wait for the network, because the loop empties the pipe.
	_, err = f.conn.Write(f.encoded)
	return err
}

// UDPConn exchanges datagrams with one destination, like a connected *net.UDPConn.
type UDPConn struct {
	net.Conn
	flow      datagramFlow
	readMutex sync.Mutex
	reader    *udpframe.Reader
}

// net.Resolver uses the framing of TCP unless a connection implements net.PacketConn.
var _ net.PacketConn = (*UDPConn)(nil)

// DialUDP returns a connection to the host and port of target. Its error is a *FlowError or ctx's.
func (o *Opener) DialUDP(ctx context.Context, target wire.Target) (*UDPConn, error) {
	target.Network = wire.NetworkUDP
	conn, err := o.Dial(ctx, target)
	if err != nil {
		return nil, err
	}
	return &UDPConn{Conn: conn, flow: datagramFlow{conn: conn}, reader: udpframe.NewReader(conn)}, nil
}

// Read returns one datagram, and discards the part of it that does not fit buffer.
func (c *UDPConn) Read(buffer []byte) (int, error) {
	count, _, err := c.ReadFrom(buffer)
	return count, err
}

// ReadFrom implements net.PacketConn.
func (c *UDPConn) ReadFrom(buffer []byte) (int, net.Addr, error) {
	c.readMutex.Lock()
	defer c.readMutex.Unlock()
	for {
		frame, err := c.reader.ReadFrame()
		if err != nil {
			return 0, nil, err
		}
		// The gateway has already checked the source's IP address.
		if source, err := netip.ParseAddr(frame.Host); err == nil && frame.Port == c.flow.conn.target.Port {
			return copy(buffer, frame.Payload), net.UDPAddrFromAddrPort(netip.AddrPortFrom(source, frame.Port)), nil
		}
	}
}

// Write sends one datagram.
func (c *UDPConn) Write(payload []byte) (int, error) {
	target := c.flow.conn.target
	if err := c.flow.writeFrame(udpframe.Frame{Host: target.Host, Port: target.Port, Payload: payload}); err != nil {
		return 0, err
	}
	return len(payload), nil
}

// WriteTo fails, as it does on a connected *net.UDPConn.
func (*UDPConn) WriteTo([]byte, net.Addr) (int, error) { return 0, net.ErrWriteToConnected }

// LocalAddr returns 0.0.0.0:0.
func (*UDPConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4zero} }

// RemoteAddr returns the dialed address: a *net.UDPAddr for an IP address. A name stays unresolved.
func (c *UDPConn) RemoteAddr() net.Addr {
	if address, isLiteral := c.Conn.RemoteAddr().(*net.TCPAddr); isLiteral {
		return net.UDPAddrFromAddrPort(address.AddrPort())
	}
	return udpNameAddress{c.Conn.RemoteAddr()}
}

type udpNameAddress struct{ net.Addr }

func (udpNameAddress) Network() string { return "udp" }
