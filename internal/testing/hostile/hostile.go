// Package hostile turns a production relay into a hostile one by intercepting
// its datagrams. The relay itself is unmodified: it registers, attaches senders
// and sends receipts as if it had forwarded everything.
package hostile

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/testing/flatmap"
	"lirra.example/lirra/internal/wire"
)

// Config describes the behavior of one relay. A group shares all of it but Seed.
type Config struct {
	// Behavior is drop, drop_bursts, delay, throttle, corrupt, replay or close. If it
	// is empty, the wrapper forwards everything and only identifies users.
	Behavior string
	// IsActive selects the times at which the behavior applies. Nil selects all.
	IsActive func(now machine.Time) bool
	// StartAfterPairBytes is forwarded faithfully for each user first.
	StartAfterPairBytes int64
	// SkipToUser and SkipToGateway exempt a direction.
	SkipToUser, SkipToGateway bool
	// AffectedFraction applies to datagrams of at least MinAffectedSize bytes.
	AffectedFraction float64
	MinAffectedSize  int
	// IsVictim selects the affected users. Nil selects all.
	IsVictim func(userIndex int) bool
	// ThrottleRate limits each user. Its queue holds ThrottleQueueDuration, and at least 3 packets.
	ThrottleRate          wire.Rate
	ThrottleQueueDuration time.Duration
	// Delay is the time for which the delay behavior holds a datagram.
	Delay time.Duration
	// HeartbeatGap is the part of every heartbeatGapPeriod in which the relay sends no heartbeat.
	HeartbeatGap time.Duration
	Seed         uint64
	// OnDrop, unless nil, observes every discarded datagram.
	OnDrop func(now machine.Time, drop Drop)
}

// Drop describes a discarded datagram.
type Drop struct {
	User    User
	Gateway wire.GatewayID
	// Datagram is borrowed.
	Datagram []byte
	IsToUser bool
	// attachSize is the size of the Attach that brought Datagram, or zero.
	attachSize int
}

// GetWireSize returns the size of the IP packet in which the datagram reached the relay, with the mean size of its mask.
func (d Drop) GetWireSize() int {
	switch {
	case d.IsToUser:
		return len(d.Datagram) + wire.IPOverhead
	case d.attachSize > 0:
		return d.attachSize + mask.MeanSealOverhead + wire.IPOverhead
	default:
		return mask.GetMeanEncodedSize(d.Datagram) + wire.IPOverhead
	}
}

// pair is the state that a relay keeps per user, across attachments.
type pair struct {
	user              User
	isVictim          bool
	forwardedBytes    int64
	throttleTime      machine.Time
	toUser, toGateway direction
}

type attachment struct {
	pair  *pair
	token wire.AttachToken
	// address is that of the latest Attach that the relay has accepted, and previousAddress the other one before it.
	address, previousAddress netip.AddrPort
	gateway                  wire.GatewayID
}

// Wrapper sits between a relay and its host. It is the relay's machine.Host and the host's machine.Machine.
type Wrapper struct {
	machine.Host
	config   Config
	behavior behavior
	random   *rand.Rand
	relay    machine.Machine
	now      machine.Time

	// userNumbers holds each attachment's user index plus one. pairs and attachments are empty without a behavior.
	userNumbers flatmap.Map[wire.AttachmentID, int]
	pairs       map[User]*pair
	attachments map[wire.AttachmentID]attachment
	// attachingUser labels the latest Attach, which the relay answers before the next one.
	attachingUser    User
	attachingGateway wire.GatewayID
	// attachSize is the size of the Attach that the relay is handling, or zero.
	attachSize int

	delayed     machine.TimerQueue[*delayedDatagram]
	freeDelayed []*delayedDatagram
}

// NewWrapper returns a wrapper around host. Create the relay on it, then call SetRelay.
func NewWrapper(host machine.Host, config Config) (*Wrapper, error) {
	selected, found := behaviors[config.Behavior]
	if !found && config.Behavior != "" {
		return nil, fmt.Errorf("unknown hostile behavior %q", config.Behavior)
	}
	return &Wrapper{
		Host: host, config: config, behavior: selected, random: rand.New(rand.NewPCG(config.Seed, 0)),
		pairs: map[User]*pair{}, attachments: map[wire.AttachmentID]attachment{},
	}, nil
}

// SetRelay binds the wrapped relay.
func (w *Wrapper) SetRelay(relay machine.Machine) { w.relay = relay }

// InheritPairs continues the byte counts of the wrapper that ran the same identity before a
// restart. Without them the relay would forward again within one interval of dropping.
func (w *Wrapper) InheritPairs(previous *Wrapper) { w.pairs = previous.pairs }

// FindUserIndex returns the user of a forwarded datagram, or -1 for any other datagram.
func (w *Wrapper) FindUserIndex(datagram []byte) int {
	if route, err := wire.ParseRoute(datagram); err == nil {
		return w.userNumbers.Get(route.Attachment) - 1
	}
	return -1
}

// HandleDatagram implements machine.Machine.
func (w *Wrapper) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	w.now = now
	if hasType(datagram, wire.TypeAttach) {
		if signal, err := wire.ParseSignal(datagram); err == nil {
			w.attachingUser, w.attachingGateway, w.attachSize = readLabel(datagram), signal.Gateway, len(datagram)
		}
	}
	w.relay.HandleDatagram(now, source, datagram)
	w.attachSize = 0
}

// Advance implements machine.Machine.
func (w *Wrapper) Advance(now machine.Time) machine.Time {
	w.now = now
	w.releaseDelayed()
	relayDeadline := w.relay.Advance(now)
	return min(relayDeadline, w.delayed.GetNextDeadline())
}

// Send implements machine.Host. It applies the behavior to forwarded datagrams.
func (w *Wrapper) Send(destination netip.AddrPort, datagram []byte) {
	if w.isInHeartbeatGap(datagram) {
		return
	}
	if hasType(datagram, wire.TypeAttached) || hasType(datagram, wire.TypeChallenge) {
		w.recordAttachment(destination, datagram)
	} else if route, err := wire.ParseRoute(datagram); err == nil && w.behavior != nil {
		if current, found := w.attachments[route.Attachment]; found {
			intercepted := interception{current, route, destination, datagram}
			isAffected := w.isAffected(intercepted)
			current.pair.forwardedBytes += int64(len(datagram))
			if isAffected {
				w.behavior(w, intercepted)
			} else {
				w.forwardInOrder(intercepted, 0)
			}
			return
		}
	}
	w.Host.Send(destination, datagram)
}

func (w *Wrapper) recordAttachment(address netip.AddrPort, answer []byte) {
	signal, err := wire.ParseSignal(answer)
	if err != nil || signal.Type == wire.TypeChallenge && !signal.IsProvisional {
		return
	}
	user := w.attachingUser
	if current, found := w.attachments[signal.Attachment]; found && current.token == signal.Token {
		user = current.pair.user // A link may have corrupted the label of a repeated Attach.
	}
	if w.userNumbers.Set(signal.Attachment, int(user.Index)+1); w.behavior == nil {
		return
	}
	if w.pairs[user] == nil {
		w.pairs[user] = &pair{user: user, isVictim: w.config.IsVictim == nil || w.config.IsVictim(int(user.Index))}
	}
	previous := w.attachments[signal.Attachment]
	if previous.address != address {
		previous.previousAddress = previous.address
	}
	w.attachments[signal.Attachment] = attachment{w.pairs[user], signal.Token, address, previous.previousAddress, w.attachingGateway}
}

func (w *Wrapper) isAffected(intercepted interception) bool {
	config, pair := &w.config, intercepted.pair
	isSkipped := config.SkipToGateway
	if intercepted.isToUser() {
		isSkipped = config.SkipToUser
	}
	isActive := config.IsActive == nil || config.IsActive(w.now)
	return isActive && !isSkipped && pair.isVictim && len(intercepted.datagram) >= config.MinAffectedSize &&
		pair.forwardedBytes >= config.StartAfterPairBytes && w.random.Float64() < config.AffectedFraction
}
