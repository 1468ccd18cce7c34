//go:build !portable

package netio

import (
	"cmp"
	"fmt"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// eventSource is the owner of a descriptor that is registered with the poller.
type eventSource interface {
	// handleEvents processes a mask of epoll events.
	handleEvents(mask uint32)
	// release closes the source because the loop stops.
	release()
}

// registration is a slot of the poller's table. An event carries the slot's index
// and generation, so an event of a closed descriptor never reaches its successor.
type registration struct {
	source     eventSource
	generation int32
}

// descriptor is a registered file descriptor.
type descriptor struct {
	fd        int
	slotIndex int32
}

// poller is the epoll-based part of a Loop.
type poller struct {
	waiter
	registrations   []registration
	freeSlotIndexes []int32
	sendQueue       *sendQueue
	receiveBatch    *receiveBatch
	// vectors is scratch space for one TCP call.
	vectors []unix.Iovec
	// backloggedListeners holds the listeners that may have left connections in their queues.
	backloggedListeners map[*tcpListener]bool
	windowBudget        windowBudget
	ports               portRange
	// getTCPInfo is replaced by tests, which cannot advance the kernel's clock.
	getTCPInfo func(fd, level, option int) (*unix.TCPInfo, error)
	tcpInfo    unix.TCPInfo
	// connectQueues is used while ports is zero. The head of each queue is in its connect call.
	connectQueues map[netip.AddrPort][]*connectAttempt
}

func (p *poller) open(loop *Loop) error {
	p.sendQueue = newSendQueue(&loop.counters)
	p.receiveBatch = newReceiveBatch(loop.config)
	p.backloggedListeners = map[*tcpListener]bool{}
	windowBytes := cmp.Or(loop.config.ReadWindowBytes, defaultReadWindowBytes)
	p.windowBudget, p.getTCPInfo = windowBudget{windowBytes, windowBytes}, p.readTCPInfo
	p.ports, p.connectQueues = getPortRange(), map[netip.AddrPort][]*connectAttempt{}
	if err := p.waiter.open(loop); err != nil {
		p.waiter.close()
		return fmt.Errorf("create event loop: %w", err)
	}
	return nil
}

// register starts the delivery of fd's events to source. It closes fd on failure.
func (p *poller) register(fd int, mask uint32, source eventSource) (descriptor, error) {
	if len(p.freeSlotIndexes) == 0 {
		p.freeSlotIndexes = append(p.freeSlotIndexes, int32(len(p.registrations)))
		p.registrations = append(p.registrations, registration{})
		p.events = append(p.events, unix.EpollEvent{})
	}
	lastIndex := len(p.freeSlotIndexes) - 1
	registered := descriptor{fd, p.freeSlotIndexes[lastIndex]}
	if err := p.controlEpoll(unix.EPOLL_CTL_ADD, registered, mask); err != nil {
		_ = unix.Close(fd)
		return descriptor{}, err
	}
	p.freeSlotIndexes = p.freeSlotIndexes[:lastIndex]
	p.registrations[registered.slotIndex].source = source
	return registered, nil
}

func (p *poller) controlEpoll(operation int, registered descriptor, mask uint32) error {
	event := unix.EpollEvent{Events: mask, Fd: registered.slotIndex, Pad: p.registrations[registered.slotIndex].generation}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epollFD, operation, registered.fd, &event))
}

// closeDescriptor frees the slot and closes the descriptor, which removes it from the epoll set.
func (p *poller) closeDescriptor(registered descriptor) {
	slot := &p.registrations[registered.slotIndex]
	*slot = registration{generation: slot.generation + 1}
	p.freeSlotIndexes = append(p.freeSlotIndexes, registered.slotIndex)
	_, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(registered.fd), 0, 0)
}

func (p *poller) dispatchEvents() {
	for _, event := range p.events[:p.eventCount] {
		if event.Fd == interruptSlotIndex {
			continue
		}
		if slot := p.registrations[event.Fd]; slot.generation == event.Pad {
			p.loop.readClock()
			slot.source.handleEvents(event.Events)
		}
	}
}

// isDrained reports whether dispatchEvents has handled every TCP event that preceded the last wait.
func (p *poller) isDrained() bool { return len(p.backloggedListeners) == 0 }

func (p *poller) getSendBuffer() []byte { return p.sendQueue.reserveBuffer(sendBufferSize) }

func (p *poller) flushSends() { p.sendQueue.flush() }

func (p *poller) close() {
	// With the epoll set closed first, a callback of a released source cannot register another.
	p.waiter.close()
	for index := range p.registrations {
		if source := p.registrations[index].source; source != nil {
			source.release()
		}
	}
}
