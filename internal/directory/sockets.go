package directory

import (
	"container/heap"
	"container/list"
	"net"
	"net/netip"
	"sync"

	"lirra.example/lirra/internal/wire"
)

const (
	// protectedSocketCount is the number of sockets up to which a source loses none. A gateway uses four.
	protectedSocketCount = 4
	// ipv6SourceBits is the length of the largest prefix that one subscriber commonly holds.
	ipv6SourceBits = 48
)

// sourceKey is an IPv4 address or IPv6 prefix, or else an authenticated gateway.
type sourceKey struct {
	prefix  netip.Prefix
	gateway wire.GatewayID
}

func getAddressKey(address netip.Addr) sourceKey {
	address = address.Unmap()
	return sourceKey{prefix: netip.PrefixFrom(address, min(address.BitLen(), ipv6SourceBits)).Masked()}
}

type source struct {
	key       sourceKey
	sockets   list.List // Of *trackedSocket, oldest first.
	heapIndex int
}

// sourceHeap implements heap.Interface. Its first source has the most sockets.
type sourceHeap []*source

func (h sourceHeap) Len() int           { return len(h) }
func (h sourceHeap) Less(a, b int) bool { return h[a].sockets.Len() > h[b].sockets.Len() }

func (h sourceHeap) Swap(a, b int) {
	h[a], h[b] = h[b], h[a]
	h[a].heapIndex, h[b].heapIndex = a, b
}

func (h *sourceHeap) Push(value any) {
	value.(*source).heapIndex = len(*h)
	*h = append(*h, value.(*source))
}

func (h *sourceHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

type trackedSocket struct {
	net.Conn
	// The table's mutex guards these fields. source is nil outside the table.
	source  *source
	element *list.Element
}

// socketTable bounds the open connections. It limits a source only while it is
// full, because one address can be a carrier's NAT with thousands of users.
type socketTable struct {
	capacity int

	mutex         sync.Mutex
	socketRemoved sync.Cond
	sources       map[sourceKey]*source
	ranking       sourceHeap
	socketCount   int
	isClosed      bool
}

func newSocketTable(capacity int) *socketTable {
	table := &socketTable{capacity: capacity, sources: map[sourceKey]*source{}}
	table.socketRemoved.L = &table.mutex
	return table
}

// addSocket makes a full table evict the oldest socket of its largest source, which the caller must
// close. It blocks while that source is protected. After closeSockets it evicts the added socket itself.
func (t *socketTable) addSocket(socket *trackedSocket, key sourceKey) (evicted *trackedSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for !t.isClosed && t.socketCount >= t.capacity {
		if largest := &t.ranking[0].sockets; largest.Len() > protectedSocketCount {
			evicted = largest.Front().Value.(*trackedSocket)
			t.unlinkSocket(evicted)
		} else {
			t.socketRemoved.Wait()
		}
	}
	if t.isClosed {
		return socket
	}
	t.linkSocket(socket, key)
	return evicted
}

// moveSocket assigns socket to another source.
func (t *socketTable) moveSocket(socket *trackedSocket, key sourceKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if socket.source != nil && socket.source.key != key {
		t.unlinkSocket(socket)
		t.linkSocket(socket, key)
	}
}

func (t *socketTable) removeSocket(socket *trackedSocket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if socket.source != nil {
		t.unlinkSocket(socket)
	}
}

func (t *socketTable) isOpen(socket *trackedSocket) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return socket.source != nil
}

func (t *socketTable) getSocketCount() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.socketCount
}

func (t *socketTable) closeSockets() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for t.isClosed = true; t.socketCount > 0; {
		socket := t.ranking[0].sockets.Front().Value.(*trackedSocket)
		t.unlinkSocket(socket)
		_ = socket.Close() // Its goroutine may have closed it.
	}
}

func (t *socketTable) linkSocket(socket *trackedSocket, key sourceKey) {
	owner := t.sources[key]
	if owner == nil {
		owner = &source{key: key}
		t.sources[key] = owner
		heap.Push(&t.ranking, owner)
	}
	socket.source, socket.element = owner, owner.sockets.PushBack(socket)
	heap.Fix(&t.ranking, owner.heapIndex)
	t.socketCount++
}

func (t *socketTable) unlinkSocket(socket *trackedSocket) {
	owner := socket.source
	if owner.sockets.Remove(socket.element); owner.sockets.Len() > 0 {
		heap.Fix(&t.ranking, owner.heapIndex)
	} else {
		heap.Remove(&t.ranking, owner.heapIndex)
		delete(t.sources, owner.key)
	}
	socket.source, socket.element = nil, nil
	t.socketCount--
	t.socketRemoved.Broadcast()
}
