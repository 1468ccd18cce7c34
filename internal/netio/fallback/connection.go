package fallback

import (
	"errors"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	inputBufferSize = 16 << 10
	// maxOutputBytes bounds a connection's queue. Further datagrams are dropped, as by a full router queue.
	maxOutputBytes = 32 << 10
)

// connection carries the datagrams of one peer.
type connection struct {
	carrier *carrier
	peer    netip.AddrPort
	// socket is nil before the connection is established and after it has ended.
	socket        machine.Socket
	input, output []byte
	backlog       backlogLimiter
	overhead      overheadMeter
	// vector is the argument of the socket's calls. As a field it needs no allocation.
	vector     [1][]byte
	expiryTime machine.Time
	// inputTime and outputTime are those of the last datagrams, and peerProbeTime that of a relay's last probe.
	inputTime, outputTime, peerProbeTime machine.Time
	// token identifies a sender's newest attachment on the connection.
	token wire.AttachToken
	// probeTime is when a sender next tests whether the relay answers over UDP.
	probeTime     machine.Time
	probeInterval time.Duration
	// isAttached is set once the relay has admitted the sender. Only then does input postpone expiryTime.
	isAttached                          bool
	isReadable, isWriteBlocked, isReady bool
	// request is a sender's newest request, until any datagram arrives. At dialTime the sender repeats it on a new socket.
	request  []byte
	dialTime machine.Time
	// cancelDial is set while a socket is being established.
	cancelDial func()
}

func (c *connection) attachSocket(socket machine.Socket) {
	c.socket = socket
	socket.SetHandler(c)
	c.carrier.markReady(c)
}

// HandleSocketEvents implements machine.SocketHandler.
func (c *connection) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) {
	c.isReadable = c.isReadable || events&(machine.Readable|machine.Failed) != 0
	c.isWriteBlocked = c.isWriteBlocked && events&machine.Writable == 0
	c.carrier.markReady(c)
}

func (c *connection) enqueueDatagram(datagram []byte) {
	if c.outputTime = c.carrier.now; c.enqueueFrame(datagram) {
		c.overhead.counted.SentBytes += getCountedSize(datagram)
	}
}

// enqueueFrame returns false if it drops datagram.
func (c *connection) enqueueFrame(datagram []byte) bool {
	if c.socket == nil || !c.admitFrame(lengthSize+len(datagram)) {
		return false
	}
	c.output = appendFrame(c.output, datagram)
	c.carrier.markReady(c)
	return true
}

// readDatagrams reads once, so that a fast peer cannot monopolize the event loop.
func (c *connection) readDatagrams(now machine.Time) {
	if c.socket == nil || !c.isReadable {
		return
	}
	if c.input == nil {
		c.input = make([]byte, 0, inputBufferSize)
	}
	c.vector[0] = c.input[len(c.input):cap(c.input)]
	count, err := c.socket.Read(c.vector[:])
	if errors.Is(err, machine.ErrWouldBlock) {
		c.isReadable = false
		return
	}
	var rest []byte
	if err == nil {
		rest, err = parseFrames(c.input[:len(c.input)+count], func(datagram []byte) { c.carrier.deliverDatagram(now, c, datagram) })
	}
	if err != nil {
		c.releaseSocket()
		return
	}
	c.input = append(c.input[:0], rest...)
}

func (c *connection) flushOutput() {
	if c.socket == nil || c.isWriteBlocked || len(c.output) == 0 {
		return
	}
	c.vector[0] = c.output
	count, err := c.socket.Write(c.vector[:])
	if err != nil && !errors.Is(err, machine.ErrWouldBlock) {
		c.releaseSocket()
		return
	}
	c.output = append(c.output[:0], c.output[count:]...)
	c.isWriteBlocked = len(c.output) > 0
}

func (c *connection) stopDial() {
	if c.cancelDial != nil {
		c.cancelDial()
		c.cancelDial = nil
	}
}

// releaseSocket ends the connection. Its table entry remains until expiryTime, so that a sender can repeat its request.
func (c *connection) releaseSocket() {
	c.stopDial()
	if c.socket != nil {
		c.reportOverhead(0)
		c.socket.Reset()
	}
	*c = connection{carrier: c.carrier, peer: c.peer, isReady: c.isReady, expiryTime: c.expiryTime, request: c.request, dialTime: c.dialTime}
}
