package systemtest

import (
	"crypto/ed25519"
	"hash/crc32"
	"net/netip"
	"slices"
	"strings"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

const (
	maxStall    = 10 * time.Second
	maxEviction = 15 * time.Second
	// maxOpenDuration is the bound of docs/guarantees.md.
	maxOpenDuration = 19 * time.Second
	checkInterval   = 50 * time.Millisecond
)

// probingAllowance is the traffic into a blackhole that does not count as new traffic.
var probingAllowance = machine.RateLimit{PerSecond: 150, Burst: 4096}

func (n *network) checkPeriodically(now machine.Time) {
	n.world.Schedule(checkInterval, n.checkPeriodically)
	n.requireSafety(n.world.Err() == nil, "%v", n.world.Err())
	for _, f := range n.flows {
		switch {
		case f.isResolved() || now < f.user.unavailableUntil:
		case f.client.socket == nil:
			f.openDuration += checkInterval
			n.require(f.openDuration <= maxOpenDuration+f.plan.connectDelay, "unanswered open: %v", f)
		default:
			f.checkDeliveredOffset(f.handle.GetDeliveredOffset())
			f.client.checkStall()
			f.origin.checkStall()
		}
	}
}

// checkStall accumulates the time in which a ready reader waits for bytes, a FIN or a reset.
func (a *application) checkStall() {
	// A client's FIN is withheld while its upload is undelivered, which the origin's check covers.
	isFINWithheld := a == &a.flow.client && a.finTime != 0 && !a.isDelivered()
	isPending := a.peer.writtenBytes > a.readBytes || a.peer.finTime != 0 && !isFINWithheld || a.peer.err != nil
	if !isPending || a.isEnded || a.hasEOF || a.isReadBlocked {
		a.stall = 0
		return
	}
	a.flow.network.require(a.stall < maxStall, "stall: %v", a.flow)
	a.stall += checkInterval
}

func (f *flow) checkDeliveredOffset(offset wire.Offset) {
	f.network.requireSafety(offset == 0 || f.origin.socket != nil && offset <= f.origin.socket.GetReceivedBytes(), "overcounted bytes: %v", f)
}

func (a *application) isDelivered() bool {
	return a.finTime != 0 && a.peer.socket != nil && int(a.peer.socket.GetReceivedBytes()) == a.writtenBytes
}

// overloadTests lists the top-level tests that overload a gateway or a link. No other may see a refusal for overload.
var overloadTests = []string{
	"TestBlockedUploadsOfManyUsersBreakNoOtherFlow",
	"TestCrashAtEveryStepWithLittleMemory",
	"TestEarlyUsersWithManyFlowsLeaveRoomForThePeak",
	"TestFlowLimitsRefuseOnlyNewFlows",
	"TestFlowTableHasRoomAfterASurge",
	"TestFullGatewayRevokesOpenCredits",
	"TestFullRegionSpillsToTheNext",
	"TestMemoryReserveAdmitsUsersWithoutBuffers",
	"TestOpensWaitAtTheFlowLimitOnlyWhileFlowsEnd",
	"TestOverloadedDirectoriesRefuseNewUsersAtOnce",
	"TestRandomFaultsWithEarlyDataAndLittleMemory",
	"TestRefusalsEndWhileUsersFillTheirOwnLinks",
	"TestRefusedUsersWaitWithoutLookups",
	"TestSaturatedCellAdmitsLightUser",
	"TestSaturatedCellRevokesOpenCredits",
	"TestSenderObeysTheStartDelay",
	"TestUsersWithManyFlowsLeaveRoomForOthers",
}

func (n *network) hasDeclaredOverload() bool {
	name, _, _ := strings.Cut(n.t.Name(), "/")
	return slices.Contains(overloadTests, name)
}

func (f *flow) checkResult() {
	n, result := f.network, f.result
	n.requireSafety(result.Opened == (f.client.socket != nil), "false report of a connection: %v", f)
	f.checkDeliveredOffset(result.DeliveredOffset)
	if result.Reason == wire.ReasonNone {
		n.requireSafety(f.client.isDelivered() && f.origin.isDelivered() && int(result.DeliveredOffset) == f.client.writtenBytes,
			"false report of success: %v", f)
		return
	}
	isRefused := (!result.Opened || f.isEarly && f.origin.socket == nil) && (result.Reason == f.plan.refusal || result.Reason == wire.ReasonOverloaded && n.hasDeclaredOverload())
	isReset := f.client.isResetByScript() || f.origin.isResetByScript()
	n.require(isRefused || isReset || f.startTime <= f.user.failuresAllowedUntil, "failure without a cause: %v", f)
}

// allowFailures accepts the failure of the user's open flows, and of those that start within duration.
func (u *userNode) allowFailures(duration time.Duration) {
	u.failuresAllowedUntil = max(u.failuresAllowedUntil, max(u.network.world.Now(), u.unavailableUntil).Add(duration))
}

// senderSocket is the sender's end of the client's connection.
type senderSocket struct {
	*simulation.Socket
	flow *flow
}

// CloseWrite checks that a client whose FIN has arrived gets none before its upload is delivered.
func (s senderSocket) CloseWrite() error {
	n := s.flow.network
	n.requireSafety(s.GetFINTime() >= n.world.Now() || s.flow.client.isDelivered(), "EOF before the upload was delivered: %v", s.flow)
	return s.Socket.CloseWrite()
}

// dropRecord measures for how long one sender sends new traffic into one blackhole.
type dropRecord struct {
	firstTime        machine.Time
	evictionDuration time.Duration
	allowance        machine.TokenBucket
}

func (r *relayNode) isBlackhole() bool {
	return r.behavior.Behavior == dropEverything.Behavior && r.behavior.AffectedFraction >= 1
}

// recordArrival fills arrivalTimes. It omits handshakes, which are resent with the same checksum.
func (r *relayNode) recordArrival(now machine.Time, datagram []byte) {
	if route, err := wire.ParseRoute(datagram); err == nil && route.Type == wire.TypeData && r.isBlackhole() {
		r.arrivalTimes[crc32.ChecksumIEEE(datagram)] = now
	}
}

func (r *relayNode) recordDrop(now machine.Time, drop hostile.Drop) {
	user, wireSize := drop.User, drop.GetWireSize()
	if !r.isBlackhole() {
		return
	}
	checksum := crc32.ChecksumIEEE(drop.Datagram)
	if counts := r.network.monitor.extraCounts; counts[checksum] > 0 {
		counts[checksum]--
		return
	}
	if arrivalTime, pause := r.arrivalTimes[checksum], r.host.GetLastPause(); arrivalTime != 0 && arrivalTime < pause.End {
		// The bound limits what reaches the relay, which may read it any time later.
		now = max(arrivalTime, pause.Start)
	}
	if r.drops[user] == nil {
		r.drops[user] = &dropRecord{firstTime: now}
	}
	if record := r.drops[user]; !record.allowance.Take(now, probingAllowance, float64(wireSize)) {
		record.evictionDuration = now.Sub(record.firstTime)
		r.network.require(record.evictionDuration <= maxEviction, "late eviction: relay %v (%+v) dropped %d bytes of user %d, %v after its first drop",
			r, r.behavior, wireSize, user.Index, record.evictionDuration)
	}
}

// packetIdentity holds what determines a packet's key and nonce.
type packetIdentity struct {
	source role
	header [wire.PacketHeaderSize - wire.SessionIndex]byte
}

type sessionDirection struct {
	source  role
	session wire.SessionID
}

// datagramMonitor observes every datagram that leaves a node's link.
type datagramMonitor struct {
	// digest covers the time, addresses and content of every datagram.
	digest uint64
	// packets holds the value of keyChangeCounts at each packet's last use.
	packets         map[packetIdentity]uint16
	keyChangeCounts map[sessionDirection]uint16
	notices         map[wire.SessionID][]string
	// extraCounts counts, by checksum, the datagrams that the impaired network added. They are not a user's traffic.
	extraCounts map[uint32]int
	// forgedSourceCredit is, per forged source, the bytes sent in its name minus the bytes sent to it.
	forgedSourceCredit map[netip.AddrPort]int
	// probingSources holds the forged sources of an Attach with a packet. No other may get a gateway's datagram.
	probingSources map[netip.AddrPort]bool
}

func newDatagramMonitor() datagramMonitor {
	return datagramMonitor{
		packets: map[packetIdentity]uint16{}, keyChangeCounts: map[sessionDirection]uint16{}, notices: map[wire.SessionID][]string{},
		extraCounts: map[uint32]int{}, forgedSourceCredit: map[netip.AddrPort]int{}, probingSources: map[netip.AddrPort]bool{},
	}
}

// unwrapPacket returns the packet of an Attach that has one, and any other datagram unchanged.
func unwrapPacket(datagram []byte) []byte {
	if signal, err := wire.ParseSignal(datagram); err == nil && signal.Packet != "" {
		return []byte(signal.Packet)
	}
	return datagram
}

func (n *network) checkDatagram(source, destination netip.AddrPort, datagram []byte) {
	const fnvPrime = 1099511628211
	m := &n.monitor
	m.digest = (m.digest ^ uint64(n.world.Now())) * fnvPrime
	m.digest = (m.digest ^ uint64(crc32.ChecksumIEEE(datagram)) ^ uint64(source.Port())<<32 ^ uint64(destination.Port())<<48) * fnvPrime
	if getRole(source) != roleRelay {
		// A handshake is resent unchanged, and an earlier extra copy must not exempt it from the eviction check.
		delete(m.extraCounts, crc32.ChecksumIEEE(datagram))
	}
	datagram = unwrapPacket(datagram)
	route, err := wire.ParseRoute(datagram)
	switch sourceRole, destinationRole := getRole(source), getRole(destination); {
	case destinationRole == roleForgedSource:
		_, maskedSize := getMaskedSizes(source, datagram)
		m.forgedSourceCredit[destination] -= maskedSize
		n.requireSafety((err != nil || m.probingSources[destination]) && m.forgedSourceCredit[destination] >= 0, "amplification: %v sent %d bytes of type %#x to a forged source",
			source, len(datagram), datagram[0])
	case err != nil:
	case sourceRole == roleRelay && destinationRole != roleGateway && destinationRole != roleUser, sourceRole != roleRelay && destinationRole != roleRelay:
		n.requireSafety(false, "misrouted datagram from %v to %v", source, destination)
	case route.Type == wire.TypeData && sourceRole != roleRelay:
		identity := packetIdentity{source: sourceRole}
		copy(identity.header[:], datagram[wire.SessionIndex:])
		// A node's link keeps the order, so a repeated header needs a change of keys since its last use. Each distinct restart notice allows one.
		direction := sessionDirection{sourceRole, route.Session}
		if changeCount, isUsed := m.packets[identity]; isUsed && changeCount == m.keyChangeCounts[direction] {
			m.keyChangeCounts[direction]++
			n.requireSafety(int(changeCount) < len(m.notices[route.Session]), "nonce reuse")
		}
		m.packets[identity] = m.keyChangeCounts[direction]
	case route.Type == wire.TypeStatelessReset && sourceRole == roleGateway && len(datagram) < ed25519.SignatureSize:
		if notice := string(datagram[wire.RouteSize:]); !slices.Contains(m.notices[route.Session], notice) {
			m.notices[route.Session] = append(m.notices[route.Session], notice)
		}
	}
}
