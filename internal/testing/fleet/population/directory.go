package population

import (
	"errors"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/testing/fleet/scenario"
	"lirra.example/lirra/internal/testing/link"
	"lirra.example/lirra/internal/wire"
)

const (
	// DirectoryRoundTrips covers the TCP handshake, the TLS handshake and the request.
	DirectoryRoundTrips = 3
	// A directory client spends replicaTimeout on each of up to maxReplicaAttempts unreachable replicas.
	replicaTimeout     = 3 * time.Second
	maxReplicaAttempts = 3
	// synBytes is the cost of an attempt that gets no answer.
	synBytes = 60
)

var errDirectoryBlocked = errors.New("directory blocked by the scenario")

// DirectoryMeter connects one user to its directory client. Its methods are safe for concurrent use.
type DirectoryMeter struct {
	// Credential authorizes the user's requests.
	Credential identity.Credential
	User       *scenario.User
	topology   *topology
	address    atomic.Pointer[netip.Addr]
	byteCount  atomic.Int64
	// retryCount is the number of attempts minus the requests already recorded.
	retryCount atomic.Int64
}

// GetAddress returns the user's current external address.
func (m *DirectoryMeter) GetAddress() netip.Addr { return *m.address.Load() }

// GetRegionRTT returns the round-trip time from the user's region to that of the directory at address.
// The client adds it to each of a request's round trips, because it selects the directory.
func (m *DirectoryMeter) GetRegionRTT(address netip.AddrPort) time.Duration {
	return 2 * m.topology.delays[m.User.Link.RegionIndex][m.topology.operatorNodes.Get(address).regionIndex]
}

// AddBytes counts bytes to or from a directory.
func (m *DirectoryMeter) AddBytes(byteCount int) { m.byteCount.Add(int64(byteCount)) }

// AddAttempt counts an attempt at one replica. Each beyond a call's first is recorded as another request.
func (m *DirectoryMeter) AddAttempt() { m.retryCount.Add(1) }

// directoryAccess is a sender's host and its discovery.Directory. It delays,
// blocks and counts what the sender exchanges with directories.
type directoryAccess struct {
	*link.Host
	masks  *mask.SenderLayer
	user   *userSlot
	client discovery.Directory
	ports  *nat.PortSet
}

func newDirectoryAccess(user *userSlot) *directoryAccess {
	config := &user.population.config
	masks := mask.NewSenderLayer(user.host, DeriveSeed(config.Scenario, "sender mask seed", user.parameters.Index, user.generation))
	user.host.FindMaskKey = masks.FindKey
	return &directoryAccess{user.host, masks, user, config.NewDirectory(user.host, &user.meter), nat.NewPortSet(masks, masks)}
}

// GetSendBuffer implements machine.Host.
func (a *directoryAccess) GetSendBuffer() []byte { return a.masks.GetSendBuffer() }

// Send implements machine.Host. A sender's only datagrams to the operator are address requests to directories.
func (a *directoryAccess) Send(destination netip.AddrPort, datagram []byte) {
	if a.user.blockCount == 0 || !a.user.population.topology.operatorNodes.Get(destination).exists {
		a.ports.Send(destination, datagram)
	}
}

func (a *directoryAccess) getTraversalPorts() *nat.PortSet {
	if !a.user.population.config.Senders.TraversesNATs {
		return nil
	}
	return a.ports
}

// Lookup implements discovery.Directory.
func (a *directoryAccess) Lookup(request discovery.LookupRequest, done func(machine.Time, discovery.LookupResponse, error)) {
	a.startRequest(
		func() { a.client.Lookup(request, done) },
		func(now machine.Time) { done(now, discovery.LookupResponse{}, errDirectoryBlocked) })
}

// Introduce implements discovery.Directory.
func (a *directoryAccess) Introduce(gateway wire.GatewayID, introductions []discovery.Introduction) {
	introductions = slices.Clone(introductions)
	a.startRequest(func() { a.client.Introduce(gateway, introductions) }, func(machine.Time) {})
}

func (a *directoryAccess) startRequest(transmit func(), fail func(now machine.Time)) {
	user, p := a.user, a.user.population
	startTime := p.config.Network.Now()
	p.config.Recorder.RecordDirectoryRequest(startTime, user.parameters.Index)
	wasBlocked := a.isBlocked(startTime)
	rtt := user.getLinkState(startTime).RTT + scenario.ConvertMilliseconds(p.config.Scenario.Run.OperatorRTTMs)
	p.scheduler.scheduleCallback(startTime.Add(DirectoryRoundTrips*rtt), func(now machine.Time) {
		switch {
		case user.host != a.Host:
		case wasBlocked || a.isBlocked(now):
			user.meter.AddBytes(synBytes)
			timeout := replicaTimeout * time.Duration(min(len(p.config.Manifest.Directories), maxReplicaAttempts))
			p.scheduler.scheduleCallback(startTime.Add(timeout), func(machine.Time) { a.Post(fail) })
		default:
			user.meter.retryCount.Add(-1)
			transmit()
		}
	})
}

func (a *directoryAccess) isBlocked(now machine.Time) bool {
	return a.user.blockCount > 0 || a.IsDown(now)
}
