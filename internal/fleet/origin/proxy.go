package origin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"syscall"
	"time"

	"lirra.example/lirra/internal/fleet/checker"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

const (
	// A reference replaces response bytes between a Server and a Proxy: a 32-bit payload seed, then a 64-bit length.
	referenceSize       = 12
	proxyConnectTimeout = 30 * time.Second
	// resetPollInterval is the period of the check whether the server has acknowledged an aborted upload.
	resetPollInterval = 20 * time.Millisecond
)

func appendReference(buffer []byte, seed uint32, length int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, seed), uint64(length))
}

// Proxy terminates a gateway's origin connections on the gateway's machine. It
// forwards uploads, EOFs and resets unchanged, and expands the references of a
// Server with SendsReferences, so response bytes do not cross the network.
type Proxy struct {
	// DialFailureCount counts the connections that were reset because the dial to their server failed.
	DialFailureCount int
	// ResourceError is the last of those failures that a lack of descriptors or ports caused.
	ResourceError error

	loop                      *netio.Loop
	readBuffers, writeBuffers [][]byte
}

// NewProxy returns a proxy whose calls are all made on loop.
func NewProxy(loop *netio.Loop) *Proxy {
	return &Proxy{loop: loop, readBuffers: [][]byte{make([]byte, readBufferSize)}, writeBuffers: make([][]byte, 1)}
}

// ForwardPort forwards each connection to listenAddress over a new connection to serverAddress.
func (p *Proxy) ForwardPort(listenAddress, serverAddress netip.AddrPort) (*netio.Listener, error) {
	return p.loop.ListenTCP(listenAddress, func(_ machine.Time, accepted machine.Socket, _ netip.AddrPort) {
		p.loop.DialTCP(serverAddress, netip.Addr{}, proxyConnectTimeout, func(_ machine.Time, dialed machine.Socket, err error) {
			if err != nil {
				p.recordDialFailure(err)
				accepted.Reset()
				return
			}
			flow := &proxiedFlow{proxy: p}
			flow.gateway, flow.server = proxySocket{Socket: accepted, flow: flow}, proxySocket{Socket: dialed, flow: flow}
			accepted.SetHandler(&flow.gateway)
			dialed.SetHandler(&flow.server)
		})
	})
}

func (p *Proxy) recordDialFailure(err error) {
	p.DialFailureCount++
	if errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL) {
		p.ResourceError = err
	}
}

// proxySocket is one of the two sockets of a proxiedFlow.
type proxySocket struct {
	machine.Socket
	flow *proxiedFlow
	// input holds the bytes that were read and not yet forwarded. Like a Server, the proxy always reads.
	input                                            bytes.Buffer
	hasEOF, hasFailed, isWriteBlocked, isWriteClosed bool
}

// HandleSocketEvents implements machine.SocketHandler.
func (s *proxySocket) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	s.isWriteBlocked = s.isWriteBlocked && events&machine.Writable == 0
	s.hasFailed = s.hasFailed || events&machine.Failed != 0
	for buffers := s.flow.proxy.readBuffers; events&machine.Readable != 0 && !s.hasEOF; {
		count, err := s.Read(buffers)
		s.input.Write(buffers[0][:count])
		s.recordError(err)
		if err != nil {
			break
		}
	}
	s.flow.forwardInput()
}

func (s *proxySocket) recordError(err error) {
	switch {
	case errors.Is(err, io.EOF):
		s.hasEOF = true
	case err != nil && !errors.Is(err, machine.ErrWouldBlock):
		s.hasFailed = true
	}
}

func (s *proxySocket) canWrite() bool { return !s.isWriteBlocked && !s.hasFailed }

func (s *proxySocket) writeBytes(data []byte) int {
	buffers := s.flow.proxy.writeBuffers
	buffers[0] = data
	count, err := s.Write(buffers)
	s.recordError(err)
	s.isWriteBlocked = count < len(data)
	return count
}

// forwardEOF sends a FIN once source has seen EOF and has no input left.
func (s *proxySocket) forwardEOF(source *proxySocket) {
	if source.hasEOF && source.input.Len() == 0 && !s.isWriteClosed {
		s.isWriteClosed = true
		s.recordError(s.CloseWrite())
	}
}

type proxiedFlow struct {
	proxy           *Proxy
	gateway, server proxySocket
	// expandedBytes of the first reference in server.input have been written.
	expandedBytes         int64
	isPolling, isReleased bool
}

func (f *proxiedFlow) forwardInput() {
	if f.isReleased {
		return
	}
	f.expandReferences()
	f.gateway.forwardEOF(&f.server)
	if f.gateway.hasFailed {
		for data := range readResidualBytes(f.gateway.Socket, f.proxy.readBuffers[0]) {
			f.gateway.input.Write(data)
		}
	}
	if upload := &f.gateway.input; upload.Len() > 0 && f.server.canWrite() {
		upload.Next(f.server.writeBytes(upload.Bytes()))
	}
	f.server.forwardEOF(&f.gateway)
	switch {
	case f.server.hasFailed:
		f.releaseSockets(machine.Socket.Reset)
	case f.gateway.hasFailed:
		f.forwardReset()
	case f.gateway.isWriteClosed && f.server.isWriteClosed:
		f.releaseSockets(machine.Socket.Close)
	}
}

func (f *proxiedFlow) expandReferences() {
	for references := &f.server.input; references.Len() >= referenceSize && f.gateway.canWrite(); {
		payload := checker.NewPayload(binary.BigEndian.Uint32(references.Bytes()))
		length := int64(binary.BigEndian.Uint64(references.Bytes()[4:]))
		if f.expandedBytes += int64(f.gateway.writeBytes(payload.GetBytes(f.expandedBytes, length-f.expandedBytes))); f.expandedBytes == length {
			references.Next(referenceSize)
			f.expandedBytes = 0
		}
	}
}

// forwardReset first delivers the upload bytes that the gateway may have counted as delivered.
func (f *proxiedFlow) forwardReset() {
	if count, err := f.server.GetUnacknowledgedBytes(); err != nil || count+f.gateway.input.Len() == 0 {
		f.releaseSockets(machine.Socket.Reset)
	} else if !f.isPolling {
		f.isPolling = true
		f.proxy.loop.Schedule(resetPollInterval, func(machine.Time) {
			f.isPolling = false
			f.forwardInput()
		})
	}
}

func (f *proxiedFlow) releaseSockets(release func(machine.Socket)) {
	f.isReleased = true
	release(f.gateway.Socket)
	release(f.server.Socket)
}
