package main

// A user-space IPv4 router. Each host has an anonymous network namespace, a TUN device and an emulated access link.

import (
	"encoding/binary"
	"fmt"
	"math/rand"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

const setnsSyscallNumber = 308 // linux/amd64

// linkOptions uses Mbit/s for rates and percent for loss. Hosts with the same Shared name use one pair of links.
type linkOptions struct {
	RTTMilliseconds    float64 `json:"rtt_ms"`
	QueueMilliseconds  float64 `json:"queue_ms"`
	JitterMilliseconds float64 `json:"jitter_ms"`
	NATSeconds         float64 `json:"nat_s"`
	BlocksUDP          bool    `json:"block_udp"`
	Down, Up, Loss     float64
	Symmetric          bool
	Shared             string
}

type packet struct {
	data []byte
	time time.Time
}

// link is one direction: tail-drop queue, serialization, loss, delay.
type link struct {
	bytesPerSecond, extraDelay, lossPerMillion, holdUntil atomic.Int64
	queuedBytes, cutCount                                 atomic.Int64
	queueLimitBytes                                       int64
	queue, delayLine                                      chan packet
}

type natMapping struct {
	innerPort, outerPort uint16
	lastUse              time.Time
	peers                map[uint64]time.Time
}

// dropRule makes a relay discard the forwarded datagrams of at least MinSize bytes. Its receipts and heartbeats pass.
type dropRule struct {
	MinSize     int
	Direction   string
	Probability float64
}

// dropRecord holds the [time, size, isFromGateway, type] of each datagram of User sent to Relay since FirstDrop.
type dropRecord struct {
	Relay, User string
	FirstDrop   float64
	Datagrams   [][4]float64
}

type host struct {
	Name           string
	Link           linkOptions
	Flags          []string
	Binary, Region string
	SignalMode     string
	SignalCount    int

	mangleRule atomic.Pointer[fault]
	pathMTU    atomic.Int32

	role, address    string
	index            int
	namespace, tun   *os.File
	uplink, downlink *link
	cutCounts        [256]atomic.Int32
	udpBlockCount    atomic.Int32
	dropRule         atomic.Pointer[dropRule]
	natMutex         sync.Mutex
	natByKey         map[[2]uint64]*natMapping
	natByPort        map[uint16]*natMapping
	natPortCount     int
	arguments        []string
	process          atomic.Pointer[process]
	relayID          atomic.Pointer[string]
}

var (
	hostsByIndex     [256]atomic.Pointer[host]
	rootNamespace, _ = os.Open("/proc/self/ns/net")
	sharedLinks      = map[string][2]*link{}
	usersBySession   sync.Map
	dropMutex        sync.Mutex
	dropRecords      = map[[2]*host]*dropRecord{}
)

func (h *host) runInNamespace(function func()) {
	runtime.LockOSThread()
	enterNamespace(h.namespace)
	function()
	enterNamespace(rootNamespace)
	runtime.UnlockOSThread()
}

func enterNamespace(file *os.File) {
	if _, _, errno := syscall.RawSyscall(setnsSyscallNumber, file.Fd(), syscall.CLONE_NEWNET, 0); errno != 0 {
		exitWithError(fmt.Errorf("setns %s: %w", file.Name(), errno))
	}
}

func (h *host) createNamespace(index int) {
	h.index, h.address, h.role = index, fmt.Sprintf("10.%d.0.2", index), strings.TrimRight(h.Name, "0123456789")
	h.clearNAT()
	runtime.LockOSThread()
	requireValue(0, syscall.Unshare(syscall.CLONE_NEWNET))
	h.namespace = requireValue(os.Open("/proc/thread-self/ns/net"))
	descriptor := requireValue(syscall.Open("/dev/net/tun", syscall.O_RDWR|syscall.O_CLOEXEC|syscall.O_NONBLOCK, 0))
	var request [40]byte
	copy(request[:], "access")
	binary.LittleEndian.PutUint16(request[16:], syscall.IFF_TUN|syscall.IFF_NO_PI)
	if _, _, errno := syscall.Syscall(syscall.SYS_IOCTL, uintptr(descriptor), syscall.TUNSETIFF, uintptr(unsafe.Pointer(&request))); errno != 0 {
		exitWithError(errno)
	}
	h.tun = os.NewFile(uintptr(descriptor), "tun")
	commands := fmt.Sprintf("link set lo up\naddress add %s/8 dev access\nlink set access mtu 1500 txqueuelen 10000 up\n", h.address)
	if h.role == "origin" {
		commands += fmt.Sprintf("route add local 10.%d.0.0/16 dev lo\n", index)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if output, err := command.CombinedOutput(); err != nil {
		exitWithError(fmt.Errorf("ip -batch for %s: %s", h.Name, output))
	}
	enterNamespace(rootNamespace)
	runtime.UnlockOSThread()
	if h.Link.BlocksUDP {
		h.udpBlockCount.Add(1)
	}
	links, exists := sharedLinks[h.Link.Shared]
	if !exists || h.Link.Shared == "" {
		links = [2]*link{createLink(h.Link, h.Link.Up, routePacket), createLink(h.Link, h.Link.Down, deliverPacket)}
		sharedLinks[h.Link.Shared] = links
	}
	h.uplink, h.downlink = links[0], links[1]
	hostsByIndex[index].Store(h)
	go h.readPackets()
}

func (h *host) readPackets() {
	buffer := make([]byte, 2000)
	for {
		size, err := h.tun.Read(buffer)
		if err != nil {
			return
		}
		if size < 28 || buffer[0] != 0x45 || buffer[16] != 10 || buffer[9] == syscall.IPPROTO_UDP && h.udpBlockCount.Load() > 0 {
			continue
		}
		data := append([]byte(nil), buffer[:size]...)
		if destination := hostsByIndex[data[17]].Load(); destination != nil && !applyDropRules(h, destination, data) {
			h.translateOutbound(data)
			h.uplink.enqueuePacket(data)
		}
	}
}

// applyDropRules records the datagrams that are sent to a dropping relay, and reports whether source drops data.
func applyDropRules(source, destination *host, data []byte) bool {
	// The TCP fallback would bypass the rule, so a dropping relay has no reachable TCP port.
	if data[9] == syscall.IPPROTO_TCP && source.role == "user" && destination.dropRule.Load() != nil {
		return true
	}
	if data[9] != syscall.IPPROTO_UDP || len(data) < 28+7 || data[28] >= 0x20 {
		return false
	}
	payload := data[28:]
	isForwarded, session := payload[0] <= 4, binary.BigEndian.Uint32(payload[3:])
	var user *host
	if source.role == "user" {
		if user = source; isForwarded {
			usersBySession.LoadOrStore(session, source)
		}
	}
	sourceRule := source.dropRule.Load()
	if sourceRule == nil && destination.dropRule.Load() == nil {
		return false
	}
	if value, exists := usersBySession.Load(session); exists && isForwarded {
		user = value.(*host)
	}
	if user == nil {
		return false
	}
	dropMutex.Lock()
	defer dropMutex.Unlock()
	if record := dropRecords[[2]*host{destination, user}]; record != nil {
		record.Datagrams = append(record.Datagrams, [4]float64{getElapsed(), float64(len(payload)), map[bool]float64{true: 1}[source != user], float64(payload[0])})
	}
	if sourceRule == nil || !isForwarded || len(payload) < sourceRule.MinSize || rand.Float64() >= sourceRule.Probability ||
		sourceRule.Direction == "up" && destination == user || sourceRule.Direction == "down" && destination != user {
		return false
	}
	if key := [2]*host{source, user}; dropRecords[key] == nil {
		dropRecords[key] = &dropRecord{Relay: source.Name, User: user.Name, FirstDrop: getElapsed()}
	}
	return true
}

func routePacket(data []byte) {
	if source := hostsByIndex[data[13]].Load(); source != nil && source.cutCounts[data[17]].Load() == 0 {
		destination := hostsByIndex[data[17]].Load()
		for _, h := range []*host{source, destination} {
			if limit := int(h.pathMTU.Load()); limit > 0 && len(data) > limit {
				return
			}
		}
		// Values of a mangle rule: the probability per forwarded datagram, and the maximum delay in seconds.
		if rule := source.mangleRule.Load(); rule != nil && data[9] == syscall.IPPROTO_UDP && len(data) > 40 && data[28] <= 4 && rand.Float64() < rule.Values[0] {
			changed := append([]byte(nil), data...)
			changed[26], changed[27] = 0, 0
			delay := rule.Values[1] * rand.Float64()
			switch rule.Mode {
			case "corrupt":
				changed[28+rand.Intn(len(changed)-28)] ^= 1 << rand.Intn(8)
			case "delay":
				delay = rule.Values[1]
			}
			time.AfterFunc(toDuration(delay), func() { destination.downlink.enqueuePacket(changed) })
			if rule.Mode != "replay" {
				return
			}
		}
		if source.Region != "" && destination.Region != "" && source.Region != destination.Region {
			interRegionLink.enqueuePacket(data)
			return
		}
		destination.downlink.enqueuePacket(data)
		sendExtraSignals(source, destination, data)
	}
}

var interRegionLink = createLink(linkOptions{RTTMilliseconds: 100}, 0, func(data []byte) { hostsByIndex[data[17]].Load().downlink.enqueuePacket(data) })

func deliverPacket(data []byte) {
	if h := hostsByIndex[data[17]].Load(); h.translateInbound(data) {
		h.tun.Write(data)
	}
}

func createLink(options linkOptions, megabits float64, deliver func([]byte)) *link {
	l := &link{queue: make(chan packet, 8000), delayLine: make(chan packet, 8000)}
	if megabits == 0 {
		megabits = 2000
	}
	if options.QueueMilliseconds == 0 {
		options.QueueMilliseconds = 100
	}
	l.bytesPerSecond.Store(int64(megabits * 125000))
	l.lossPerMillion.Store(int64(options.Loss * 1e4))
	l.queueLimitBytes = max(3700, int64(megabits*125*options.QueueMilliseconds))
	go func() {
		var departure time.Time
		for p := range l.queue {
			if departure.Before(p.time) {
				departure = p.time
			}
			if remaining := time.Until(time.Unix(0, l.holdUntil.Load())); remaining > 0 {
				departure = time.Now().Add(remaining)
			}
			departure = departure.Add(time.Duration(int64(len(p.data)) * 1e9 / l.bytesPerSecond.Load()))
			if remaining := time.Until(departure); remaining > time.Millisecond {
				time.Sleep(remaining)
			}
			l.queuedBytes.Add(-int64(len(p.data)))
			if l.cutCount.Load() > 0 || rand.Int63n(1e6) < l.lossPerMillion.Load() {
				continue
			}
			delay := toDuration((options.RTTMilliseconds/2+rand.Float64()*options.JitterMilliseconds)/1000) + time.Duration(l.extraDelay.Load())
			if delay == 0 && len(l.delayLine) == 0 {
				deliver(p.data)
			} else {
				l.delayLine <- packet{p.data, departure.Add(delay)}
			}
		}
	}()
	go func() {
		for p := range l.delayLine {
			if remaining := time.Until(p.time); remaining > 200*time.Microsecond {
				time.Sleep(remaining)
			}
			deliver(p.data)
		}
	}()
	return l
}

func (l *link) enqueuePacket(data []byte) {
	if l.queuedBytes.Load()+int64(len(data)) <= l.queueLimitBytes && len(l.queue) < 7500 {
		l.queuedBytes.Add(int64(len(data)))
		l.queue <- packet{data, time.Now()}
	}
}

func getEndpointKey(address, port []byte) uint64 {
	return uint64(binary.BigEndian.Uint32(address))<<16 | uint64(binary.BigEndian.Uint16(port))
}

func (h *host) clearNAT() {
	h.natMutex.Lock()
	defer h.natMutex.Unlock()
	h.natByKey, h.natByPort = map[[2]uint64]*natMapping{}, map[uint16]*natMapping{}
}

// translateOutbound implements a port-restricted UDP NAT whose mappings expire NATSeconds after the last outbound datagram.
func (h *host) translateOutbound(data []byte) {
	if data[9] != syscall.IPPROTO_UDP || h.Link.NATSeconds == 0 {
		return
	}
	h.natMutex.Lock()
	defer h.natMutex.Unlock()
	innerPort, peer := binary.BigEndian.Uint16(data[20:]), getEndpointKey(data[16:], data[22:])
	key := [2]uint64{uint64(innerPort)}
	if h.Link.Symmetric {
		key[1] = peer
	}
	mapping := h.natByKey[key]
	if mapping == nil || time.Since(mapping.lastUse).Seconds() > h.Link.NATSeconds {
		h.natPortCount++
		mapping = &natMapping{innerPort: innerPort, outerPort: uint16(2000 + h.natPortCount*7919%60000), peers: map[uint64]time.Time{}}
		h.natByKey[key], h.natByPort[mapping.outerPort] = mapping, mapping
	}
	mapping.lastUse, mapping.peers[peer] = time.Now(), time.Now()
	binary.BigEndian.PutUint16(data[20:], mapping.outerPort)
	data[26], data[27] = 0, 0
}

func (h *host) translateInbound(data []byte) bool {
	if data[9] != syscall.IPPROTO_UDP {
		// A NAT drops inbound TCP connections.
		return h.Link.NATSeconds == 0 || data[9] != syscall.IPPROTO_TCP || data[33]&0x12 != 0x02
	}
	if isBlocked := h.udpBlockCount.Load() > 0; isBlocked || h.Link.NATSeconds == 0 {
		return !isBlocked
	}
	h.natMutex.Lock()
	defer h.natMutex.Unlock()
	mapping := h.natByPort[binary.BigEndian.Uint16(data[22:])]
	if mapping == nil || time.Since(mapping.peers[getEndpointKey(data[12:], data[20:])]).Seconds() > h.Link.NATSeconds {
		return false
	}
	binary.BigEndian.PutUint16(data[22:], mapping.innerPort)
	data[26], data[27] = 0, 0
	return true
}
