package link

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/flatmap"
	"lirra.example/lirra/internal/wire"
)

// natSweepInterval is how long an expired mapping may keep its socket. Expiry
// itself is exact, because every packet checks it.
const natSweepInterval = 5 * time.Second

// minEvictingMappingCount keeps the mappings of a full relay window and of the directories from eviction.
const minEvictingMappingCount = 20

// NATConfig describes the NAT in front of a host.
type NATConfig struct {
	// Kind selects the mapping behavior. Any value but cone and symmetric means no NAT.
	Kind wire.Reachability
	// Filtering enables address-and-port filtering and, for a symmetric NAT, a
	// mapping per peer. Without it only expiry applies.
	Filtering bool
	// IdleTimeout ends a mapping, and a peer's permission, that has carried no
	// packet in either direction. Zero disables expiry.
	IdleTimeout time.Duration
}

// mapping is one external port of a host: a real socket.
type mapping struct {
	host     *Host
	endpoint Endpoint
	// peer is zero unless the NAT has a mapping per peer.
	peer                peerKey
	useTime, expiryTime machine.Time
	// portPool is nil for an ephemeral port.
	portPool *PortPool
}

// nat translates between a host and its mappings.
type nat struct {
	host                               *Host
	address                            netip.Addr
	idleTimeout                        time.Duration
	hasMappingPerPeer, isFilteringCone bool
	// mappings is in order of creation, so that sockets close in a deterministic order.
	mappings       []*mapping
	mappingsByPeer flatmap.Map[peerKey, *mapping]
	// lastMapping carried the last outbound packet. It can be nil or expired.
	lastMapping *mapping
	// permissions holds each peer's expiry time. It is empty unless isFilteringCone.
	permissions     flatmap.Map[peerKey, machine.Time]
	sweepTime       machine.Time
	filteredPackets uint64
	evictedMappings uint64
	// firstPortPool is nil once the first mapping has been opened.
	firstPortPool  *PortPool
	portPoolMisses uint64
}

func newNAT(host *Host) nat {
	config := host.config.NAT
	n := nat{host: host, address: host.config.Address, sweepTime: machine.Never}
	n.firstPortPool = host.config.FirstPortPool
	switch config.Kind {
	case wire.ReachabilityCone:
		n.idleTimeout, n.isFilteringCone = config.IdleTimeout, config.Filtering
	case wire.ReachabilitySymmetric:
		n.idleTimeout, n.hasMappingPerPeer = config.IdleTimeout, config.Filtering
	default:
	}
	return n
}

func (n *nat) send(now machine.Time, peer peerKey, datagram []byte) {
	var key peerKey
	if n.hasMappingPerPeer {
		key = peer
	}
	current := n.lastMapping
	if current == nil || current.peer != key {
		current = n.mappingsByPeer.Get(key)
	}
	if current == nil || now >= current.expiryTime {
		if current = n.openMapping(now, key); current == nil {
			return
		}
	}
	n.lastMapping = current
	n.refreshMapping(now, current, peer)
	current.endpoint.Send(peer.getAddress(), datagram)
}

func (n *nat) openMapping(now machine.Time, key peerKey) *mapping {
	emulator := n.host.emulator
	if emulator.SocketLimit > 0 && emulator.socketCount >= emulator.SocketLimit && len(n.mappings) >= minEvictingMappingCount {
		slices.MinFunc(n.mappings, func(a, b *mapping) int { return cmp.Compare(a.useTime, b.useTime) }).expiryTime = now
		n.evictedMappings++
		n.removeExpired(now)
	}
	opened := &mapping{host: n.host, peer: key}
	if err := n.bindMapping(opened); err != nil {
		if emulator.socketError == nil {
			emulator.socketError = fmt.Errorf("open a NAT mapping: %w", err)
		}
		return nil
	}
	emulator.socketCount++
	n.mappings = append(n.mappings, opened)
	n.mappingsByPeer.Set(key, opened)
	if n.idleTimeout > 0 {
		n.sweepTime = min(n.sweepTime, now.Add(n.idleTimeout))
	}
	opened.endpoint.Start(opened)
	return opened
}

func (n *nat) bindMapping(opened *mapping) (err error) {
	network := n.host.emulator.network
	if pool := n.firstPortPool; pool != nil {
		n.firstPortPool = nil
		if opened.endpoint = pool.bindPort(network, n.address); opened.endpoint != nil {
			opened.portPool = pool
			return nil
		}
		n.portPoolMisses++
	}
	opened.endpoint, err = network.ListenUDP(netip.AddrPortFrom(n.address, 0))
	return err
}

func (n *nat) refreshMapping(now machine.Time, used *mapping, peer peerKey) {
	used.useTime, used.expiryTime = now, machine.Never
	if n.idleTimeout > 0 {
		used.expiryTime = now.Add(n.idleTimeout)
	}
	if n.isFilteringCone {
		n.permissions.Set(peer, used.expiryTime)
	}
}

// removeExpired releases the mappings and permissions that expire by limit.
func (n *nat) removeExpired(limit machine.Time) {
	n.permissions.DeleteFunc(func(expiryTime machine.Time) bool { return expiryTime <= limit })
	n.mappingsByPeer.DeleteFunc(func(candidate *mapping) bool { return candidate.expiryTime <= limit })
	n.mappings = slices.DeleteFunc(n.mappings, func(candidate *mapping) bool {
		if candidate.expiryTime > limit {
			return false
		}
		candidate.expiryTime = 0
		if candidate.portPool != nil {
			candidate.portPool.releasePort(candidate.endpoint.GetLocalAddress().Port())
		}
		candidate.endpoint.Close()
		n.host.emulator.socketCount--
		return true
	})
	n.sweepTime = machine.Never
	if len(n.mappings) > 0 {
		n.sweepTime = limit.Add(natSweepInterval)
	}
}

// HandleDatagram implements machine.Machine: it filters an inbound datagram.
func (m *mapping) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	n := &m.host.nat
	if !source.Addr().Is4() {
		return
	}
	peer := makePeerKey(source)
	if now >= m.expiryTime || n.hasMappingPerPeer && peer != m.peer || n.isFilteringCone && now >= n.permissions.Get(peer) {
		n.filteredPackets++
		return
	}
	n.refreshMapping(now, m, peer)
	if observe := n.host.config.OnInbound; observe != nil {
		observe(now, datagram)
	}
	n.host.enqueue(now, &n.host.downlink, source, datagram)
}

// Advance implements machine.Machine. The emulator runs all timers.
func (m *mapping) Advance(machine.Time) machine.Time { return machine.Never }
