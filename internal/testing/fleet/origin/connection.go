package origin

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"iter"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

// connection is one accepted socket.
type connection struct {
	server *Server
	socket machine.Socket
	source netip.Addr
	timer  machine.Timer[*connection]
	// exchange is nil until the whole tag has arrived.
	exchange  *Exchange
	tag       [checker.TagSize]byte
	tagLength int
	// tagReads holds the read of each byte of tag.
	tagReads [checker.TagSize]uploadRead
	report   reportDecoder
	// clock is nil without a Proxy. referenceTimes holds the creation time of each reference without a reportReceipt.
	clock          *proxyClock
	referenceTimes []machine.Time

	// unsentReference is the part of a reference that the socket has not accepted.
	unsentReference  []byte
	writtenBytes     int64
	hasPeerClosed    bool
	hasEOF           bool
	isWriteBlocked   bool
	shouldCloseWrite bool
	shouldReset      bool
	isWriteClosed    bool
	isReleased       bool
}

// uploadRead holds the times of one read of upload bytes.
type uploadRead struct {
	serverTime machine.Time
	// proxyTime and drainTime are those of the reportData that carried the bytes, and zero without a Proxy.
	proxyTime, drainTime machine.Time
}

// HandleSocketEvents implements machine.SocketHandler.
func (c *connection) HandleSocketEvents(now machine.Time, events machine.SocketEvents) {
	c.hasPeerClosed = c.hasPeerClosed || events&(machine.PeerClosed|machine.Failed) != 0
	c.isWriteBlocked = c.isWriteBlocked && events&machine.Writable == 0
	if events&(machine.Readable|machine.Failed) != 0 {
		c.drainSocket(now) // Bytes that arrived before a reset count as read.
	}
	if events&machine.Failed != 0 {
		c.handleFailure(now)
	}
	if c.exchange != nil && !c.isReleased {
		c.scheduleResponses(now)
		c.sendResponses(now)
	}
}

func (c *connection) releaseSocket(release func()) {
	if !c.isReleased {
		c.isReleased = true
		delete(c.server.untagged, c)
		c.server.timers.Cancel(&c.timer)
		release()
		if c.server.usesProxy() && c.exchange != nil {
			c.exchange.Monitor.RecordProxyClose()
			c.exchange.deleteIfEvaluated()
		}
	}
}

// readResidualBytes yields the bytes that a failed socket received before its reset, as successive prefixes of buffer.
func readResidualBytes(socket machine.Socket, buffer []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for canRead := true; canRead; {
			count, _ := socket.Read([][]byte{buffer})
			canRead = count > 0 && yield(buffer[:count])
		}
	}
}

func (c *connection) handleFailure(now machine.Time) {
	if c.isReleased {
		return
	}
	for data := range readResidualBytes(c.socket, c.server.readBuffers[0]) {
		if c.receiveBytes(now, data); c.isReleased {
			return
		}
	}
	if c.server.usesProxy() {
		c.server.hasLostReports = true
		c.server.recorder.RecordInvalid("a connection from the origin proxy ended before its last report")
		if c.exchange != nil {
			c.exchange.Monitor.RecordProxyLoss()
		}
	}
	c.releaseSocket(c.socket.Reset)
}

func (c *connection) drainSocket(now machine.Time) {
	for !c.isReleased && (!c.hasEOF || c.server.usesProxy()) {
		count, err := c.socket.Read(c.server.readBuffers)
		switch {
		case err == nil:
			c.receiveBytes(now, c.server.readBuffers[0][:count])
			if count < readBufferSize && !c.hasPeerClosed {
				return
			}
		case errors.Is(err, machine.ErrWouldBlock):
			return
		case errors.Is(err, io.EOF) && !c.server.usesProxy():
			c.receiveEOF(now)
		default:
			c.handleFailure(now)
		}
	}
}

func (c *connection) receiveBytes(now machine.Time, data []byte) {
	if c.server.usesProxy() {
		c.receiveReports(now, data)
	} else {
		c.receiveUpload(now, data)
	}
}

func (c *connection) recordUpload(read uploadRead, data []byte) {
	if c.server.usesProxy() {
		c.clock.recordMessageToProxy(c.exchange.Monitor.GetOpenTime(), read.proxyTime)
		c.exchange.Monitor.RecordProxyRead(read.serverTime, c.clock.getMinTime(read.drainTime), c.clock.estimateTime(read.proxyTime), data)
	} else {
		c.exchange.Monitor.Upload.RecordReceive(read.serverTime, data)
	}
}

// recordPartialTag counts the bytes of an incomplete tag as progress, if only one unconnected flow starts with them.
// It runs at each read, because the flow may end at its sender long before the connection does.
func (c *connection) recordPartialTag() {
	var matches []*checker.FlowMonitor
	for tag, exchange := range c.server.exchanges {
		if exchange.connection == nil && exchange.Monitor.Upload.HasPendingBytes() && bytes.HasPrefix(binary.BigEndian.AppendUint32(nil, tag), c.tag[:c.tagLength]) {
			matches = append(matches, exchange.Monitor)
		}
	}
	if len(matches) != 1 {
		return
	}
	for _, read := range c.tagReads[:c.tagLength] {
		matches[0].Upload.RecordProgress(read.serverTime)
		if c.server.usesProxy() {
			c.clock.recordMessageToProxy(matches[0].GetOpenTime(), read.proxyTime)
			matches[0].RecordProxyProgress(c.clock.estimateTime(read.proxyTime))
		}
	}
}

func (c *connection) receiveUpload(now machine.Time, data []byte) {
	read := uploadRead{serverTime: now, proxyTime: c.report.time, drainTime: c.report.drainTime}
	if c.exchange == nil {
		count := copy(c.tag[c.tagLength:], data)
		for index := range count {
			c.tagReads[c.tagLength+index] = read
		}
		if c.tagLength += count; c.tagLength < checker.TagSize {
			c.recordPartialTag()
			return
		}
		if c.exchange = c.server.claimExchange(now, binary.BigEndian.Uint32(c.tag[:])); c.exchange == nil {
			c.releaseSocket(c.socket.Reset)
			return
		}
		c.exchange.connection = c
		delete(c.server.untagged, c)
		c.exchange.Monitor.RecordSource(c.exchange.Session, c.source)
		for index, tagRead := range c.tagReads { // Each byte is progress at its own time.
			c.recordUpload(tagRead, c.tag[index:index+1])
		}
		data = data[count:]
	}
	c.recordUpload(read, data)
}

func (c *connection) receiveEOF(now machine.Time) {
	c.hasEOF = true
	if c.exchange == nil {
		if c.tagLength > 0 {
			c.server.recorder.RecordUnattributedViolation(now, checker.SilentTruncations, "EOF within a flow's first bytes")
		} else {
			c.server.emptyEOFCount++
		}
		c.releaseSocket(c.socket.Reset)
		return
	}
	upload := &c.exchange.Monitor.Upload
	upload.RecordEOF(now)
	if upload.HasPendingBytes() {
		c.releaseSocket(c.socket.Reset)
	}
}

// scheduleResponses starts the delay of each request that has become complete.
func (c *connection) scheduleResponses(now machine.Time) {
	receivedBytes := c.exchange.Monitor.Upload.GetReceivedBytes()
	for index := range c.exchange.requests {
		request := &c.exchange.requests[index]
		if receivedBytes < request.EndOffset || (request.EndsWithEOF && !c.hasEOF) {
			return
		}
		if request.responseTime == 0 {
			request.responseTime = now.Add(request.Delay)
			c.server.host.Wake()
			if observe := c.exchange.OnRequest; observe != nil {
				observe(now, request.responseTime, request.EndOffset)
			}
		}
	}
}

// sendResponses starts the due responses in order and writes as much as the socket accepts.
func (c *connection) sendResponses(now machine.Time) {
	exchange := c.exchange
	for !c.shouldReset && len(exchange.requests) > 0 && exchange.requests[0].responseTime != 0 {
		request := exchange.requests[0]
		if request.responseTime > now {
			c.server.timers.ScheduleEarlier(&c.timer, request.responseTime)
			break
		}
		exchange.Monitor.Download.RecordSend(now, request.ResponseBytes)
		exchange.requests, c.shouldCloseWrite, c.shouldReset = exchange.requests[1:], request.ResponseEndsWithEOF, request.ResponseEndsWithReset
	}
	if err := c.writePendingBytes(now); err != nil {
		c.handleFailure(now)
	}
	c.sampleAcknowledged(now)
}

// stallSampleInterval is the period at which a stalled download's socket is inspected.
const stallSampleInterval = 500 * time.Millisecond

// sampleAcknowledged tells the checker whether the bytes of a stalled download have reached the gateway.
func (c *connection) sampleAcknowledged(now machine.Time) {
	download := &c.exchange.Monitor.Download
	if c.isReleased || c.server.usesProxy() || !download.HasPendingBytes() {
		return
	}
	if download.GetStall(now) >= stallSampleInterval {
		if byteCount, err := c.socket.GetUnacknowledgedBytes(); err == nil {
			download.RecordAcknowledged(now, c.writtenBytes-int64(byteCount))
		}
	}
	c.server.timers.ScheduleEarlier(&c.timer, now.Add(stallSampleInterval))
}

// prepareOutput returns the next response bytes, or a reference to all that are pending.
func (c *connection) prepareOutput(now machine.Time) []byte {
	download := &c.exchange.Monitor.Download
	pendingBytes := download.GetSentBytes() - c.writtenBytes
	if !c.server.usesProxy() {
		return download.Payload.GetBytes(c.writtenBytes, pendingBytes)
	}
	if len(c.unsentReference) == 0 {
		c.unsentReference = appendReference(nil, download.Payload.GetSeedAt(c.writtenBytes), pendingBytes)
		c.writtenBytes += pendingBytes
		c.referenceTimes = append(c.referenceTimes, now)
	}
	return c.unsentReference
}

func (c *connection) writePendingBytes(now machine.Time) error {
	download, buffers := &c.exchange.Monitor.Download, c.server.writeBuffers
	for c.writtenBytes < download.GetSentBytes() || len(c.unsentReference) > 0 {
		if c.isWriteBlocked {
			return nil
		}
		data := c.prepareOutput(now)
		buffers[0] = data
		count, err := c.socket.Write(buffers)
		if err != nil && !errors.Is(err, machine.ErrWouldBlock) {
			return err
		}
		if c.server.usesProxy() {
			c.unsentReference = data[count:]
		} else {
			c.writtenBytes += int64(count)
		}
		c.isWriteBlocked = count < len(data)
	}
	if c.shouldReset {
		return c.resetConnection(now)
	}
	// A proxy still has reports to send after the last response.
	if isComplete := c.hasEOF && len(c.exchange.requests) == 0; isComplete && !c.server.usesProxy() {
		c.releaseSocket(c.socket.Close)
	} else if (isComplete || c.shouldCloseWrite) && !c.isWriteClosed {
		c.isWriteClosed = true
		return c.socket.CloseWrite()
	}
	return nil
}

// resetConnection ends the flow as the scenario asks. A Proxy resets at a reference without bytes.
func (c *connection) resetConnection(now machine.Time) error {
	if c.isWriteClosed {
		return nil
	}
	c.isWriteClosed = true
	if c.exchange.Monitor.RecordOriginReset(); !c.server.usesProxy() {
		c.releaseSocket(c.socket.Reset)
		return nil
	}
	c.prepareOutput(now)
	return c.writePendingBytes(now)
}
