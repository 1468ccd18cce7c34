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
	// GrantsPortMapping lets Host.MapPort succeed. A symmetric NAT then uses the mapped port only toward the peers that have sent to it.
	GrantsPortMapping bool
}

// mapping is one external port of a host: a real socket.
type mapping struct {
	nat      *nat
	endpoint Endpoint
	// peer is zero unless the NAT has a mapping per peer.
	peer                peerKey
	useTime, expiryTime machine.Time
	// isMapped means that Host.MapPort has disabled filtering and expiry.
	isMapped bool
	// portPool is nil for a drawn port.
	portPool *PortPool
}

// nat translates between a local port and its mappings of one address family.
type nat struct {
	host                               *Host
	port                               *localPort
	idleTimeout                        time.Duration
	hasMappingPerPeer, isFilteringCone bool
	// isIPv6 means no translation: the only mapping never expires, but its permissions do.
	isIPv6 bool
	// mappings is in order of creation, so that sockets close in a deterministic order.
	mappings       []*mapping
	mappingsByPeer flatmap.Map[peerKey, *mapping]
	// lastMapping carried the last outbound packet. It can be nil or expired.
	lastMapping *mapping
	// permissions holds each peer's expiry time. It is empty unless isFilteringCone.
	permissions flatmap.Map[peerKey, machine.Time]
	// firstPortPool is nil once the first mapping has been opened.
	firstPortPool *PortPool
}

func newNAT(port *localPort) nat {
	n, config := nat{host: port.host, port: port}, port.host.config.NAT
	switch config.Kind {
	case wire.ReachabilityCone:
		n.idleTimeout, n.isFilteringCone = config.IdleTimeout, config.Filtering
	case wire.ReachabilitySymmetric:
		n.idleTimeout, n.hasMappingPerPeer = config.IdleTimeout, config.Filtering
	default:
	}
	return n
}

func newFirewall(port *localPort) *nat {
	n := newNAT(port)
	n.isIPv6, n.isFilteringCone, n.hasMappingPerPeer = true, n.isFilteringCone || n.hasMappingPerPeer, false
	return &n
}

func (n *nat) send(now machine.Time, peer peerKey, datagram []byte) {
	if used := n.getMapping(now, peer); used != nil {
		n.refreshMapping(now, used, peer)
		n.host.observeDatagram(now, peer, datagram, false)
		used.endpoint.Send(peer.getAddress(), datagram)
	}
}

func (n *nat) mapPort(now machine.Time) (address netip.AddrPort, isGranted bool) {
	if !n.host.config.NAT.GrantsPortMapping {
		return address, false
	}
	mapped := n.getMapping(now, 0)
	if mapped == nil {
		return address, false
	}
	mapped.isMapped, mapped.expiryTime = true, machine.Never
	return mapped.endpoint.GetLocalAddress(), true
}

// getMapping returns the unexpired mapping for packets to peer, which it opens if needed, or nil without a socket.
func (n *nat) getMapping(now machine.Time, peer peerKey) *mapping {
	var key peerKey
	if n.hasMappingPerPeer {
		key = peer
	}
	if n.lastMapping == nil || n.lastMapping.peer != key {
		n.lastMapping = n.mappingsByPeer.Get(key)
	}
	if n.lastMapping == nil || now >= n.lastMapping.expiryTime {
		n.lastMapping = n.openMapping(now, key)
	}
	return n.lastMapping
}

func (n *nat) openMapping(now machine.Time, key peerKey) *mapping {
	emulator := n.host.emulator
	if emulator.SocketLimit > 0 && emulator.socketCount >= emulator.SocketLimit && len(n.mappings) >= minEvictingMappingCount {
		slices.MinFunc(n.mappings, func(a, b *mapping) int { return cmp.Compare(a.useTime, b.useTime) }).expiryTime = now
		n.host.evictedMappings++
		n.removeExpired(now)
	}
	opened := &mapping{nat: n, peer: key}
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
		n.host.sweepTime = min(n.host.sweepTime, now.Add(n.idleTimeout))
	}
	opened.endpoint.Start(opened)
	return opened
}

func (n *nat) bindMapping(opened *mapping) (err error) {
	network, address := n.host.emulator.network, n.host.config.Address
	if n.isIPv6 {
		address = GetIPv6Address(address)
	}
	if pool := n.firstPortPool; pool != nil {
		n.firstPortPool = nil
		if opened.endpoint = pool.bindPort(network, address, n.host.config.Ports); opened.endpoint != nil {
			opened.portPool = pool
			return nil
		}
		n.host.portPoolMisses++
	}
	opened.endpoint, err = n.host.config.Ports.bindRandomPort(network, address, &n.host.portSource)
	return err
}

func (n *nat) refreshMapping(now machine.Time, used *mapping, peer peerKey) {
	expiryTime := machine.Never
	if n.idleTimeout > 0 && !used.isMapped {
		expiryTime = now.Add(n.idleTimeout)
	}
	if n.isFilteringCone && !used.isMapped {
		n.permissions.Set(peer, expiryTime)
	}
	if used.useTime, used.expiryTime = now, expiryTime; n.isIPv6 {
		used.expiryTime = machine.Never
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
	if len(n.mappings) > 0 {
		n.host.sweepTime = limit.Add(natSweepInterval)
	}
}

// HandleDatagram implements machine.Machine: it filters an inbound datagram.
func (m *mapping) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	n, peer := m.nat, makePeerKey(source)
	if peer == 0 {
		return
	}
	n.host.observeDatagram(now, peer, datagram, true)
	if now >= m.expiryTime || !m.isMapped && (n.hasMappingPerPeer && peer != m.peer || n.isFilteringCone && now >= n.permissions.Get(peer)) {
		n.host.filteredPackets++
		return
	}
	if m.isMapped && n.hasMappingPerPeer {
		n.mappingsByPeer.Set(peer, m)
		n.lastMapping = nil
	}
	n.refreshMapping(now, m, peer)
	if observe := n.host.config.OnInbound; observe != nil {
		observe(now, n.host.unmask(peer, datagram), len(datagram)+peer.getHeaderSize())
	}
	n.host.enqueue(now, &n.host.downlink, route{n.port, peer}, datagram)
}

// Advance implements machine.Machine. The emulator runs all timers.
func (m *mapping) Advance(machine.Time) machine.Time { return machine.Never }
