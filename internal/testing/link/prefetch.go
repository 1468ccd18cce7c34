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

func (p *pipe) prefetchHeaders(limit machine.Time) {
	for index := range p.lines {
		if line := &p.lines[index]; line.deadline < limit {
			prefetchPacket(line.packets.GetHead())
		}
	}
}

// prefetchDue loads the memory that h points to and that a run before limit reads.
func (h *Host) prefetchDue(limit machine.Time) {
	h.uplink.prefetchHeaders(limit)
	h.downlink.prefetchHeaders(limit)
	if h.uplink.getDeadline() < limit {
		prefetch.LoadValue(h.firstPort.ipv4.lastMapping)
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
	for _, direction := range [...]*pipe{&h.uplink, &h.downlink} {
		for _, line := range direction.lines {
			if line.deadline >= limit {
				continue
			}
			due := line.packets.GetHead()
			prefetch.LoadElements(due.payload[:due.size])
			prefetchPacket(due.next)
			prefetchPacket(due.nextQueued)
			if direction == &h.uplink {
				h.firstPort.ipv4.prefetchMapping(due.peer)
			}
		}
	}
}

func (n *nat) prefetchMapping(peer peerKey) {
	n.permissions.Prefetch(peer)
	if used := n.lastMapping; used != nil {
		if endpoint, canPrefetch := used.endpoint.(interface{ Prefetch() }); canPrefetch {
			endpoint.Prefetch()
		}
	}
}
