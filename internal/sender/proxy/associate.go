package proxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	maxDatagramSize = 1 << 16
	// datagramPrefix is the reserved field and the fragment number of an unfragmented datagram.
	datagramPrefix = "\x00\x00\x00"
)

// association carries the datagrams of one UDP ASSOCIATE request in a wire.NetworkUDP flow.
type association struct {
	server *Server
	socket *net.UDPConn
	stream *client.Conn
	// Datagrams must come from clientIP, the peer of the control connection, and from
	// clientPort. If the request named no port, the first valid datagram sets it.
	clientIP   netip.Addr
	clientPort atomic.Uint32
}

// serveAssociation runs until the control connection or the flow ends.
func (s *Server) serveAssociation(control *applicationConn, clientPort uint16) {
	localAddress := netip.AddrPortFrom(convertAddress(control.LocalAddr()).Addr(), 0)
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(localAddress))
	if err != nil {
		control.refuse(encodeSOCKSFailure(err))
		return
	}
	stream, err := s.opener.Dial(s.lifetime, wire.Target{Network: wire.NetworkUDP})
	if err != nil {
		_ = socket.Close()
		control.refuse(encodeSOCKSFailure(err))
		return
	}
	a := &association{server: s, socket: socket, stream: stream, clientIP: convertAddress(control.RemoteAddr()).Addr()}
	a.clientPort.Store(uint32(clientPort))
	var relays sync.WaitGroup
	relays.Go(a.sendFrames)
	relays.Go(func() {
		a.receiveFrames()
		control.reset()
	})
	_ = control.SetReadDeadline(time.Time{})
	if _, err := control.Write(encodeSOCKSReply(socksSucceeded, convertAddress(socket.LocalAddr()))); err == nil {
		_, _ = io.Copy(io.Discard, control)
	}
	// The gateway answers the stream's EOF with its own, which ends the flow cleanly.
	_ = socket.Close()
	_ = stream.SetDeadline(time.Now().Add(client.DiscardTimeout))
	relays.Wait()
	_ = stream.Close()
}

// parseSOCKSDatagram reports whether datagram is well-formed and not a fragment.
func parseSOCKSDatagram(datagram []byte) (udpframe.Frame, bool) {
	rest, hasPrefix := bytes.CutPrefix(datagram, []byte(datagramPrefix))
	buffer := bytes.NewBuffer(rest)
	reader := socksReader{stream: buffer}
	target := reader.readTarget()
	return udpframe.Frame{Host: target.Host, Port: target.Port, Payload: buffer.Bytes()}, hasPrefix && reader.err == nil
}

// sendFrames blocks while the flow is backed up, so the socket's receive buffer drops the excess.
func (a *association) sendFrames() {
	var encoded []byte
	for datagram := make([]byte, maxDatagramSize); ; {
		size, source, err := a.socket.ReadFromUDPAddrPort(datagram)
		if errors.Is(err, net.ErrClosed) {
			_ = a.stream.CloseWrite()
			return
		} else if err != nil {
			continue
		}
		frame, isValid := parseSOCKSDatagram(datagram[:size])
		if encoded, err = frame.Append(encoded[:0]); err != nil || !isValid || !a.acceptSource(source) {
			a.server.droppedDatagramCount.Add(1)
		} else if _, err := a.stream.Write(encoded); err != nil {
			return
		}
	}
}

func (a *association) acceptSource(source netip.AddrPort) bool {
	port := uint32(source.Port())
	return source.Addr().Unmap() == a.clientIP && (a.clientPort.CompareAndSwap(0, port) || a.clientPort.Load() == port)
}

func (a *association) receiveFrames() {
	datagram := []byte(datagramPrefix)
	for reader := udpframe.NewReader(a.stream); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		if sourceIP, err := netip.ParseAddr(frame.Host); err == nil {
			datagram = appendSOCKSAddress(datagram[:len(datagramPrefix)], netip.AddrPortFrom(sourceIP, frame.Port))
			datagram = append(datagram, frame.Payload...)
			_, _ = a.socket.WriteToUDPAddrPort(datagram, netip.AddrPortFrom(a.clientIP, uint16(a.clientPort.Load())))
		}
	}
}
