package proxy

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	maxDatagramSize = 1 << 16
	maxControlSize  = 64
	// commonDatagramSize is the size up to which a reply is built without an allocation.
	commonDatagramSize = 2048
	// datagramPrefix is the reserved field and the fragment number of an unfragmented datagram.
	datagramPrefix = "\x00\x00\x00"
)

// association carries the datagrams of one UDP ASSOCIATE request.
type association struct {
	server *Server
	socket *net.UDPConn
	// request should name the client's UDP address, but many clients name their destination.
	request wire.Target
	// Datagrams must come from clientIP, the peer of the control connection, and from clientPort, which the first sets.
	clientIP   netip.Addr
	clientPort atomic.Uint32
}

// serveAssociation runs until the control connection or the association ends.
func (s *Server) serveAssociation(control *applicationConn, request wire.Target) {
	if !s.acquireExtraSlot(s.descriptorSlots) {
		control.refuse(encodeSOCKSFailure(syscall.EMFILE))
		return
	}
	defer s.ReleaseDescriptor()
	localAddress := netip.AddrPortFrom(convertAddress(control.LocalAddr()).Addr(), 0)
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(localAddress))
	if err != nil {
		control.refuse(encodeSOCKSFailure(err))
		return
	}
	defer socket.Close()
	netio.EnableArrivalTimes(socket)
	a := &association{server: s, socket: socket, request: request, clientIP: convertAddress(control.RemoteAddr()).Addr()}
	flows, err := s.opener.Associate(s.lifetime, "", a.sendToClient)
	if err != nil {
		control.refuse(encodeSOCKSFailure(err))
		return
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { a.sendFrames(flows) })
	tasks.Go(func() {
		<-flows.Done()
		control.reset()
	})
	_ = control.SetReadDeadline(time.Time{})
	if _, err := control.Write(encodeSOCKSReply(socksSucceeded, convertAddress(socket.LocalAddr()))); err == nil {
		_, _ = io.Copy(io.Discard, control)
	}
	_ = socket.Close()
	tasks.Wait()
}

// parseSOCKSDatagram reports whether datagram is well-formed and not a fragment.
func parseSOCKSDatagram(datagram []byte) (udpframe.Frame, bool) {
	rest, hasPrefix := bytes.CutPrefix(datagram, []byte(datagramPrefix))
	buffer := bytes.NewBuffer(rest)
	reader := socksReader{stream: buffer}
	target := reader.readTarget()
	return udpframe.Frame{Host: target.Host, Port: target.Port, Payload: buffer.Bytes()}, hasPrefix && reader.err == nil
}

// sendFrames runs until the socket is closed, and then closes flows.
func (a *association) sendFrames(flows *client.Association) {
	defer flows.Close()
	for datagram, control := make([]byte, maxDatagramSize), make([]byte, maxControlSize); ; {
		size, controlSize, _, source, err := a.socket.ReadMsgUDPAddrPort(datagram, control)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		// A datagram waits in the socket while the sender is paused.
		arrivalTime, isKnown := netio.ParseArrivalTime(control[:controlSize])
		isExpired := isKnown && time.Since(arrivalTime) > client.MaxDatagramWait
		if frame, isValid := parseSOCKSDatagram(datagram[:size]); !isValid || isExpired || !a.acceptSource(source, frame) || flows.WriteFrame(frame) != nil {
			a.server.droppedDatagramCount.Add(1)
		}
	}
}

func (a *association) acceptSource(source netip.AddrPort, frame udpframe.Frame) bool {
	if source.Addr().Unmap() != a.clientIP {
		return false
	}
	if a.clientPort.Load() == 0 && (source.Port() == a.request.Port || !a.isClientPortRequested(frame)) {
		a.clientPort.Store(uint32(source.Port()))
	}
	return a.clientPort.Load() == uint32(source.Port())
}

// isClientPortRequested reports whether the request names a port of the client, rather than the destination of frame.
func (a *association) isClientPortRequested(frame udpframe.Frame) bool {
	address, _ := netip.ParseAddr(a.request.Host)
	return a.request.Port != 0 && a.request.Port != frame.Port && (address.IsUnspecified() || address.Unmap() == a.clientIP)
}

func (a *association) sendToClient(frame udpframe.Frame) {
	if sourceIP, err := netip.ParseAddr(frame.Host); err == nil {
		datagram := appendSOCKSAddress(append(make([]byte, 0, commonDatagramSize), datagramPrefix...), netip.AddrPortFrom(sourceIP, frame.Port))
		_, _ = a.socket.WriteToUDPAddrPort(append(datagram, frame.Payload...), netip.AddrPortFrom(a.clientIP, uint16(a.clientPort.Load())))
	}
}
