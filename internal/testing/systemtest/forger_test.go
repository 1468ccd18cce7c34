package systemtest

import (
	"crypto/cipher"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/window"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// forger is a user with a valid credential who edits its packets before they are sealed.
type forger struct {
	userNode
	cipher.AEAD
	masks     *mask.SenderLayer
	window    *window.Window
	initiator *handshake.Initiator
	session   *transport.SenderSession
	counters  transport.Counters
	// isSessionStopped leaves the session's key and paths to the test.
	isSessionStopped bool
	// editFrames, unless nil, returns the frames to send instead.
	editFrames func(frames []byte) []byte
}

func (n *network) addForger(config link.Config) *forger {
	config.Address = n.allocateAddress(roleUser)
	credential, err := identity.IssueCredential(n.deployment.RootKey, wire.UserID(n.random.Uint64()), n.entropy)
	n.requireNoError(err)
	f := &forger{userNode: userNode{
		node: node{network: n, link: config}, credential: credential, unavailableUntil: machine.Never, failuresAllowedUntil: machine.Never,
	}}
	f.startProcess()
	f.masks = f.startMaskLayer()
	f.window = window.New(window.Config{
		LookupBackoff: &window.LookupBackoff{}, SignalRTT: &window.SignalRTT{},
		Host: f.masks, Masks: f.masks, Directory: &deployment.DirectoryClient{Deployment: n.deployment, Process: f.process, Host: f.host},
		Policy: window.Adaptive{}, NAT: &window.NAT{}, Relays: &window.RelayTable{}, Random: n.random, Entropy: n.entropy, Counters: &window.Counters{},
		GetManifest:     func() *identity.Manifest { return n.deployment.Manifest },
		IntroductionKey: identity.NewIntroductionKey(deployment.DrawSeed(n.entropy)),
	}, n.deployment.Gateways[0].ID)
	f.initiator = f.newInitiator()
	f.masks.SetMachine(f)
	n.world.RunFor(time.Second)
	f.host.Post(func(now machine.Time) { f.window.SendHandshake(now, 0, f.initiator.GetRequest(), 1) })
	n.waitUntil(2*time.Second, "the forger's session", f.window.IsDelivering)
	return f
}

func (f *forger) newInitiator() *handshake.Initiator {
	n := f.network
	initiator, err := handshake.CipherAESGCM.NewInitiator(f.credential, n.deployment.Manifest.Gateways[0].ExchangeKey, n.entropy)
	n.requireNoError(err)
	return initiator
}

// DeriveCipher ignores the epoch, because no forger leaves the first one.
func (f *forger) DeriveCipher(wire.KeyEpoch) cipher.AEAD { return f }

func (*forger) EraseCipher(cipher.AEAD) {}
func (*forger) Erase()                  {}

func (f *forger) Seal(header, nonce, frames, additionalData []byte) []byte {
	if f.editFrames != nil {
		frames = f.editFrames(frames)
	}
	return f.AEAD.Seal(header, nonce, frames, additionalData)
}

func (f *forger) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	route, _ := wire.ParseRoute(datagram)
	if signal, err := wire.ParseSignal(datagram); err == nil {
		if !f.window.HandleSignal(now, source, signal) && signal.Type == wire.TypeChallenge {
			// This completes an attach of floodAttaches.
			signal.Type, signal.Gateway = wire.TypeAttach, f.network.deployment.Gateways[0].ID
			f.masks.Send(source, signal.Append(f.host.GetSendBuffer()))
		}
	} else if route.Type == wire.TypeData && f.session != nil && !f.isSessionStopped {
		f.session.HandlePacket(now, source, route, datagram)
	} else if route.Type == wire.TypeHandshakeResponse && f.session == nil {
		outcome, err := f.initiator.Finish(datagram[wire.RouteSize:])
		f.network.requireNoError(err)
		f.AEAD = outcome.Keys.Send.DeriveCipher(wire.KeyEpoch{})
		f.session = transport.NewSenderSession(now, transport.Config{
			ID: outcome.Session, SendKey: f, ReceiveKey: &outcome.Keys.Receive, Host: f.masks,
			Resources: transport.NewResources(1 << 30), Counters: &f.counters, Random: f.network.random, Owner: f,
		})
		f.window.SetSession(now, f.session)
	}
}

func (f *forger) Advance(now machine.Time) machine.Time {
	if f.isSessionStopped || f.session != nil && f.session.GetCloseReason() != wire.ReasonNone {
		return machine.Never
	}
	f.window.Advance(now)
	if f.session == nil {
		return f.window.GetDeadline(now)
	}
	return min(f.session.Advance(now), f.window.GetDeadline(now))
}

func (f *forger) Wake() { f.host.Wake() }

func (f *forger) HandleMessage(now machine.Time, message wire.Message) {
	f.window.HandleMessage(now, message)
}

func (f *forger) HandlePathFailed(now machine.Time, path *transport.Path) {
	f.window.HandlePathFailed(now, path)
}

func (f *forger) openDownload(now machine.Time, byteCount int) {
	opened := f.addFlow(planDownload(byteCount))
	opened.handle = &sender.Flow{Flow: flows.NewFlow(f.process.Now(), opened.getTarget(), opened, &f.counters.Counters)}
	f.session.GetFlows().AddFlow(now, opened.handle.Flow)
}

func (f *forger) repeatAction(interval time.Duration, action func(now machine.Time)) {
	f.host.Post(action)
	f.process.Schedule(interval, func(machine.Time) { f.repeatAction(interval, action) })
}
