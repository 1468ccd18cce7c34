package link

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/wire"
)

// Config describes the link of one host. Each direction has its own queue and loss process.
type Config struct {
	// Address is the external IPv4 address, at which the host's mappings are bound.
	Address netip.Addr
	// IsDualStack adds GetIPv6Address(Address), which has no translation and filters like a cone NAT unless the host is public.
	IsDualStack bool
	// SharesAddress means that all hosts of a machine have Address, so a peer with another one is on another machine.
	SharesAddress bool
	// FirstPortPool, unless nil, supplies the port of the first mapping. All others are drawn from Ports.
	FirstPortPool *PortPool
	Ports         PortRange
	// UplinkRate and DownlinkRate are the nominal rates. Zero means no limit.
	UplinkRate, DownlinkRate wire.Rate
	// QueueDuration is a queue's size at the nominal rate. A queue holds at least 3 packets.
	QueueDuration time.Duration
	// Each crossing takes Delay plus a uniform time of up to Jitter, without reordering.
	Delay, Jitter time.Duration
	// LossFraction is the mean loss, and LossBurstPackets the mean length of a run of losses.
	LossFraction, LossBurstPackets float64
	// MTU is the largest IP packet in bytes. Zero means no limit.
	MTU      int
	NAT      NATConfig
	Collapse CollapseConfig
	// LocatePeer, unless nil, is called for each packet with the peer's port and IPv4 address, also for an IPv6 packet.
	LocatePeer func(peer netip.AddrPort) PeerLocation
	// Seed determines the jitter, the losses and the ports.
	Seed uint64
	// OnInbound, unless nil, observes every datagram that passes the NAT. Of a masked data packet it gets only the header.
	OnInbound func(now machine.Time, datagram []byte, wireSize int)
}

// PeerLocation describes the path from a host's link to one peer.
type PeerLocation struct {
	// Delay is added each way.
	Delay      time.Duration
	IsOperator bool
}

// Counters are the cumulative totals of one host.
type Counters struct {
	Uplink, Downlink DirectionCounters
	// FilteredPackets were rejected by the NAT and did not reach the downlink.
	FilteredPackets uint64
	// EvictedMappings ended before their timeout, because the emulator had too many sockets.
	EvictedMappings uint64
	// RefusedPorts counts the calls of OpenPort that failed for the same reason.
	RefusedPorts uint64
	// OperatorBytes were offered to or by an operator's address.
	OperatorBytes uint64
	// PeerBytes were offered to or by any other address, and CrossMachineBytes are those of peers on another machine.
	PeerBytes, CrossMachineBytes uint64
	// PortPoolMisses is 1 if FirstPortPool had no free port.
	PortPoolMisses    uint64
	CollapsedDuration time.Duration
}

// Host is a machine.Host behind an emulated link and NAT.
type Host struct {
	// FindMaskKey, unless nil, lets the link's observers read the datagrams to and from peer.
	FindMaskKey func(peer netip.AddrPort) *mask.Key

	// deadline and timer belong to the emulator's calendar.
	deadline         machine.Time
	timer            machine.Timer[*Host]
	emulator         *Emulator
	config           Config
	uplink, downlink pipe
	firstPort        localPort
	// ports includes firstPort. Their expired mappings are removed at sweepTime.
	ports                    []*localPort
	sweepTime                machine.Time
	randomSource, portSource rand.PCG
	random                   rand.Rand
	handlerMemory            [2][]byte

	handler         machine.Machine
	handlerDeadline machine.Time
	// runTime is the time of the current call of run, and zero outside of one.
	runTime                          machine.Time
	isReady, needsAdvance, isStopped bool
	// lastCrossingTime is the time that the last delivered packet spent on the downlink.
	lastCrossingTime time.Duration

	operatorBytes, peerBytes, crossMachineBytes                    uint64
	filteredPackets, evictedMappings, refusedPorts, portPoolMisses uint64

	rateFactor              float64
	pause                   machine.Pause
	resumeTime, restoreTime machine.Time
	collapse                collapseDetector
	isCollapsed             bool
	collapseStartTime       machine.Time
	collapsedDuration       time.Duration
}

// NewHost creates a host. Its first datagram opens its first socket.
func (e *Emulator) NewHost(config Config) *Host {
	h := &Host{emulator: e, config: config, rateFactor: 1, handlerDeadline: machine.Never, deadline: machine.Never}
	h.randomSource.Seed(config.Seed, 0)
	h.portSource.Seed(config.Seed, 1)
	h.random = *rand.New(&h.randomSource)
	now, random := e.network.Now(), &h.random
	h.uplink.initialize(now, &h.config, config.UplinkRate, random, &e.pool)
	h.downlink.initialize(now, &h.config, config.DownlinkRate, random, &e.pool)
	h.sweepTime, h.timer.Owner, h.collapse.rotationTime = machine.Never, h, machine.Never
	h.firstPort.initialize(h)
	h.ports, h.firstPort.ipv4.firstPortPool = []*localPort{&h.firstPort}, config.FirstPortPool
	if config.Collapse.UserCount > 0 {
		h.collapse = collapseDetector{
			userLimit:   config.Collapse.UserCount,
			bytesByUser: map[wire.AttachmentID][activityBucketCount]uint32{},
		}
	}
	return h
}

// Start binds the machine behind the link.
func (h *Host) Start(handler machine.Machine) {
	h.handler = handler
	h.Wake()
}

// Stop ends all transmission and all calls of the machine. The sockets stay
// open until Close, so that OnInbound sees what peers still send.
func (h *Host) Stop() {
	h.isStopped = true
	h.emulator.timers.setDeadline(h, machine.Never)
}

// Close stops the host and releases its packets and sockets.
func (h *Host) Close() {
	h.Stop()
	h.disconnect(h.emulator.network.Now())
}

// SetRateFactor sets the multiplier of both nominal rates. It also applies to queued packets.
func (h *Host) SetRateFactor(now machine.Time, factor float64) {
	h.rateFactor = factor
	h.reschedulePipes(now)
}

// SetExtraDelay sets the time that each later crossing takes in addition to Config.Delay, without reordering.
func (h *Host) SetExtraDelay(now machine.Time, delay time.Duration) {
	for _, direction := range [...]*pipe{&h.uplink, &h.downlink} {
		direction.advanceCrossTraffic(now)
		direction.extraDelay = delay
	}
}

// SetCrossTraffic sets the number of other programs' CUBIC transfers that share each direction's queue.
// Their round trip is two crossings, and they are subject to the link's loss.
func (h *Host) SetCrossTraffic(now machine.Time, uplinkFlowCount, downlinkFlowCount int) {
	h.uplink.setCrossTraffic(now, uplinkFlowCount)
	h.downlink.setCrossTraffic(now, downlinkFlowCount)
}

// GetCrossTrafficDelay returns the queueing delay that the competing transfers' packets add to a round trip.
func (h *Host) GetCrossTrafficDelay(now machine.Time) time.Duration {
	return h.uplink.getCrossTrafficDelay(now) + h.downlink.getCrossTrafficDelay(now)
}

// MapPort asks the NAT for a port mapping, and returns its external address if it is granted.
// The mapping accepts every source and lasts until the address changes.
func (h *Host) MapPort() (address netip.AddrPort, isGranted bool) {
	return h.firstPort.ipv4.mapPort(h.emulator.network.Now())
}

// Pause suspends the machine and both queues for duration, unless a longer pause
// is in progress. Inbound packets accumulate up to the downlink's queue limit.
func (h *Host) Pause(now machine.Time, duration time.Duration) {
	h.resumeTime = max(h.resumeTime, now.Add(duration))
	h.pause.Record(now, h.resumeTime)
	h.reschedulePipes(now)
}

// ChangeAddress removes all mappings, drops every packet for the duration of
// outage, and opens later mappings at address. The machine keeps running.
func (h *Host) ChangeAddress(now machine.Time, address netip.Addr, outage time.Duration) {
	h.disconnect(now)
	h.config.Address, h.restoreTime = address, max(h.restoreTime, now.Add(outage))
}

// IsDown reports whether the outage of an address change is in progress.
func (h *Host) IsDown(now machine.Time) bool { return now < h.restoreTime }

// GetCounters returns the totals up to now.
func (h *Host) GetCounters(now machine.Time) Counters {
	h.uplink.updateCounters(now)
	h.downlink.updateCounters(now)
	counters := Counters{
		Uplink: h.uplink.counters, Downlink: h.downlink.counters, CollapsedDuration: h.collapsedDuration,
		FilteredPackets: h.filteredPackets, EvictedMappings: h.evictedMappings, RefusedPorts: h.refusedPorts, PortPoolMisses: h.portPoolMisses,
		OperatorBytes: h.operatorBytes, PeerBytes: h.peerBytes, CrossMachineBytes: h.crossMachineBytes,
	}
	if h.isCollapsed {
		counters.CollapsedDuration += now.Sub(h.collapseStartTime)
	}
	return counters
}

// GetSendBuffer implements machine.Host. The buffer is the payload of the packet that Send takes next.
func (h *Host) GetSendBuffer() []byte { return h.emulator.pool.peek().payload[:0] }

// Send implements machine.Host.
func (h *Host) Send(destination netip.AddrPort, datagram []byte) {
	h.firstPort.Send(destination, datagram)
}

// Wake implements machine.Host.
func (h *Host) Wake() {
	h.needsAdvance = true
	if !h.isReady {
		h.emulator.markReady(h)
		h.emulator.endpoint.Wake()
	}
}

// Post implements machine.Host.
func (h *Host) Post(callback func(now machine.Time)) {
	h.emulator.endpoint.Post(h.wrapCallback(callback))
}

// Offload implements machine.Host.
func (h *Host) Offload(work func(), done func(now machine.Time)) {
	h.emulator.endpoint.Offload(work, h.wrapCallback(done))
}

// GetLastPause implements machine.Host.
func (h *Host) GetLastPause() machine.Pause {
	if loopPause := h.emulator.endpoint.GetLastPause(); loopPause.End >= h.pause.End {
		return loopPause
	}
	return h.pause
}

func (h *Host) wrapCallback(callback func(now machine.Time)) func(now machine.Time) {
	return func(now machine.Time) {
		if !h.isStopped {
			callback(now)
			h.Wake()
		}
	}
}

func (h *Host) disconnect(now machine.Time) {
	h.uplink.discardPackets(now)
	h.downlink.discardPackets(now)
	h.removeExpiredMappings(machine.Never)
}

func (h *Host) removeExpiredMappings(limit machine.Time) {
	h.sweepTime = machine.Never
	for _, port := range h.ports {
		port.removeExpired(limit)
	}
}

func (h *Host) enqueue(now machine.Time, direction *pipe, ends route, datagram []byte) {
	if h.isStopped || h.IsDown(now) {
		return
	}
	peer, location := ends.peer, PeerLocation{}
	if h.config.LocatePeer != nil {
		location = h.config.LocatePeer(peer.getIPv4Address())
	}
	if wireSize := uint64(len(datagram) + peer.getHeaderSize()); location.IsOperator {
		h.operatorBytes += wireSize
	} else {
		h.peerBytes += wireSize
		if h.config.SharesAddress && peer.getIPv4Address().Addr() != h.config.Address {
			h.crossMachineBytes += wireSize
		}
	}
	deliveryTime := direction.enqueue(now, ends, location.Delay, datagram)
	if h.runTime == 0 {
		h.emulator.scheduleHost(h, deliveryTime)
	}
}

func (h *Host) reschedulePipes(now machine.Time) {
	factor := h.rateFactor
	if h.isCollapsed {
		factor *= h.config.Collapse.RateFactor
	}
	h.uplink.reschedule(now, factor, h.resumeTime)
	h.downlink.reschedule(now, factor, h.resumeTime)
	h.emulator.scheduleHost(h, now)
}

func (h *Host) run(now machine.Time) {
	if h.isStopped || h.handler == nil {
		h.isReady = false
		return
	}
	h.runTime = now
	h.TransmitDue(now)
	if now >= h.resumeTime {
		h.deliverDue(now)
	}
	h.isReady = false
	if now >= h.resumeTime && !h.isStopped && (h.needsAdvance || now >= h.handlerDeadline) {
		h.needsAdvance = false
		h.handlerDeadline = h.handler.Advance(now)
	}
	h.runTime = 0
	if h.isStopped {
		return
	}
	if now >= h.sweepTime {
		h.removeExpiredMappings(now)
	}
	if now >= h.collapse.rotationTime {
		h.setCollapsed(now, h.collapse.rotateBuckets(now))
	}
	handlerDeadline := min(h.handlerDeadline, h.downlink.getDeadline())
	if now < h.resumeTime {
		handlerDeadline = h.resumeTime
	}
	h.emulator.timers.setDeadline(h, min(handlerDeadline, h.uplink.getDeadline(), h.sweepTime, h.collapse.rotationTime))
}

// TransmitDue sends the packets that have crossed the uplink, and returns when the next one will have, or machine.Never.
// The emulator calls it. A simulation that pauses the emulator's event loop calls it to keep the uplink running.
func (h *Host) TransmitDue(now machine.Time) machine.Time {
	for due, deliveryTime := h.uplink.popDue(now); due != nil; due, deliveryTime = h.uplink.popDue(now) {
		h.emulator.sampleLag(deliveryTime)
		due.port.transmit(now, due.peer, due.payload[:due.size])
		if h.collapse.userLimit > 0 {
			h.collapse.recordDatagram(h.unmask(due.peer, due.payload[:due.size]), int(due.size))
		}
		h.emulator.pool.release(due)
	}
	return h.uplink.getDeadline()
}

func (h *Host) deliverDue(now machine.Time) {
	for due, deliveryTime := h.downlink.popDue(now); due != nil; due, deliveryTime = h.downlink.popDue(now) {
		h.emulator.sampleLag(max(deliveryTime, h.resumeTime))
		h.needsAdvance, h.lastCrossingTime = true, due.arrivalTime.Sub(due.enqueueTime)
		due.port.deliver(now, due.peer, due.payload[:due.size])
		h.emulator.pool.release(due)
	}
}

func (h *Host) setCollapsed(now machine.Time, isCollapsed bool) {
	if isCollapsed == h.isCollapsed {
		return
	}
	if h.isCollapsed {
		h.collapsedDuration += now.Sub(h.collapseStartTime)
	}
	h.isCollapsed, h.collapseStartTime = isCollapsed, now
	h.reschedulePipes(now)
}
