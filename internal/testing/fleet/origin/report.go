package origin

import (
	"encoding/binary"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
)

// A Proxy sends a Server a sequence of reports: a kind byte, the proxy's 64-bit time and a 64-bit value.
const (
	// reportData precedes as many upload bytes as its value.
	reportData byte = iota
	// reportEOF ends the upload.
	reportEOF
	// reportReceipt answers one reference. It holds the total length of those that the proxy has received.
	reportReceipt
	// reportClose is the last report. The gateway's connection was closed or reset.
	reportClose
	// reportDrain holds a time at which the gateway's connection had delivered no byte of a later reportData.
	reportDrain

	reportHeaderSize = 17
)

// ReportTimeout bounds the wait for a Proxy's reports after drain_end_s. Paths between machines have had round trips of 100 s.
const ReportTimeout = 120 * time.Second

func appendReportHeader(buffer []byte, kind byte, now machine.Time, value int64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(append(buffer, kind), uint64(now)), uint64(value))
}

// reportDecoder holds the report that a connection is reading.
type reportDecoder struct {
	header       [reportHeaderSize]byte
	headerLength int
	// time and drainTime are on the proxy's clock.
	time, drainTime machine.Time
	// unreadBytes of a reportData precede the next header.
	unreadBytes int
}

func (c *connection) receiveReports(now machine.Time, data []byte) {
	for report := &c.report; len(data) > 0 && !c.isReleased; {
		count := min(report.unreadBytes, len(data))
		if count > 0 {
			report.unreadBytes -= count
			c.receiveUpload(now, data[:count])
		} else {
			count = copy(report.header[report.headerLength:], data)
			if report.headerLength = (report.headerLength + count) % reportHeaderSize; report.headerLength == 0 {
				c.handleReport(now)
			}
		}
		data = data[count:]
	}
}

func (c *connection) handleReport(now machine.Time) {
	report := &c.report
	report.time = machine.Time(binary.BigEndian.Uint64(report.header[1:]))
	c.clock.recordMessageFromProxy(report.time, now)
	switch value := int64(binary.BigEndian.Uint64(report.header[9:])); report.header[0] {
	case reportData:
		report.unreadBytes = int(value)
	case reportEOF:
		c.receiveEOF(now)
	case reportReceipt:
		c.clock.recordMessageToProxy(c.referenceTimes[0], report.time)
		c.referenceTimes = c.referenceTimes[1:]
		c.exchange.Monitor.RecordProxyReceipt(c.clock.estimateTime(report.time), value)
	case reportDrain:
		report.drainTime = machine.Time(value)
	case reportClose:
		if c.exchange != nil {
			// From now on the hop delays no response: the system can end a wait only with an error.
			c.exchange.Monitor.RecordProxyReceipt(c.clock.estimateTime(report.time), math.MaxInt64)
		}
		c.releaseSocket(c.socket.Reset)
	}
}

// IsAwaitingReports reports whether the evaluation of an ended flow depends on reports that may be in transit,
// or on a connection that the proxy may still be dialing.
func (s *Server) IsAwaitingReports() bool { return s.lacksReports(true) }

// lacksReports is IsAwaitingReports. mayConnect is false if no further flow's first bytes can arrive.
func (s *Server) lacksReports(mayConnect bool) bool {
	for _, exchange := range s.exchanges {
		if exchange.Monitor.IsEndDeferred() && (exchange.connection != nil || (mayConnect && exchange.Monitor.HasSuspectUpload())) {
			return true
		}
	}
	return false
}

// finishReports evaluates the deferred flows. Unless a connection was lost, it assumes that the proxy has read nothing more.
// The proxy itself reports an incomplete dial.
func (s *Server) finishReports() {
	if s.lacksReports(len(s.untagged) > 0) {
		s.recorder.RecordInvalid("the origin proxy's reports of an ended flow did not arrive")
	}
	for index := range s.hasConnected { // The order of serial numbers keeps the incidents reproducible.
		if exchange := s.exchanges[uint32(index+1)*tagMultiplier]; exchange != nil && s.hasLostReports {
			exchange.Monitor.RecordProxyLoss()
		} else if exchange != nil {
			exchange.Monitor.RecordProxyClose()
		}
	}
}
