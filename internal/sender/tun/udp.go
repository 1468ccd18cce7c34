package tun

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/tun/packet"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	// udpIdleTimeout is the minimum of RFC 4787.
	udpIdleTimeout = 2 * time.Minute
	// maxUDPSourceCount keeps the flows of closed sockets from using up the user's flow limit.
	maxUDPSourceCount = 512
	// maxQueuedDatagramCount bounds the datagrams of one source that wait for its flow to open.
	maxQueuedDatagramCount = 128
)

// udpSource is an application's socket. It has one address at the gateway for all destinations, as NAT traversal requires.
type udpSource struct {
	datagrams chan packet.Packet
	stop      context.CancelFunc
	// usedAt is the machine.Time of the last datagram in either direction.
	usedAt atomic.Int64
}

type udpTable struct {
	lifetime context.Context
	config   Config
	mutex    sync.Mutex
	sources  map[netip.AddrPort]*udpSource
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
	source.usedAt.Store(int64(netio.Now()))
	select {
	case source.datagrams <- p:
	default:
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
			t.config.Device.WritePacket(packet.AppendUDP(nil, netip.AddrPortFrom(ip, frame.Port), first.Source, frame.Payload))
		}
	})
	if err != nil {
		t.config.Device.WritePacket(first.BuildUnreachable(packet.NetworkUnreachable))
		return
	}
	defer association.Close()
	for ticks := time.Tick(udpIdleTimeout / 4); netio.Now().Sub(machine.Time(source.usedAt.Load())) < udpIdleTimeout; {
		select {
		case p := <-source.datagrams:
			_ = association.WriteFrame(udpframe.Frame{Host: p.Destination.Addr().String(), Port: p.Destination.Port(), Payload: p.GetPayload()})
		case <-ticks:
		case <-association.Done():
			return
		case <-ctx.Done():
			return
		}
	}
}
