package transport

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// One credit bounds what an end of a session sends beyond the packets that its peer confirms in time. A poll always costs one credit.
// While the credit is low, every packet does except the answers to polls and data, so it is then a congestion window. See docs/control-loop.md.
const (
	// creditInterval is the time that earns one credit.
	creditInterval = time.Second
	// maxCredit covers one probe on each path of a usual window, and reservedCredit.
	maxCredit = 20
	// lowCredit is the level below which data and flow states cost credit too.
	lowCredit = 12
	// reservedCredit is kept from data and probes, for the packets that restart the flows' stall timers.
	reservedCredit = 3
)

// credit counts packets. The zero value is maxCredit.
type credit struct {
	fullAt machine.Time
	// isHeld is set during a creditHold, in which the credit counts as low.
	isHeld bool
}

func (c *credit) get(now machine.Time) float64 {
	return maxCredit - float64(max(c.fullAt.Sub(now), 0))/float64(creditInterval)
}

// getTime returns from when the credit is at least amount.
func (c *credit) getTime(amount float64) machine.Time {
	return c.fullAt.Add(-time.Duration((maxCredit - amount) * float64(creditInterval)))
}

// add adds amount, which may be negative. The credit stays between zero and maxCredit.
func (c *credit) add(now machine.Time, amount float64) {
	c.fullAt = min(max(c.fullAt, now).Add(-time.Duration(amount*float64(creditInterval))), now.Add(maxCredit*creditInterval))
}

func (c *credit) isLow(now machine.Time) bool { return c.isHeld || now < c.getTime(lowCredit) }

// getSpareTime returns from when a packet leaves reservedCredit untouched.
func (c *credit) getSpareTime() machine.Time { return c.getTime(reservedCredit + 1) }

// charge pays for a packet that leaves now.
func (c *credit) charge(now machine.Time, isPoll bool) {
	if isPoll || c.isLow(now) {
		c.add(now, -1)
	}
}

// getDataRoom returns how many data packets the credit admits now.
func (c *credit) getDataRoom(now machine.Time) int {
	if c.isLow(now) {
		return max(int(c.get(now)-reservedCredit), 0)
	}
	return maxTurnPackets
}

// earnArrivalCredit follows each acknowledgment. One that has met no queue earns a bonus.
func (s *Session) earnArrivalCredit(now machine.Time) {
	if now.Sub(s.peer.ackSentAt) <= s.GetBaseRTT()+minCommonQueue {
		s.loop.credit.add(now, 1)
	}
}

// earnCredit returns the cost of a confirmed packet, so the packets that are in a queue cannot multiply.
// A poll earns nothing if its own reply was lost, or if the round trip is too long for any flow.
func (s *Session) earnCredit(now machine.Time, packet *sentPacket) {
	age := now.Sub(packet.sendTime) - packet.queueDelay - minCommonQueue - s.getTurnDelay()
	if age > maxAdmissionRTT {
		return
	}
	if packet.flow == nil || packet.isPoll {
		if age > s.rate.commonRTT.latest {
			return
		}
		if s.loop.hasDueProbe && !s.HasBottleneck() && age <= s.GetBaseRTT() && s.loop.credit.get(now) >= reservedCredit-1 {
			s.requestPoll(now) // Polls on a working path earn the probes of the others.
		}
	}
	s.loop.credit.add(now, 1)
}
