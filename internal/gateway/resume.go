package gateway

import (
	"net/netip"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/gateway/relaystate"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/handshake"
)

// This file connects the sessions to the table in which they outlive the process (docs/gateway-restarts.md).

// HoldingDialer is a Dialer whose TCP sockets outlive the process.
type HoldingDialer interface {
	// DialHeld is Dial for a TCP flow. It continues the inherited attempts of record, and records its own.
	DialHeld(user wire.UserID, target wire.Target, record *hold.Flow, done func(now machine.Time, socket machine.Socket, reason wire.Reason))
	// AdoptConnection is a hold.AdoptFunc that applies the deny list.
	AdoptConnection(connection hold.Connection) (machine.Socket, wire.Reason)
}

// shardHolder is one shard's access to Config.Table.
type shardHolder struct {
	arena  *hold.Arena
	dialer HoldingDialer
	// inherited holds the sessions of the previous process until restoreSessions.
	inherited []*hold.Session
}

// getHolder returns nil if the gateway has no table.
func (s *shard) getHolder() *shardHolder { return s.gateway.holders[s.index] }

func (g *Gateway) initializeHolders() {
	g.holders = make([]*shardHolder, len(g.config.Shards))
	if g.config.Table == nil {
		return
	}
	for index, environment := range g.config.Shards {
		g.holders[index] = &shardHolder{arena: g.config.Table.NewArena(), dialer: environment.Dialer.(HoldingDialer)}
	}
	for _, record := range g.config.Table.TakeSessions() {
		holder := g.holders[g.getShardIndex(record.GetID())]
		holder.inherited = append(holder.inherited, record)
	}
	// The previous process would have gone on serving with this manifest.
	if manifest := g.config.Manifest; manifest.HasPolicy() && g.config.Table.IsManifestCurrent(getManifestVersion(manifest)) {
		g.isAwaitingDirectory.Store(false)
	}
}

// getManifestVersion orders the changes of the manifest and of its policy.
func getManifestVersion(manifest *identity.Manifest) uint64 {
	return manifest.GetRevision() - manifest.Serial + manifest.GetLatestSerial()
}

// recordManifest follows each change of the manifest or of isAwaitingDirectory.
func (g *Gateway) recordManifest() {
	if g.config.Table != nil && !g.isAwaitingDirectory.Load() {
		g.config.Table.RecordManifest(getManifestVersion(g.manifest.Load()))
	}
}

// countInheritedFlows returns the number of flows that wait for their senders. It is safe for concurrent use.
func (g *Gateway) countInheritedFlows() int {
	if g.config.Table == nil {
		return 0
	}
	return g.config.Table.CountInheritedFlows()
}

// saveBottleneck runs at each housekeeping.
func (s *shard) saveBottleneck(now machine.Time) {
	if holder := s.getHolder(); holder != nil && holder.inherited == nil {
		*s.gateway.config.Table.GetBottleneck(s.index) = s.resources.Bottleneck.BuildRecord(now)
	}
}

// maintainHeldState runs at the shard's start, and then once per trimInterval.
func (s *shard) maintainHeldState(now machine.Time) {
	holder := s.getHolder()
	if holder == nil {
		return
	}
	holder.arena.Trim()
	if s.index == 0 {
		s.gateway.saveRelays(now)
	}
}

// saveRelays writes the registry's checkpoint. Its first call restores that of the previous process, and then the sessions.
func (g *Gateway) saveRelays(now machine.Time) {
	table := g.config.Table
	if g.checkpoint == nil {
		g.registry.RestoreCheckpoint(now, table.LoadCheckpoint())
		for _, shard := range g.shards {
			shard.host.Post(shard.restoreSessions)
		}
	}
	g.checkpoint = g.registry.AppendCheckpoint(now, g.checkpoint[:0], hold.MaxCheckpointSize)
	table.SaveCheckpoint(g.checkpoint)
}

// heldSession is a session's record, and implements transport.Holder.
type heldSession struct {
	*hold.Session
	session *session
	// isSuspended is set while the manifest may lack the user's revocation.
	isSuspended bool
}

// noticeLimit bounds the notices that the packets of one attachment cause.
var noticeLimit = machine.RateLimit{PerSecond: 2, Burst: 1}

// holdSession records a new session before its sender can know of it. It returns nil if the gateway has no table.
func (s *shard) holdSession(id wire.SessionID, acceptance *handshake.Acceptance) *heldSession {
	holder := s.getHolder()
	if holder == nil {
		return nil
	}
	identity := hold.Identity{Secret: handshake.DeriveRestartSecret(acceptance.Keys.Cipher, &acceptance.Keys.Receive), Certificate: *acceptance.Certificate}
	return &heldSession{Session: holder.arena.AddSession(id, &identity)}
}

func (s *shard) restoreSessions(now machine.Time) {
	holder := s.getHolder()
	if holder.inherited != nil {
		s.resources.Bottleneck.Restore(now, *s.gateway.config.Table.GetBottleneck(s.index))
	}
	for _, record := range holder.inherited {
		inherited := record.Adopt(holder.arena)
		notice, keys := inherited.Secret.BuildNotice(inherited.Generation, s.entropy.DrawSeed())
		restored := s.addSession(now, record.GetID(), &keys, new(inherited.Certificate), &heldSession{Session: record, isSuspended: true})
		keys.Erase()
		restored.notice = notice
		restored.Restore(now, inherited.Estimates, inherited.Paths)
		restored.maintainRecord(now)
	}
	holder.inherited = nil
}

// maintainRecord runs after a restoration and at each housekeeping.
func (s *session) maintainRecord(now machine.Time) {
	held, gateway := s.held, s.shard.gateway
	if held == nil {
		return
	}
	// An inherited flow waits as long as that of a silent session, because its sender's link may be down.
	if gateway.countInheritedFlows() > 0 {
		held.ExpireFlows(now, flowTimeout)
	}
	switch silence := now.Sub(s.GetLastReceiveTime()); {
	case s.notice == nil:
		if silence < 2*relaystate.UpdateInterval {
			held.SetEstimates(s.BuildRecord())
		}
	case silence > flowTimeout:
		s.Close(now, wire.ReasonSessionLost, false)
	case !held.isSuspended || gateway.isAwaitingDirectory.Load():
	case gateway.manifest.Load().CheckCertificate(s.certificate, gateway.getWallTime(now)) != nil:
		s.Close(now, wire.ReasonUnauthorized, false)
	default:
		held.isSuspended = false
		s.sendIdleBudget(now)
		for _, path := range s.ListNoticePaths() {
			s.sendNotice(path.Address, wire.Route{Attachment: path.Attachment, Session: s.ID})
		}
	}
}

// handleFirstPacket is HandlePacket for a session with a notice, which answers each packet that has earlier keys.
func (s *session) handleFirstPacket(now machine.Time, source netip.AddrPort, route wire.Route, datagram []byte) {
	switch shard := s.shard; {
	case s.held.isSuspended:
	case s.HandlePacket(now, source, route, datagram):
		s.notice = nil
	case shard.isRegistered(now, source) && shard.handshakes.takeToken(now, returnPath{source, route}, noticeLimit):
		s.sendNotice(source, route)
	}
}

func (s *session) sendNotice(relay netip.AddrPort, route wire.Route) {
	route.Type = wire.TypeStatelessReset
	s.shard.host.Send(relay, append(route.Append(s.shard.host.GetSendBuffer()), s.notice...))
}

// sendReset answers a packet of a session that the shard does not have.
func (s *shard) sendReset(source netip.AddrPort, route wire.Route, datagram []byte) {
	if holder := s.getHolder(); holder == nil || holder.inherited == nil {
		s.host.Send(source, wire.AppendStatelessReset(s.host.GetSendBuffer(), route, wire.GetPacketTag(datagram), s.gateway.config.Key.Signing))
	}
}

// AnnounceRestart needs Config.Table. It tells the senders to expect a pause, and the other shards
// do so at their next callback. The process must then end without Close.
func (g *Gateway) AnnounceRestart(now machine.Time) {
	for _, shard := range g.shards[1:] {
		shard.host.Post(shard.announceRestart)
	}
	g.shards[0].announceRestart(now)
	g.saveRelays(now)
}

func (s *shard) announceRestart(now machine.Time) {
	for _, session := range s.sessions {
		session.AnnounceRestart(now)
	}
}

// dialOrigin records a TCP flow before its connect, unless it has the record of the previous process.
func (s *session) dialOrigin(flow *flows.Flow, target wire.Target, done func(machine.Time, machine.Socket, wire.Reason)) {
	holder := s.shard.getHolder()
	if holder == nil || target.Network != wire.NetworkTCP {
		s.shard.dialer.Dial(s.userID, target, done)
		return
	}
	record, isInherited := flow.GetJournal().(*hold.Flow)
	if !isInherited {
		record = s.held.AddFlow(flow.GetID())
		flow.SetJournal(record)
	}
	holder.dialer.DialHeld(s.userID, target, record, done)
}

// TakeHeldFlow implements transport.Holder.
func (h *heldSession) TakeHeldFlow(_ machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow {
	s := h.session
	held := h.TakeFlow(request, s.shard.getHolder().dialer.AdoptConnection)
	if held.State == flows.HeldConnected {
		s.countUserFlows(1)
		s.shard.gateway.flowCount.Add(1)
		flow.SetObserver(s)
		held.Socket = s.limitRate(held.Socket, wire.NetworkTCP)
	}
	return held
}
