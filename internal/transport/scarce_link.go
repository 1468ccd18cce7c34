package transport

import (
	"cmp"
	"time"
)

// A delay that all paths share usually comes from the user's link. While capacity is scarce, every relay has a queue and
// windows are small, so that conclusion is often wrong, and the link's estimate would stay at the rate of the overload.
const (
	// maxCertainBacklog bounds the part of a common queue that a relay's underestimated rate can hide.
	maxCertainBacklog = 50 * time.Millisecond
	// maxRestoreGain bounds the queue that one message builds on a link that really is slow.
	maxRestoreGain = 8
)

// getCertainBacklog returns the delay that is not the user's link's, for a packet that met relayBacklog at its relay's pacer.
func (s *Session) getCertainBacklog(relayBacklog time.Duration) time.Duration {
	if s.Resources.IsCapacityScarce {
		return relayBacklog
	}
	return min(relayBacklog, maxCertainBacklog)
}

// saveAmpleBandwidth precedes each sample of the user's link.
func (s *Session) saveAmpleBandwidth() {
	if s.Resources.IsCapacityScarce {
		s.rate.ampleBandwidth = cmp.Or(s.rate.ampleBandwidth, s.rate.access.GetBandwidth())
	}
}

// restoreAmpleBandwidth runs at the start of a message, and undoes the reductions that were made while capacity was scarce.
func (c *rateControl) restoreAmpleBandwidth() {
	bandwidth := c.access.GetBandwidth()
	if restored := min(c.ampleBandwidth, maxRestoreGain*bandwidth); restored > 2*bandwidth {
		c.access.Reset(restored)
	}
	if c.ampleBandwidth <= maxRestoreGain*bandwidth {
		c.ampleBandwidth = 0
	}
}
