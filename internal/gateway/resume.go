package gateway

import (
	"net/netip"

	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// This file connects the sessions to the table in which their flows outlive the process (docs/gateway-restarts.md).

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
}

// getHolder returns nil if the gateway has no table.
func (s *shard) getHolder() *shardHolder { return s.gateway.holders[s.index] }

func (g *Gateway) initializeHolders() {
	g.holders = make([]*shardHolder, len(g.config.Shards))
	if g.config.Table == nil {
		return
	}
	for index, environment := range g.config.Shards {
		g.holders[index] = &shardHolder{g.config.Table.NewArena(), environment.Dialer.(HoldingDialer)}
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

// IsResumingUser reports whether user had a session when a recent process ended. It is safe for concurrent use.
func (g *Gateway) IsResumingUser(user wire.UserID) bool {
	return g.config.Table != nil && g.config.Table.HasInheritedUser(user)
}

// maintainHeldState runs at the shard's start, and then once per trimInterval.
func (s *shard) maintainHeldState(now machine.Time) {
	holder := s.getHolder()
	if holder == nil {
		return
	}
	// An inherited flow waits as long as that of a silent session, because its sender's link may be down.
	holder.arena.Expire(now, flowTimeout-trimInterval)
	holder.arena.Trim()
	if s.index == 0 {
		s.gateway.saveRelays(now)
	}
}

// saveRelays writes the registry's checkpoint. Its first call restores that of the previous process.
func (g *Gateway) saveRelays(now machine.Time) {
	table := g.config.Table
	if g.checkpoint == nil {
		g.registry.RestoreCheckpoint(now, table.LoadCheckpoint())
	}
	g.checkpoint = g.registry.AppendCheckpoint(now, g.checkpoint[:0], hold.MaxCheckpointSize)
	table.SaveCheckpoint(g.checkpoint)
}

// holdSession records a new session before its sender can know of it.
func (s *session) holdSession(association wire.Association) {
	if table := s.shard.gateway.config.Table; table != nil {
		s.association, s.record = association, table.AddSession(s.userID, s.ID, association)
	}
}

// sendReset answers a packet of a session that the shard does not have.
func (s *shard) sendReset(source netip.AddrPort, route wire.Route, datagram []byte) {
	gateway, appendReset := s.gateway, wire.AppendStatelessReset
	if gateway.isRestarting.Load() || gateway.config.Table != nil && gateway.config.Table.HasInheritedSession(route.Session) {
		appendReset = wire.AppendRestartNotice
	}
	s.host.Send(source, appendReset(s.host.GetSendBuffer(), route, wire.GetPacketTag(datagram), gateway.config.Key.Signing))
}

// AnnounceRestart needs Config.Table. It tells the senders to resume their flows with the next process, and accepts no further session.
// The other shards do so at their next callback. The process must then end without Close.
func (g *Gateway) AnnounceRestart(now machine.Time) {
	g.isRestarting.Store(true)
	g.isAwaitingDirectory.Store(true)
	for _, shard := range g.shards[1:] {
		shard.host.Post(shard.abandonSessions)
	}
	g.shards[0].abandonSessions(now)
	g.saveRelays(now)
}

func (s *shard) abandonSessions(now machine.Time) {
	for _, session := range s.sessions {
		if session.GetCloseReason() == wire.ReasonNone {
			session.record = nil
			session.AnnounceRestart(now)
		}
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
		if key, isResumed := flow.GetResumedKey(); isResumed {
			record = holder.arena.AddFlow(nil, s.userID, key)
		} else {
			record = holder.arena.AddFlow(s.record, s.userID, wire.FlowKey{Association: s.association, Flow: flow.GetID()})
		}
		flow.SetJournal(record)
	}
	holder.dialer.DialHeld(s.userID, target, record, done)
}

// TakeHeldFlow implements transport.FlowHolder. The handshake has checked the user's credential against the revocations.
func (s *session) TakeHeldFlow(_ machine.Time, flow *flows.Flow, request wire.Resume) flows.HeldFlow {
	holder := s.shard.getHolder()
	if holder == nil {
		return flows.LostFlow
	}
	held := holder.arena.TakeFlow(s.userID, request, holder.dialer.AdoptConnection)
	if held.State == flows.HeldConnected {
		s.countUserFlows(1)
		s.shard.gateway.flowCount.Add(1)
		flow.SetObserver(s)
		held.Socket = s.limitRate(held.Socket, wire.NetworkTCP)
	}
	return held
}
