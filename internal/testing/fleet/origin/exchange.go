package origin

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
)

// Request tells the origin how to answer a part of the upload.
type Request struct {
	// EndOffset is the upload offset at which the request is complete.
	EndOffset     int64
	ResponseBytes int64
	// Delay runs from the complete request to its response.
	Delay time.Duration
	// EndsWithEOF and ResponseEndsWithEOF make EOF the delimiter of the request or the response.
	EndsWithEOF, ResponseEndsWithEOF bool
	// ResponseEndsWithReset resets the connection once ResponseBytes have been written.
	ResponseEndsWithReset bool

	responseTime machine.Time
}

// Exchange is the origin's side of one flow.
type Exchange struct {
	// Monitor and Session must be set before the flow is opened.
	Monitor *checker.FlowMonitor
	Session *checker.SessionMonitor
	// Tag must be the first bytes of the upload.
	Tag uint32
	// OnRequest, unless nil, is called when the Request with endOffset is complete.
	OnRequest func(now, responseTime machine.Time, endOffset int64)

	server     *Server
	requests   []Request
	connection *connection
	isReleased bool
}

// NewExchange announces one flow.
func (s *Server) NewExchange() *Exchange {
	s.hasConnected = append(s.hasConnected, false)
	exchange := &Exchange{Tag: uint32(len(s.hasConnected)) * tagMultiplier, server: s}
	s.exchanges[exchange.Tag] = exchange
	return exchange
}

// AddRequest announces a request before its bytes are sent.
func (e *Exchange) AddRequest(request Request) { e.requests = append(e.requests, request) }

func (e *Exchange) drainConnection(now machine.Time) {
	if e.connection != nil && e.Monitor.Upload.HasPendingBytes() {
		e.connection.HandleSocketEvents(now, machine.Readable)
	}
}

// CheckDelivered compares the system's count for an ended flow with the bytes that the origin's kernel has received so far.
func (e *Exchange) CheckDelivered(now machine.Time, deliveredBytes int64, endedCleanly bool) {
	e.drainDelivered(now, deliveredBytes)
	e.Monitor.CheckDelivered(now, deliveredBytes, endedCleanly)
}

// SampleDelivered is CheckDelivered for an open flow. It records only an overcount, and nothing with a Proxy, whose reports are late.
func (e *Exchange) SampleDelivered(now machine.Time, deliveredBytes int64) {
	isAhead := func() bool {
		return deliveredBytes > max(e.Monitor.Upload.GetReceivedBytes(), checker.TagSize-1) && !e.Monitor.IsResetByOrigin()
	}
	if e.server.usesProxy() || !isAhead() {
		return
	}
	if e.drainDelivered(now, deliveredBytes); isAhead() {
		e.Monitor.CheckDelivered(now, deliveredBytes, false)
	}
}

func (e *Exchange) drainDelivered(now machine.Time, deliveredBytes int64) {
	if e.connection == nil && deliveredBytes > 0 && !e.server.usesProxy() {
		e.server.drainUntagged(now)
	}
	e.drainConnection(now)
}

// Release reads what has arrived for the flow, then stops accepting a connection for it
// unless its evaluation waits for the reports of a Proxy.
func (e *Exchange) Release(now machine.Time) {
	e.drainConnection(now)
	if e.isReleased = true; e.Monitor.Upload.GetSentBytes() == 0 {
		e.server.emptyFlowCount++
	}
	e.deleteIfEvaluated()
}

func (e *Exchange) deleteIfEvaluated() {
	if e.isReleased && !e.Monitor.IsEndDeferred() {
		delete(e.server.exchanges, e.Tag)
	}
}
