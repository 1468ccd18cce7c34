package fallback

import (
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// A connection's unacknowledged bytes may reach minBacklogBytes plus those that it delivers in backlogDuration.
	// The ten connections of a window share the user's link, so together they start with the initial window of one.
	minBacklogBytes = lengthSize + wire.MaxDatagramSize
	backlogDuration = 2 * time.Second
	// The limit grows only while that duration exceeds the round trip, so it is at least minBacklogRoundTrips of them.
	minBacklogRoundTrips = 2
	// maxExemptSize covers signals, acknowledgments and progress rounds.
	maxExemptSize = wire.MaxDatagramSize / 2
)

// backlogLimiter drops what a connection could not deliver soon. A session's first flight can be ten times
// what a slow link carries. A router would drop that excess, but TCP would deliver it before any later datagram.
type backlogLimiter struct {
	// backlogBytes is an upper bound of the unacknowledged bytes, and was exact at sampleTime.
	backlogBytes int
	sampleTime   machine.Time
	// deliveredBytes sums the acknowledged bytes, and decays with the duration of the limit as its time constant.
	deliveredBytes float64
}

func (l *backlogLimiter) hasRoom(size int) bool {
	return float64(l.backlogBytes+size) <= minBacklogBytes+l.deliveredBytes
}

func (l *backlogLimiter) addSample(now machine.Time, backlogBytes int, minRTT time.Duration) {
	duration := max(backlogDuration, minBacklogRoundTrips*minRTT)
	l.deliveredBytes = l.deliveredBytes*math.Exp(-now.Sub(l.sampleTime).Seconds()/duration.Seconds()) + float64(l.backlogBytes-backlogBytes)
	l.backlogBytes, l.sampleTime = backlogBytes, now
}

// getMinRTT returns zero on systems that do not report it.
func (c *connection) getMinRTT() time.Duration {
	if socket, isMeasured := c.socket.(interface{ GetMinRTT() time.Duration }); isMeasured {
		return socket.GetMinRTT()
	}
	return 0
}

// admitFrame reports whether the connection takes a frame of size bytes, and counts it if so.
func (c *connection) admitFrame(size int) bool {
	if !c.backlog.hasRoom(size) {
		unacknowledgedBytes, _ := c.socket.GetUnacknowledgedBytes() // The next write returns any error again.
		c.backlog.addSample(c.carrier.now, unacknowledgedBytes+len(c.output), c.getMinRTT())
	}
	if len(c.output)+size > maxOutputBytes || size > maxExemptSize && !c.backlog.hasRoom(size) {
		return false
	}
	c.backlog.backlogBytes += size
	return true
}
