package deployment

import (
	"fmt"
	"time"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/machine"
)

// RestartDelay is the time from the end of a gateway's serving process to the start of the next, as measured with a full cell.
const RestartDelay = 200 * time.Millisecond

// sharedMemory implements hold.Memory.
type sharedMemory struct{ segments []*hold.Segment }

func (m *sharedMemory) CountSegments() int { return len(m.segments) }

func (m *sharedMemory) MapSegment(index int) (*hold.Segment, error) {
	if index == len(m.segments) {
		m.segments = append(m.segments, new(hold.Segment))
	}
	return m.segments[index], nil
}

func (m *sharedMemory) Truncate() error {
	m.segments = nil
	return nil
}

func (*sharedMemory) ReleasePages(data []byte) { clear(data) }

func (m *sharedMemory) clone() *sharedMemory {
	cloned := &sharedMemory{}
	for _, segment := range m.segments {
		cloned.segments = append(cloned.segments, new(hold.Segment))
		*cloned.segments[len(cloned.segments)-1] = *segment
	}
	return cloned
}

// Crash ends the serving process, and starts the next one after delay. Unlike Process.Kill, it leaves the machine's sockets and
// shared memory. OnSystemCall may call it: the ended process's code then runs on, but changes nothing that the next one sees.
func (g *Gateway) Crash(delay time.Duration) {
	if g.Process.IsKilled() || g.serving.hasEnded {
		return
	}
	g.serving.hasEnded, g.memory = true, g.memory.clone()
	for _, endpoint := range g.serving.endpoints {
		endpoint.Close()
	}
	g.kernel.closeUninheritable()
	g.Process.Schedule(delay, func(machine.Time) { g.startServing() })
}

// Upgrade is Crash after an announcement to the senders.
func (g *Gateway) Upgrade(delay time.Duration) {
	g.Post(func(now machine.Time) {
		g.Machine.AnnounceRestart(now)
		g.Post(func(machine.Time) { g.Crash(delay) })
	})
}

// GetSegments returns the shared memory. A test may damage it between Crash and the next process.
func (g *Gateway) GetSegments() []*hold.Segment { return g.memory.segments }

// openTable panics on damage that the test does not expect, because an intact table must always load.
func (g *Gateway) openTable() *hold.Table {
	table, err := hold.Open(g.Process.Now(), g.memory, g.kernel.listInheritedSockets())
	if err != nil && !g.ExpectsDamage {
		panic(fmt.Errorf("open the table of gateway %d: %w", g.ID, err))
	}
	return table
}
