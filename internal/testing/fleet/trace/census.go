package trace

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/checker"
	"lirra.example/lirra/internal/testing/fleet/scenario"
)

// source is the end of a session that sealed a packet, or sourceOther for a datagram outside the sessions.
type source uint8

const (
	sourceSender source = iota
	sourceGateway
	sourceOther
	sourceCount
)

var sourcePrefixes = [sourceCount]string{"sender: ", "gateway: ", ""}

// census counts datagrams by source and purpose, one second at a time.
type census struct {
	phases    []checker.RunPhase
	startTime machine.Time
	// current holds the second that ends at endTime.
	current           [sourceCount][purposeCount]struct{ count, wireBytes int }
	endTime           machine.Time
	counts, wireBytes checker.PhaseTotals
}

func newCensus(s *scenario.Scenario, startTime machine.Time) census {
	return census{
		phases: checker.ListRunPhases(s), startTime: startTime, endTime: startTime,
		counts: checker.PhaseTotals{}, wireBytes: checker.PhaseTotals{},
	}
}

func (c *census) addDatagram(now machine.Time, from source, reason purpose, wireSize int) {
	if now >= c.endTime {
		c.flushSecond()
		c.endTime = c.startTime.Add(now.Sub(c.startTime).Truncate(time.Second) + time.Second)
	}
	c.current[from][reason].count++
	c.current[from][reason].wireBytes += wireSize
}

func (c *census) flushSecond() {
	endS := c.endTime.Sub(c.startTime).Seconds()
	for from := range sourceCount {
		for reason, total := range c.current[from] {
			if name := sourcePrefixes[from] + purposeNames[reason]; total.count > 0 {
				c.counts.AddInterval(c.phases, name, scenario.Window{endS - 1, endS}, float64(total.count))
				c.wireBytes.AddInterval(c.phases, name, scenario.Window{endS - 1, endS}, float64(total.wireBytes))
			}
		}
	}
	clear(c.current[:])
}
