package link

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/prefetch"
)

// packetPrefetchBytes covers a packet's header.
const packetPrefetchBytes = 64

// SetHandlerMemory names two ranges that the host's machine reads in most calls, so that they are prefetched.
func (h *Host) SetHandlerMemory(first, second []byte) { h.handlerMemory = [2][]byte{first, second} }

func prefetchPacket(p *packet) {
	if p != nil {
		prefetch.LoadElements(prefetch.GetBytes(p)[:packetPrefetchBytes])
	}
}

func (h *Host) listLines() [4]*delayLine {
	return [...]*delayLine{&h.uplink.direct, &h.uplink.operator, &h.downlink.direct, &h.downlink.operator}
}

// prefetchDue loads the memory that h points to and that a run before limit reads.
func (h *Host) prefetchDue(limit machine.Time) {
	for _, line := range h.listLines() {
		if line.deadline < limit {
			prefetchPacket(line.packets.GetHead())
		}
	}
	if h.uplink.getDeadline() < limit {
		prefetch.LoadValue(h.nat.lastMapping)
	}
	if min(h.handlerDeadline, h.downlink.getDeadline()) < limit {
		for _, memory := range h.handlerMemory {
			prefetch.LoadElements(memory)
		}
		prefetchPacket(h.uplink.queue.GetTail())
	}
}

// prefetchIndirect loads the memory that the results of prefetchDue point to.
func (h *Host) prefetchIndirect(limit machine.Time) {
	for _, line := range h.listLines() {
		if line.deadline >= limit {
			continue
		}
		due := line.packets.GetHead()
		prefetch.LoadElements(due.payload[:due.size])
		prefetchPacket(due.next)
		prefetchPacket(due.nextQueued)
		if line == &h.uplink.direct || line == &h.uplink.operator {
			h.nat.permissions.Prefetch(due.peer)
			if used := h.nat.lastMapping; used != nil {
				if endpoint, canPrefetch := used.endpoint.(interface{ Prefetch() }); canPrefetch {
					endpoint.Prefetch()
				}
			}
		}
	}
}
