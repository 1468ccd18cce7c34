package egress

import (
	"bytes"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	maxPinnedNameCount = 256
	// nameStateBytes is the memory of a pinnedName with maxAttemptCount addresses per family.
	nameStateBytes = 1 << 10
	// pinTimeout is the idle time after which a name is resolved again. Doing so
	// earlier would move an exchange to a server that does not know of it.
	pinTimeout = 2 * time.Minute
	// An association's datagrams that wait for names are bounded by these limits.
	maxWaitingFrameCount = 256
	maxWaitingBytes      = 256 << 10
)

type waitingFrame struct {
	udpframe.Frame
	arrivedAt time.Time
}

// pinnedName holds the addresses that an association uses for one name.
type pinnedName struct {
	// addresses is indexed like families.
	addresses  [len(families)][]netip.Addr
	isResolved [len(families)]bool
	// sentAt is the time of the last datagram, or of an answer whose datagrams may have expired.
	sentAt  time.Time
	waiting []waitingFrame
}

func (n *pinnedName) isComplete() bool { return !slices.Contains(n.isResolved[:], false) }

// nameTable holds the names of one association. No datagram waits for the name of another.
type nameTable struct {
	mutex        sync.Mutex
	entries      *chargedTable[string, *pinnedName]
	waitingBytes int
}

func getWaitingSize(frame udpframe.Frame) int {
	return max(len(frame.Payload), maxWaitingBytes/maxWaitingFrameCount)
}

func (a *association) sendToName(frame udpframe.Frame) {
	if entry := a.sendOrQueue(frame); entry != nil {
		a.dialer.resolveHost(a.user, wire.Target{Host: frame.Host, Family: a.family}, func(result resolution) { a.storeResolution(entry, result) })
	}
}

// sendOrQueue returns the entry of frame's name if that must be resolved now.
func (a *association) sendOrQueue(frame udpframe.Frame) (created *pinnedName) {
	table, name := &a.names, wire.NormalizeHost(frame.Host)
	table.mutex.Lock()
	defer table.mutex.Unlock()
	entry, found := table.entries.getEntry(name)
	if !found || entry.isComplete() && time.Since(entry.sentAt) > pinTimeout {
		entry = &pinnedName{}
		created = entry
	} else if a.sendToPinnedName(entry, frame) {
		return nil
	}
	// One name takes at most half of the remaining room.
	if size := getWaitingSize(frame); table.waitingBytes+size*(len(entry.waiting)+1) <= maxWaitingBytes && a.socket.memory.acquireAmount(size) {
		frame.Payload = bytes.Clone(frame.Payload)
		entry.waiting, table.waitingBytes = append(entry.waiting, waitingFrame{frame, time.Now()}), table.waitingBytes+size
		table.entries.putEntry(name, entry)
		return created
	}
	return nil
}

// sendToPinnedName sends or drops frame, unless it reports that frame must wait for an answer.
func (a *association) sendToPinnedName(entry *pinnedName, frame udpframe.Frame) (isDone bool) {
	for index, addresses := range entry.addresses {
		if !entry.isResolved[index] {
			return false
		}
		if a.sendDatagram(frame, addresses...) {
			entry.sentAt = time.Now()
			break
		}
	}
	return true
}

func (a *association) storeResolution(entry *pinnedName, result resolution) {
	a.names.mutex.Lock()
	defer a.names.mutex.Unlock()
	index := slices.Index(families[:], result.family)
	entry.addresses[index], entry.isResolved[index] = result.selectAddresses(a.dialer.policy.isAddressAllowed), true
	if len(entry.addresses[index]) > 0 {
		entry.sentAt = time.Now()
	}
	entry.waiting = slices.DeleteFunc(entry.waiting, func(waiting waitingFrame) bool {
		frame := waiting.Frame
		isDone := time.Since(waiting.arrivedAt) > a.dialer.maxDatagramDelay || a.sendToPinnedName(entry, frame)
		if isDone {
			a.names.waitingBytes -= getWaitingSize(frame)
			a.socket.memory.releaseAmount(getWaitingSize(frame))
		}
		return isDone
	})
	if len(entry.waiting) == 0 {
		entry.waiting = nil
	}
}
