package origin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"syscall"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

const (
	// A reference replaces response bytes between a Server and a Proxy: a 32-bit payload seed, then a 64-bit length.
	// A length of 0 stands for a reset.
	referenceSize  = 12
	dialRetryDelay = 250 * time.Millisecond
	// drainInterval bounds the time between two polls of an idle proxy, and so the age of a reportDrain.
	drainInterval = time.Millisecond
	// resetPollInterval is the period of the check whether the server has acknowledged the last report.
	resetPollInterval = 500 * time.Millisecond
)

func appendReference(buffer []byte, seed uint32, length int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer, seed), uint64(length))
}

func getReferenceLength(reference []byte) int64 { return int64(binary.BigEndian.Uint64(reference[4:])) }

// Proxy terminates a gateway's origin connections on the gateway's machine. It
// forwards uploads, EOFs and resets as timestamped reports, and expands the
// references of a Server, so response bytes do not cross the network.
type Proxy struct {
	// DialFailureCount counts the failed dials to a server. Each is retried.
	DialFailureCount int

	lastDialError           error
	readClock, getDrainTime func() machine.Time
	loop                    *netio.Loop
	schedule                func(delay time.Duration, callback func(machine.Time))
	flows                   map[*proxiedFlow]bool
	// handleDrained is nil before Shutdown.
	handleDrained             func()
	readBuffers, writeBuffers [][]byte
	isPolling                 bool
}

// NewProxy returns a proxy whose calls are all made on loop.
func NewProxy(loop *netio.Loop) *Proxy {
	return &Proxy{
		readClock: netio.Now, getDrainTime: loop.GetDrainTime,
		loop: loop, schedule: func(delay time.Duration, callback func(machine.Time)) { loop.Schedule(delay, callback) },
		flows: map[*proxiedFlow]bool{}, readBuffers: [][]byte{make([]byte, readBufferSize)}, writeBuffers: make([][]byte, 1),
	}
}

// ForwardPort forwards each connection to listenAddress over a new connection to serverAddress.
func (p *Proxy) ForwardPort(listenAddress, serverAddress netip.AddrPort) (*netio.Listener, error) {
	if !p.isPolling {
		p.isPolling = true
		p.schedulePoll(0)
	}
	// Only the kernel's timeout applies. Another could abandon a connection that the server has accepted.
	dial := func(done dialCallback) { p.loop.DialTCP(serverAddress, netip.Addr{}, 0, done) }
	return p.loop.ListenTCP(listenAddress, func(now machine.Time, accepted machine.Socket, _ netip.AddrPort) { p.addFlow(now, accepted, dial) })
}

type dialCallback = func(now machine.Time, dialed machine.Socket, err error)

func (p *Proxy) schedulePoll(machine.Time) { p.schedule(drainInterval, p.schedulePoll) }

// CheckDials returns an error if a dial is incomplete. After ReportTimeout, its Server may have evaluated the flow without its reports.
func (p *Proxy) CheckDials() error {
	for flow := range p.flows {
		if flow.server.Socket == nil {
			return errors.Join(errors.New("a dial to an origin was incomplete at the end of the run"), p.lastDialError)
		}
	}
	return nil
}

// addFlow starts reading accepted at once, so that the read times exclude the dial to the server.
func (p *Proxy) addFlow(now machine.Time, accepted machine.Socket, dial func(dialCallback)) {
	flow := &proxiedFlow{proxy: p, dial: dial}
	flow.gateway, flow.server = proxySocket{Socket: accepted, flow: flow}, proxySocket{flow: flow}
	p.flows[flow] = true
	accepted.SetHandler(&flow.gateway)
	// Bytes that arrived before the accept can be older than the next drain time.
	flow.gateway.HandleSocketEvents(now, machine.Readable)
	dial(flow.handleDial)
}

// Shutdown reads and resets the gateways' connections, and calls handleDrained when no report is in transit.
func (p *Proxy) Shutdown(now machine.Time, handleDrained func()) {
	p.handleDrained = handleDrained
	for flow := range p.flows {
		flow.gateway.HandleSocketEvents(now, machine.Readable|machine.Failed)
	}
	p.notifyIfDrained()
}

func (p *Proxy) notifyIfDrained() {
	if p.handleDrained != nil && len(p.flows) == 0 {
		p.handleDrained()
	}
}

// proxySocket is one of the two sockets of a proxiedFlow.
type proxySocket struct {
	// Socket is nil before the dial has completed and after the release.
	machine.Socket
	flow *proxiedFlow
	// input holds the reports or references that are not yet forwarded. Like a Server, the proxy always reads.
	input                                            bytes.Buffer
	hasEOF, hasFailed, isWriteBlocked, isWriteClosed bool
}

// HandleSocketEvents implements machine.SocketHandler.
func (s *proxySocket) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	if s.Socket == nil {
		return
	}
	s.isWriteBlocked = s.isWriteBlocked && events&machine.Writable == 0
	s.hasFailed = s.hasFailed || events&machine.Failed != 0
	for buffers := s.flow.proxy.readBuffers; events&(machine.Readable|machine.Failed) != 0 && !s.hasEOF; {
		count, err := s.Read(buffers)
		s.recordError(err)
		// The bounds of proxyClock need a time that follows the arrival of every byte read.
		now = s.flow.proxy.readClock()
		if s == &s.flow.gateway {
			s.flow.receiveUpload(now, buffers[0][:count], s.hasEOF)
		} else {
			s.flow.receiveReferences(now, buffers[0][:count])
		}
		if err != nil {
			break
		}
	}
	s.flow.forwardInput(now)
}

func (s *proxySocket) releaseSocket(release func(machine.Socket)) {
	if s.Socket != nil {
		release(s.Socket)
		s.Socket = nil
	}
}

func (s *proxySocket) recordError(err error) {
	switch {
	case errors.Is(err, io.EOF):
		s.hasEOF = true
	case err != nil && !errors.Is(err, machine.ErrWouldBlock):
		s.hasFailed = true
	}
}

func (s *proxySocket) canWrite() bool { return s.Socket != nil && !s.isWriteBlocked && !s.hasFailed }

func (s *proxySocket) writeBytes(data []byte) int {
	buffers := s.flow.proxy.writeBuffers
	buffers[0] = data
	count, err := s.Write(buffers)
	s.recordError(err)
	s.isWriteBlocked = count < len(data)
	return count
}

type proxiedFlow struct {
	proxy           *Proxy
	gateway, server proxySocket
	dial            func(dialCallback)
	// partialReference holds the received prefix of the next reference.
	partialReference []byte
	// referencedBytes is the total length of the received references.
	referencedBytes int64
	// expandedBytes of the first reference in server.input have been written.
	expandedBytes int64
	isPolling     bool
}

func (f *proxiedFlow) handleDial(now machine.Time, dialed machine.Socket, err error) {
	if f.proxy.handleDrained != nil && errors.Is(err, syscall.ECONNREFUSED) {
		f.resetSockets() // The Server has exited, so it awaits no report.
		return
	}
	if err != nil {
		f.proxy.DialFailureCount++
		f.proxy.lastDialError = err
		f.proxy.schedule(dialRetryDelay, func(machine.Time) { f.dial(f.handleDial) })
		return
	}
	f.server.Socket = dialed
	dialed.SetHandler(&f.server)
	f.forwardInput(now)
}

func (f *proxiedFlow) addReport(kind byte, now machine.Time, value int64) {
	f.gateway.input.Write(appendReportHeader(f.gateway.input.AvailableBuffer(), kind, now, value))
}

func (f *proxiedFlow) receiveUpload(now machine.Time, data []byte, isEOF bool) {
	if len(data) > 0 {
		f.addReport(reportDrain, now, int64(f.proxy.getDrainTime()))
		f.addReport(reportData, now, int64(len(data)))
		f.gateway.input.Write(data)
	}
	if isEOF {
		f.addReport(reportEOF, now, 0)
	}
}

func (f *proxiedFlow) receiveReferences(now machine.Time, data []byte) {
	if f.gateway.Socket == nil {
		return
	}
	for data = append(f.partialReference, data...); len(data) >= referenceSize; data = data[referenceSize:] {
		f.server.input.Write(data[:referenceSize])
		f.referencedBytes += getReferenceLength(data)
		f.addReport(reportReceipt, now, f.referencedBytes)
	}
	f.partialReference = data
}

func (f *proxiedFlow) forwardInput(now machine.Time) {
	if f.gateway.Socket != nil {
		f.updateGateway(now)
	}
	if reports := &f.gateway.input; reports.Len() > 0 && f.server.canWrite() {
		reports.Next(f.server.writeBytes(reports.Bytes()))
	}
	if f.server.hasFailed {
		f.resetSockets()
	} else if f.gateway.Socket == nil && f.server.Socket != nil {
		f.resetWhenAcknowledged()
	}
}

// updateGateway writes the responses and their EOF, and releases the gateway's socket at its end.
func (f *proxiedFlow) updateGateway(now machine.Time) {
	gateway := &f.gateway
	f.expandReferences()
	if f.server.hasEOF && f.server.input.Len() == 0 && !gateway.isWriteClosed {
		gateway.isWriteClosed = true
		gateway.recordError(gateway.CloseWrite())
	}
	switch {
	case gateway.hasFailed:
		for data := range readResidualBytes(gateway.Socket, f.proxy.readBuffers[0]) {
			f.receiveUpload(f.proxy.readClock(), data, false)
		}
		gateway.releaseSocket(machine.Socket.Reset)
	case gateway.hasEOF && gateway.isWriteClosed:
		gateway.releaseSocket(machine.Socket.Close)
	default:
		return
	}
	f.addReport(reportClose, now, 0)
}

func (f *proxiedFlow) expandReferences() {
	for references := &f.server.input; references.Len() >= referenceSize && f.gateway.canWrite(); {
		payload := checker.NewPayload(binary.BigEndian.Uint32(references.Bytes()))
		if length := getReferenceLength(references.Bytes()); length == 0 {
			f.gateway.hasFailed = true
		} else if f.expandedBytes += int64(f.gateway.writeBytes(payload.GetBytes(f.expandedBytes, length-f.expandedBytes))); f.expandedBytes == length {
			references.Next(referenceSize)
			f.expandedBytes = 0
		}
	}
}

// resetWhenAcknowledged releases the server's socket once its TCP has acknowledged all reports.
func (f *proxiedFlow) resetWhenAcknowledged() {
	if count, err := f.server.GetUnacknowledgedBytes(); err != nil || count+f.gateway.input.Len() == 0 {
		f.resetSockets()
	} else if !f.isPolling {
		f.isPolling = true
		f.proxy.schedule(resetPollInterval, func(now machine.Time) {
			f.isPolling = false
			f.forwardInput(now)
		})
	}
}

func (f *proxiedFlow) resetSockets() {
	f.gateway.releaseSocket(machine.Socket.Reset)
	f.server.releaseSocket(machine.Socket.Reset)
	delete(f.proxy.flows, f)
	f.proxy.notifyIfDrained()
}
