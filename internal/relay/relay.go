// Package relay is the state machine of a volunteer relay. It registers with one
// gateway, admits senders and forwards their opaque datagrams within a rate limit.
package relay

import (
	"log/slog"
	"math"
	"math/rand/v2"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/placement"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/relaywire"
)

const (
	// LeaveDuration is how long a relay keeps forwarding after it has told its
	// senders that it leaves.
	LeaveDuration = time.Second
)

// Config configures a Relay.
type Config struct {
	Key identity.KeyPair
	// Manifest lists the gateways. If it is nil the relay waits for SetManifest.
	Manifest *identity.Manifest
	// Rate limits all sent bytes, IP and UDP headers included. Zero means no limit.
	Rate wire.Rate
	// MaxSenderCount limits the attachments, up to 4,096. Zero selects 64 plus
	// 96 per Mbit/s of Rate, up to the 896 that a relay without a Rate gets.
	MaxSenderCount int
	// Version is reported to the operator.
	Version string
	// OnFiltered, unless nil, is called when the gateway lists a new IPv4 endpoint at which its
	// probes do not arrive. The caller can then request a port mapping for SetMappedPort.
	OnFiltered func()
	// OnUnknownGateway, unless nil, is called when the gateway redirects the relay to one that the manifest lacks.
	OnUnknownGateway func()
	// Seed is zero except in simulations: see machine.NewEntropy.
	Seed [32]byte
	// Logger may be nil.
	Logger *slog.Logger
}

// Relay is a machine.Machine. All methods must be called on its event loop.
type Relay struct {
	introductionKey identity.IntroductionKey

	host    machine.Host
	config  Config
	id      wire.RelayID
	entropy machine.Entropy
	random  *rand.Rand
	mac     *relaywire.AddressMAC

	// link is nil while the relay has no gateway, and search while it seeks none.
	// Both exist during a move: the old gateway is left after the new one accepts.
	link   *gatewayLink
	search *gatewaySearch
	// standby is a registration with another gateway while link is silent. It has no attachments,
	// and excludes a search. It ends if link answers, and replaces link at its first sender.
	standby *gatewayLink
	// placement is the most recent acceptance.
	placement  cellTicket
	preference placement.Preference
	regions    regionRanking
	instance   relaywire.Token
	lastError  string
	// hasTemporaryKey means that config.Key has replaced a key that another relay uses.
	hasTemporaryKey bool

	gatewayTokens, directoryTokens nat.TimestampTokens
	rtt                            roundTrip
	mappedPort                     uint16
	keepalives                     keepalives

	attachments attachmentTable
	admission   admission
	traversals  traversalTable
	natEntries  natEntries
	shaper      shaper
	activity    activityMeter

	servedSenders    *lru.Cache[uint64, struct{}]
	counters         Counters
	trafficLimit     uint64
	isPaused, isLeft bool
	pauses           machine.PauseCursor
}

// New returns a Relay that starts to register at its first Advance.
func New(host machine.Host, config Config) *Relay {
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	entropy := machine.NewEntropy(config.Seed)
	random := entropy.NewRandom()
	r := &Relay{
		host:            host,
		config:          config,
		entropy:         entropy,
		random:          random,
		mac:             relaywire.NewAddressMAC(entropy.DrawSeed()),
		gatewayTokens:   nat.TimestampTokens(random.Uint64()),
		directoryTokens: nat.TimestampTokens(random.Uint64()),
		trafficLimit:    math.MaxUint64,
		servedSenders:   lru.New[uint64, struct{}](servedCacheCapacity),
		regions:         regionRanking{rtts: map[placement.RegionID]time.Duration{}, samples: map[placement.RegionID][]time.Duration{}},
	}
	r.setKey(config.Key)
	r.attachments = newAttachmentTable(computeSenderLimit(config), wire.AttachmentID(random.Uint64()))
	r.applyShapingRate(0)
	return r
}

// HandleDatagram implements machine.Machine.
func (r *Relay) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	r.counters.TrafficBytes += uint64(getLinkSize(source, datagram))
	var isAccepted bool
	switch {
	case len(datagram) == 0:
	case wire.Type(datagram[0]) == wire.TypeAttestation:
		isAccepted = r.forwardAttestation(now, datagram)
	case nat.IsKeepalive(datagram):
		isAccepted = true
	case wire.Type(datagram[0]).IsForwarded():
		isAccepted = r.forwardDatagram(now, source, datagram)
	case wire.Type(datagram[0]) >= wire.FirstRelayControlType:
		isAccepted = r.handleControl(now, source, datagram)
	default:
		isAccepted = r.handleSignal(now, source, datagram)
	}
	if !isAccepted {
		r.counters.RejectedPackets++
	}
}

// Advance implements machine.Machine.
func (r *Relay) Advance(now machine.Time) machine.Time {
	deadline, pauseDuration := r.drainShaper(now), r.pauses.TakeDuration(r.host)
	if r.link != nil {
		r.link.lastHeardTime = min(now, r.link.lastHeardTime.Add(pauseDuration))
		deadline = min(deadline, r.advanceLinks(now), r.advanceClassifications(now))
	}
	if r.link == nil && r.search == nil && !r.isPaused && r.config.Manifest != nil {
		r.startSearch(now, r.placement)
	}
	if r.advanceRegionRanking(now); r.search != nil {
		deadline = min(deadline, r.advanceSearch(now))
	}
	if now >= r.attachments.sweepTime {
		r.attachments.removeExpired(now)
	}
	return min(deadline, r.attachments.sweepTime, r.advanceTraversals(now))
}

// Leave tells the gateway and all senders that the relay exits. The caller
// should keep the host running for LeaveDuration. It cannot be undone.
func (r *Relay) Leave(now machine.Time) {
	r.SetPaused(now, true)
	r.isLeft = true
}

// SetPaused leaves the network like Leave, or joins it again.
func (r *Relay) SetPaused(now machine.Time, isPaused bool) {
	if r.isLeft || isPaused == r.isPaused {
		return
	}
	if r.isPaused = isPaused; isPaused {
		r.search = nil
		r.leaveGateways(now)
	}
	r.host.Wake()
}

// SetManifest replaces the manifest. The relay leaves a gateway that it no longer lists.
func (r *Relay) SetManifest(manifest *identity.Manifest) {
	r.config.Manifest, r.search = manifest, nil
	if r.link != nil {
		r.link.isRevoked = !r.link.isListedIn(manifest)
	}
	if r.standby != nil && !r.standby.isListedIn(manifest) {
		r.standby = nil
	}
	r.host.Wake()
}

// SetTrafficLimit makes the relay drop forwarded datagrams and ignore senders'
// requests while Counters.TrafficBytes exceeds totalBytes.
func (r *Relay) SetTrafficLimit(totalBytes uint64) { r.trafficLimit = totalBytes }

// AddTraffic counts bytes that the relay's owner exchanges outside of host.
func (r *Relay) AddTraffic(byteCount uint64) {
	r.counters.TrafficBytes += byteCount
	r.host.Wake()
}

// AddOverhead charges traffic that host has added to the relay's datagrams.
func (r *Relay) AddOverhead(now machine.Time, overhead machine.TrafficCounts) {
	r.shaper.borrowTokens(now, int(overhead.SentBytes))
	r.AddTraffic(overhead.SentBytes + overhead.ReceivedBytes)
}
