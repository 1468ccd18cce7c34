package systemtest

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/relay"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/deployment"
	"lirra.example/lirra/internal/testing/hostile"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/testing/simulation"
	"lirra.example/lirra/internal/wire"
)

// node is a process behind an emulated link.
type node struct {
	network *network
	link    link.Config
	process *simulation.Process
	host    *link.Host
}

func (n *node) startProcess() {
	n.process, n.link.Seed = n.network.world.NewProcess(n.network.drawClockOffset()), n.network.random.Uint64()
	n.host = link.NewEmulator(link.NewNetwork(n.process, n.process.Now, n.process.ListenUDP), nil).NewHost(n.link)
}

type relayNode struct {
	node
	relay     *relay.Relay
	masks     *relay.MaskLayer
	publicKey wire.PublicKey
	rate      wire.Rate
	// behavior applies while isHostile is set.
	behavior  hostile.Config
	isHostile bool
	drops     map[hostile.User]*dropRecord
	// arrivalTimes holds, by checksum, the arrival times of a blackhole's packets.
	arrivalTimes map[uint32]machine.Time
}

// dropEverything is the behavior of a blackhole.
var dropEverything = hostile.Config{Behavior: "drop", AffectedFraction: 1}

func (n *network) addRelay(config link.Config, rate wire.Rate, behavior hostile.Config) *relayNode {
	config.Address = n.allocateAddress(roleRelay)
	r := &relayNode{node: node{network: n, link: config}, rate: rate, behavior: behavior, drops: map[hostile.User]*dropRecord{}}
	r.startProcess()
	r.arrivalTimes, r.process.OnArrival = map[uint32]machine.Time{}, r.recordArrival
	behavior.IsActive, behavior.OnDrop, behavior.Seed = func(machine.Time) bool { return r.isHostile }, r.recordDrop, n.random.Uint64()
	r.masks = relay.NewMaskLayer(r.host, deployment.DrawSeed(n.entropy))
	wrapper, err := hostile.NewWrapper(r.masks, behavior)
	n.requireNoError(err)
	key, err := identity.GenerateKeyPair(n.entropy)
	n.requireNoError(err)
	r.relay = relay.New(wrapper, relay.Config{Key: key, Manifest: n.deployment.Manifest, Rate: rate, Seed: deployment.DrawSeed(n.entropy)})
	wrapper.SetRelay(r.relay)
	r.masks.SetMachine(wrapper, r.relay)
	r.publicKey = key.Public
	r.host.Start(r.masks)
	n.relays = append(n.relays, r)
	return r
}

func (r *relayNode) getStatus() relay.Status { return r.relay.GetStatus(r.process.Now()) }

func (r *relayNode) String() string { return r.getStatus().ID.String() }

func (n *network) findBusiestRelay() *relayNode {
	return slices.MaxFunc(n.relays, func(a, b *relayNode) int {
		return cmp.Compare(a.getStatus().Counters.ForwardedBytes, b.getStatus().Counters.ForwardedBytes)
	})
}

type userNode struct {
	node
	usesFastOpen, repliesEarlyToTLS bool
	label                           hostile.User
	credential                      identity.Credential
	routes                          []sender.Route
	region                          string
	sender                          *sender.Sender
	directory                       *deployment.DirectoryClient
	log                             strings.Builder
	// configureSender, unless nil, changes the configuration of each further process.
	configureSender func(*sender.Config)
	// unavailableUntil ends a pause of the sender or an outage of its link.
	unavailableUntil machine.Time
	// inboundDownUntil and outboundDownUntil end a partition of the link in one direction.
	inboundDownUntil, outboundDownUntil machine.Time
	// failuresAllowedUntil ends the time in which a fault may break or refuse the user's flows.
	failuresAllowedUntil machine.Time
}

func (n *network) addUser(config link.Config, routes ...sender.Route) *userNode {
	config.Address = n.allocateAddress(roleUser)
	credential, err := identity.IssueCredential(n.deployment.RootKey, wire.UserID(n.random.Uint64()), n.entropy)
	n.requireNoError(err)
	u := &userNode{usesFastOpen: n.usesFastOpen, node: node{network: n, link: config}, label: hostile.User{Index: uint32(len(n.users))}, credential: credential, routes: routes}
	n.users = append(n.users, u)
	u.restartSender()
	return u
}

func (u *userNode) restartSender() {
	if u.process != nil {
		u.process.Kill()
	}
	u.startProcess()
	u.label.Generation++
	n := u.network
	u.directory = &deployment.DirectoryClient{Deployment: n.deployment, Process: u.process, Host: u.host, User: u.credential.Certificate.User, Latency: 3 * u.link.Delay}
	masks := u.startMaskLayer()
	ports := nat.NewPortSet(masks, masks)
	config := sender.Config{
		Ports: ports, Masks: masks, Credential: u.credential, Manifest: n.deployment.Manifest, Routes: u.routes, Region: u.region, FastOpen: u.getFastOpen(), Seed: deployment.DrawSeed(n.entropy),
		Directory: u.directory, Logger: slog.New(slog.NewTextHandler(&u.log, nil)),
	}
	if u.configureSender != nil {
		u.configureSender(&config)
	}
	u.sender = sender.New(hostile.LabelUser(ports, u.label), config)
	ports.SetMachine(u.sender)
	masks.SetMachine(ports)
}

// startMaskLayer starts the lowest layer of the user's process. The caller must set its machine.
func (u *userNode) startMaskLayer() *mask.SenderLayer {
	masks := mask.NewSenderLayer(u.host, deployment.DrawSeed(u.network.entropy))
	u.host.Start(masks)
	return masks
}

func (u *userNode) String() string { return fmt.Sprint("user ", u.label.Index) }

func (u *userNode) getStatus() sender.Status { return u.sender.GetStatus(u.process.Now()) }

func (u *userNode) isConnected() bool { return u.getStatus().Connected }

func (u *userNode) markUnavailable(duration time.Duration) {
	u.unavailableUntil = max(u.unavailableUntil, u.network.world.Now().Add(duration))
}

func (u *userNode) changeAddress(outage time.Duration) {
	u.markUnavailable(outage)
	u.link.Address = u.network.allocateAddress(roleUser)
	u.host.ChangeAddress(u.process.Now(), u.link.Address, outage)
}

func (u *userNode) pauseSender(duration time.Duration) {
	u.markUnavailable(duration)
	u.process.Pause(duration)
	drainUplink(u.process, u.host)
}

// drainUplink delivers the datagrams that a paused process has already sent. Its link emulator is paused with it, but a real link is not.
func drainUplink(process *simulation.Process, host *link.Host) {
	if process.IsKilled() {
		return
	}
	if deadline := host.TransmitDue(process.Now()); deadline != machine.Never {
		process.GetWorld().Schedule(deadline.Sub(process.Now()), func(machine.Time) { drainUplink(process, host) })
	}
}

// listWindowRelays returns the relays in the user's windows.
func (u *userNode) listWindowRelays() (relays []*relayNode) {
	for _, destination := range u.getStatus().Destinations {
		for _, member := range destination.Relays {
			index := slices.IndexFunc(u.network.relays, func(r *relayNode) bool { return r.String() == member.Relay })
			relays = append(relays, u.network.relays[index])
		}
	}
	return relays
}
