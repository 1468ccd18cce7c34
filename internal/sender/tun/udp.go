package tun

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/sender/tun/rewrite"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	// udpIdleTimeout is the minimum of RFC 4787.
	udpIdleTimeout = 2 * time.Minute
	// maxUDPSourceCount bounds the flows of sockets whose close is not visible, such as a container's.
	maxUDPSourceCount = 512
	// maxQueuedDatagramCount bounds the datagrams of one source that wait for its flow to open.
	maxQueuedDatagramCount = 128
	// socketCheckInterval is the period in which the flows of closed sockets are ended.
	socketCheckInterval = 2 * time.Second
)

// udpSource is an application's socket. It has one address at the gateway for all destinations, as NAT traversal requires.
type udpSource struct {
	datagrams chan packet.Packet
	stop      context.CancelFunc
	// usedAt is the machine.Time of the last datagram that the socket has sent or received.
	usedAt atomic.Int64
	// lastDestination and sentAt describe the last datagram that it has sent. The table's mutex guards them.
	lastDestination netip.AddrPort
	sentAt          machine.Time
	// isForeign, under the same mutex, outlasts the NAT entry that has shown it.
	isForeign bool
}

type udpTable struct {
	lifetime context.Context
	config   Config
	mutex    sync.Mutex
	sources  map[netip.AddrPort]*udpSource
	// isCheckScheduled applies to endClosedSources.
	isCheckScheduled bool
}

func newUDPTable(lifetime context.Context, config Config) *udpTable {
	return &udpTable{lifetime: lifetime, config: config, sources: map[netip.AddrPort]*udpSource{}}
}

func (t *udpTable) handleDatagram(p packet.Packet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	source := t.sources[p.Source]
	if p = p.Clone(); source == nil {
		source = t.addSource(p)
	}
	source.lastDestination, source.sentAt = p.Destination, netio.Now()
	source.usedAt.Store(int64(source.sentAt))
	select {
	case source.datagrams <- p:
	default:
	}
}

// handlePortUnreachable takes the report that no socket at local has received a datagram from remote.
// That proves a close only for the socket's last destination, because a connected socket refuses all other sources.
func (t *udpTable) handlePortUnreachable(local, remote netip.AddrPort) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if source := t.sources[local]; source != nil && source.lastDestination == remote {
		t.endSource(local)
	} else if source != nil {
		source.usedAt.Store(int64(source.sentAt))
	}
}

// endSource ends a source's flow after its queued datagrams. It runs with the mutex held.
func (t *udpTable) endSource(address netip.AddrPort) {
	close(t.sources[address].datagrams)
	delete(t.sources, address)
}

// scheduleCheck runs with the mutex held.
func (t *udpTable) scheduleCheck() {
	if !t.isCheckScheduled && t.config.ClassifyUDPSources != nil {
		t.isCheckScheduled = true
		time.AfterFunc(socketCheckInterval, t.endClosedSources)
	}
}

func (t *udpTable) endClosedSources() {
	t.mutex.Lock()
	checkedAt := netio.Now()
	addresses := slices.DeleteFunc(slices.Collect(maps.Keys(t.sources)), func(address netip.AddrPort) bool { return t.sources[address].isForeign })
	t.isCheckScheduled = false
	t.mutex.Unlock()
	if len(addresses) == 0 {
		return
	}
	closed, foreign := t.config.ClassifyUDPSources(addresses)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, address := range closed {
		if source := t.sources[address]; source != nil && source.sentAt < checkedAt {
			t.endSource(address)
		}
	}
	for _, address := range foreign {
		if source := t.sources[address]; source != nil {
			source.isForeign = true
		}
	}
	t.scheduleCheck()
}

// writeDatagram fragments an IPv6 datagram for a container or another host, which a router must not do.
// With masquerading, such a datagram is addressed to the device too.
func writeDatagram(device rewrite.Device, source, destination netip.AddrPort, payload []byte) {
	for _, fragment := range packet.FragmentIPv6(packet.AppendUDP(nil, source, destination, payload), rand.Uint32()) {
		device.WritePacket(fragment)
	}
}

// addSource runs with the mutex held. At the limit it ends the least recently used source.
func (t *udpTable) addSource(first packet.Packet) *udpSource {
	if len(t.sources) == maxUDPSourceCount {
		oldest := slices.MinFunc(slices.Collect(maps.Keys(t.sources)), func(a, b netip.AddrPort) int {
			return cmp.Compare(t.sources[a].usedAt.Load(), t.sources[b].usedAt.Load())
		})
		t.sources[oldest].stop()
		delete(t.sources, oldest)
	}
	ctx, stop := context.WithCancel(t.lifetime)
	source := &udpSource{datagrams: make(chan packet.Packet, maxQueuedDatagramCount), stop: stop}
	t.sources[first.Source] = source
	t.scheduleCheck()
	go func() {
		defer stop()
		t.forwardDatagrams(ctx, source, first)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.sources[first.Source] == source {
			delete(t.sources, first.Source)
		}
	}()
	return source
}

// forwardDatagrams returns when the source is idle or its flow has ended.
func (t *udpTable) forwardDatagrams(ctx context.Context, source *udpSource, first packet.Packet) {
	association, err := t.config.Opener.Associate(ctx, first.Destination.Addr().String(), func(frame udpframe.Frame) {
		if ip, err := netip.ParseAddr(frame.Host); err == nil {
			source.usedAt.Store(int64(netio.Now()))
			writeDatagram(t.config.Device, netip.AddrPortFrom(ip, frame.Port), first.Source, frame.Payload)
		}
	})
	if err != nil {
		t.config.Device.WritePacket(first.BuildUnreachable(packet.NetworkUnreachable))
		return
	}
	defer association.Close()
	for ticks := time.Tick(udpIdleTimeout / 4); netio.Now().Sub(machine.Time(source.usedAt.Load())) < udpIdleTimeout; {
		select {
		case p, isOpen := <-source.datagrams:
			if !isOpen {
				return
			}
			_ = association.WriteFrame(udpframe.Frame{Host: p.Destination.Addr().String(), Port: p.Destination.Port(), Payload: p.GetPayload()})
		case <-ticks:
		case <-association.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}
