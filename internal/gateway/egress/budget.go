package egress

import (
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxUserMemoryBytes bounds one user's part of each memory quota.
	maxUserMemoryBytes = 64 << 20
	// initialTableCapacity entries of a chargedTable count as part of socketStateBytes.
	initialTableCapacity = 4
	bindAttemptCount     = 64
)

// Budget divides the memory of UDP and DNS flows, and the host's ephemeral UDP ports, among users. It is safe for concurrent use.
type Budget struct {
	// state is separate from messages, so that idle flows do not displace the datagrams of others.
	state, messages *quota
	// flowPorts are the ports of UDP flows on each source address.
	flowPorts []uint16
	// portQuotas maps a source address to its *quota.
	portQuotas sync.Map
}

// NewBudget returns a Budget of memoryBytes. It leaves a quarter of the ports to name lookups.
func NewBudget(memoryBytes int64) *Budget {
	ports := netio.ListEphemeralPorts()
	return &Budget{
		state:     newQuota(memoryBytes-memoryBytes/4, maxUserMemoryBytes),
		messages:  newQuota(memoryBytes/4, maxUserMemoryBytes),
		flowPorts: ports[:len(ports)*3/4],
	}
}

func (b *Budget) getPortQuota(source netip.Addr) *quota {
	stored, _ := b.portQuotas.LoadOrStore(source, newQuota(int64(len(b.flowPorts)), math.MaxInt64))
	return stored.(*quota)
}

// listenUDP keeps all source addresses within flowPorts, because a name lookup needs a port that is free on all of them.
func (b *Budget) listenUDP(source netip.Addr) (conn packetConn, err error) {
	if !source.IsValid() {
		return listenUDP(source)
	}
	for range bindAttemptCount {
		address := netip.AddrPortFrom(source, b.flowPorts[rand.IntN(len(b.flowPorts))])
		if conn, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(address)); err == nil {
			break
		}
	}
	return conn, err
}

// quota lets each user hold no more of a resource than is still free, so some remains for every further user.
type quota struct {
	userLimit int64
	// mutex guards the fields below it, and those of each allocation.
	mutex       sync.Mutex
	freeAmount  int64
	userAmounts map[wire.UserID]int64
}

func newQuota(limit, userLimit int64) *quota {
	return &quota{userLimit: userLimit, freeAmount: limit, userAmounts: map[wire.UserID]int64{}}
}

// allocation is one flow's part of a quota.
type allocation struct {
	quota    *quota
	user     wire.UserID
	amount   int64
	isClosed bool
}

// acquireAmount reports whether it has added amount.
func (a *allocation) acquireAmount(amount int) bool {
	q := a.quota
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if a.isClosed || q.userAmounts[a.user]+int64(amount) > min(q.freeAmount, q.userLimit) {
		return false
	}
	a.addAmount(int64(amount))
	return true
}

func (a *allocation) releaseAmount(amount int) {
	a.quota.mutex.Lock()
	defer a.quota.mutex.Unlock()
	if !a.isClosed {
		a.addAmount(-int64(amount))
	}
}

// releaseAll also makes every later call do nothing.
func (a *allocation) releaseAll() {
	a.quota.mutex.Lock()
	defer a.quota.mutex.Unlock()
	a.addAmount(-a.amount)
	a.isClosed = true
}

func (a *allocation) addAmount(change int64) {
	q := a.quota
	a.amount, q.freeAmount = a.amount+change, q.freeAmount-change
	if q.userAmounts[a.user] += change; q.userAmounts[a.user] == 0 {
		delete(q.userAmounts, a.user)
	}
}

// chargedTable is an LRU table whose capacity grows to maxCapacity while its user gets the memory.
type chargedTable[K comparable, V any] struct {
	entries                 *lru.Cache[K, V]
	memory                  *allocation
	maxCapacity, entryBytes int
}

func newChargedTable[K comparable, V any](memory *allocation, maxCapacity, entryBytes int) *chargedTable[K, V] {
	return &chargedTable[K, V]{lru.New[K, V](initialTableCapacity), memory, maxCapacity, entryBytes}
}

func (t *chargedTable[K, V]) getEntry(key K) (V, bool) { return t.entries.Get(key) }

func (t *chargedTable[K, V]) putEntry(key K, value V) {
	if capacity := t.entries.GetCapacity(); t.entries.IsFull() && capacity < t.maxCapacity && t.memory.acquireAmount(capacity*t.entryBytes) {
		t.entries.DoubleCapacity()
	}
	t.entries.Put(key, value)
}
