package daemon

import (
	"context"
	"errors"
	"math"
	"path/filepath"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/supervisor"
	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/identity"
)

// FlowLogDirectoryName is the name of the flow log in a gateway's state directory.
const FlowLogDirectoryName = "flows"

// gatewaySupervisor runs one gatewayService at a time, for the entry that the manifest currently has for the node's key.
type gatewaySupervisor struct {
	*operatorIdentity
	config  *GatewayConfig
	node    lifecycle.NodeConfig
	flowLog *flowlog.Log
	table   *hold.Table
	current atomic.Pointer[gatewayService]
	// updates receives a value after each change of the manifest.
	updates chan struct{}
}

// StartService implements lifecycle.RoleConfig.
func (c *GatewayConfig) StartService(ctx context.Context, node lifecycle.NodeConfig) (*lifecycle.Service, error) {
	self, err := c.loadIdentity(ctx, lifecycle.RoleGateway, node, (*identity.Manifest).FindGatewayIndex)
	if err != nil {
		return nil, err
	}
	s := &gatewaySupervisor{operatorIdentity: self, config: c, node: node, updates: make(chan struct{}, 1)}
	s.flowLog = flowlog.New(filepath.Join(node.StateDirectory, FlowLogDirectoryName), c.FlowLogBytes, s.getFlowLogRetention)
	s.table = s.openTable()
	if err := s.startGateway(*s.findEntry()); err != nil {
		return nil, err
	}
	if c.Inheritance != nil {
		c.Inheritance.ReportStart()
	}
	s.store.Subscribe(func(manifest *identity.Manifest) {
		s.current.Load().applyManifest()
		select {
		case s.updates <- struct{}{}:
		default:
		}
		node.Logger.Info("manifest loaded", "serial", manifest.GetLatestSerial())
	})
	return &lifecycle.Service{
		Address: s.current.Load().address.String(), Run: self.addBackgroundTasks(s.run, s.flowLog.Run),
		FillStatus: func(status *lifecycle.Status) {
			s.current.Load().fillStatus(status)
			status.AddWarning(s.store.GetRecordsWarning())
		},
	}, nil
}

// getFlowLogRetention keeps every record until the manifest is confirmed, because an outdated one may have a shorter retention.
// The gateway serves nobody until then.
func (s *gatewaySupervisor) getFlowLogRetention() time.Duration {
	select {
	case <-s.replicator.Confirmed():
		return s.store.Get().FlowLogRetention
	default:
		return math.MaxInt64
	}
}

// findEntry returns nil if the manifest does not list the node's key.
func (s *gatewaySupervisor) findEntry() *identity.GatewayEntry {
	manifest := s.store.Get()
	if index := manifest.FindGatewayIndex(identity.GetPublicKey(s.key.Signing)); index >= 0 {
		return &manifest.Gateways[index]
	}
	return nil
}

func (s *gatewaySupervisor) startGateway(entry identity.GatewayEntry) error {
	started := &gatewayService{operatorIdentity: s.operatorIdentity, config: *s.config, entry: entry, flowLog: s.flowLog, table: s.table}
	if err := started.start(selectListenAddress(s.node.ListenAddress, entry.Addresses)); err != nil {
		return err
	}
	s.current.Store(started)
	started.applyManifest()
	return nil
}

func (s *gatewaySupervisor) run(ctx context.Context) error {
	for {
		running := s.current.Load()
		isReplaced := s.serveEntry(ctx, running)
		if isUpgrade(ctx) {
			running.announceRestart()
			return nil
		}
		if err := running.close(); err != nil || !isReplaced {
			return err
		}
		entry := s.waitForEntry(ctx)
		if entry == nil {
			return nil
		}
		s.logger.Info("restarting with the manifest's new entry", "name", entry.Name, "id", entry.ID)
		if err := s.startGateway(*entry); err != nil {
			return err
		}
	}
}

func isUpgrade(ctx context.Context) bool { return errors.Is(context.Cause(ctx), supervisor.ErrUpgrade) }

// serveEntry returns for an upgrade or when running has drained or failed, and reports whether a change of its entry is the reason.
func (s *gatewaySupervisor) serveEntry(ctx context.Context, running *gatewayService) bool {
	for drainStart := (<-chan time.Time)(nil); ; {
		select {
		case <-ctx.Done():
			if !isUpgrade(ctx) {
				running.drainFlows(running.lifetime, func() bool { return false })
			}
			return false
		case <-running.lifetime.Done():
			return false
		case <-drainStart:
			if running.drainFlows(running.lifetime, func() bool { return s.hasCurrentEntry(running) }) {
				return true
			}
		case <-s.updates:
		}
		switch {
		case s.hasCurrentEntry(running):
			drainStart = nil
		case s.store.Get().HasPolicy():
			drainStart = time.After(0)
		case drainStart == nil:
			drainStart = time.After(policyTimeout) // Its records, which may revoke users, follow.
		}
	}
}

// hasCurrentEntry reports whether the manifest lists the node with the ID and the listen address of running.
func (s *gatewaySupervisor) hasCurrentEntry(running *gatewayService) bool {
	entry := s.findEntry()
	return entry != nil && entry.ID == running.entry.ID && selectListenAddress(s.node.ListenAddress, entry.Addresses) == selectListenAddress(s.node.ListenAddress, running.entry.Addresses)
}

// waitForEntry returns nil if ctx ends first.
func (s *gatewaySupervisor) waitForEntry(ctx context.Context) *identity.GatewayEntry {
	for ctx.Err() == nil {
		if entry := s.findEntry(); entry != nil {
			return entry
		}
		select {
		case <-ctx.Done():
		case <-s.updates:
		}
	}
	return nil
}
