package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/supervisor"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/gateway/egress"
	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/gateway/flowlog"
	"lirra.example/lirra/internal/gateway/hold"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/netio"
)

const (
	// MaxLoopCount is the largest GatewayConfig.LoopCount.
	MaxLoopCount        = 256
	maxDefaultLoopCount = 4
	// Name lookups may use 1/lookupSocketDivisor of the descriptors and ports.
	lookupSocketDivisor = 6
	// pushTimeout is how long a gateway stays ready while no directory accepts its table.
	pushTimeout = 5 * time.Second
)

var errUnconfirmedManifest = errors.New("no majority of the directories has confirmed that the manifest is current")

// GatewayConfig holds the parameters of a gateway.
type GatewayConfig struct {
	ManifestSource
	// LoopCount is the number of event loops. Zero selects one per core, up to 4.
	LoopCount int
	// ProbePort is zero for a changing port.
	ProbePort        int
	CoalesceInterval time.Duration
	// DrainTimeout bounds the wait for open flows at shutdown.
	DrainTimeout  time.Duration
	EgressSources []netip.Addr
	EgressAllow   []netip.Prefix
	// FlowLogBytes limits the size of the flow log.
	FlowLogBytes int64
	// Limits.MaxFlowCount must be positive. It is lowered to fit the descriptor limit.
	Limits                         gateway.Limits
	SeparateAddresses, PooledState bool
	HandleUnknownMessage           gateway.MessageHandler
	// Inheritance is nil unless a supervisor has started the process.
	Inheritance *supervisor.Inheritance
}

// GetRole implements RoleConfig.
func (*GatewayConfig) GetRole() lifecycle.Role { return lifecycle.RoleGateway }

// gatewayService runs a gateway under one manifest entry.
type gatewayService struct {
	*operatorIdentity
	config     GatewayConfig
	address    netip.AddrPort
	entry      identity.GatewayEntry
	flowLog    *flowlog.Log
	table      *hold.Table
	loops      []*netio.Loop
	gateway    *gateway.Gateway
	dialers    []*egress.Dialer
	allSources *discovery.SourceTable
	// summary belongs to the latest table, and pushTime to the latest one that a directory accepted.
	summary  atomic.Pointer[discovery.CellSummary]
	pushTime atomic.Int64
	// pushError is that of a later push. It stays nil while a push is merely slow.
	pushError atomic.Pointer[error]
	// The tasks run until lifetime ends, which stop causes.
	tasks    *errgroup.Group
	lifetime context.Context
	stop     context.CancelFunc
}

func (s *gatewayService) start(address netip.AddrPort) (err error) {
	if err := egress.SourcePool(s.config.EgressSources).Check(); err != nil {
		return fmt.Errorf("--egress-source: %w", err)
	}
	s.summary.Store(&discovery.CellSummary{})
	s.pushError.Store(&errUnconfirmedManifest)
	if limit := computeFlowLimit(getDescriptorLimit()); limit < s.config.Limits.MaxFlowCount {
		s.config.Limits.MaxFlowCount = limit
		s.logger.Warn("the descriptor limit lowers --max-flows", "descriptor_limit", getDescriptorLimit(), "max_flows", limit)
	}
	if s.address, err = s.bindShards(address); err != nil {
		for _, loop := range s.loops {
			loop.Close()
		}
		return err
	}
	s.lifetime, s.stop = context.WithCancel(context.Background())
	s.tasks, s.lifetime = errgroup.WithContext(s.lifetime)
	s.startTasks(s.lifetime, s.tasks)
	return nil
}

// close breaks the remaining flows and returns the fatal error, if there was one.
func (s *gatewayService) close() error {
	s.loops[0].Call(s.gateway.Close)
	s.stop()
	defer s.summary.Store(&discovery.CellSummary{})
	return s.tasks.Wait()
}

func (s *gatewayService) applyManifest() {
	s.loops[0].Post(func(machine.Time) { s.gateway.SetManifest(s.store.Get()) })
	for _, dialer := range s.dialers {
		dialer.ResetDeniedConnections()
	}
}

// bindShards creates the loops and the gateway, and returns the bound address.
func (s *gatewayService) bindShards(address netip.AddrPort) (netip.AddrPort, error) {
	loopCount := cmp.Or(s.config.LoopCount, min(runtime.GOMAXPROCS(0), maxDefaultLoopCount))
	for range loopCount {
		loop, err := netio.NewLoop(netio.LoopConfig{CoalesceInterval: s.config.CoalesceInterval, ReadWindowBytes: s.config.Limits.MemoryBytes / int64(loopCount)})
		if err != nil {
			return address, err
		}
		s.loops = append(s.loops, loop)
	}
	netio.ReserveProcessors(len(s.loops))
	debug.SetGCPercent(initialGCPercent)
	endpoints, err := netio.ListenShardedUDP(s.loops, address, netio.ListenConfig{IsServer: true})
	if err != nil {
		return address, fmt.Errorf("--listen: %w", err)
	}
	address = endpoints[0].GetLocalAddress()
	probeAddress := netip.AddrPortFrom(address.Addr(), uint16(s.config.ProbePort))
	probeEndpoint, err := s.loops[0].ListenUDP(probeAddress, netio.ListenConfig{})
	if err != nil {
		return address, fmt.Errorf("--probe-port: %w", err)
	}

	config := gateway.Config{
		ID: s.entry.ID, Key: s.key, Manifest: s.store.Get(), Limits: s.config.Limits, Logger: s.logger, Table: s.table,
		ProbeHost: probeEndpoint, ReadWallClock: time.Now, Forwarder: discovery.NewForwarder(s.store, nil),
		SeparateAddresses: s.config.SeparateAddresses, DisablePooledState: !s.config.PooledState, AwaitsDirectory: true,
		HandleUnknownMessage: s.config.HandleUnknownMessage,
	}
	if s.config.ProbePort == 0 {
		config.ProbeHost = nat.NewProbeHost(probeEndpoint, probeEndpoint, netio.Now)
	}
	s.allSources = discovery.NewSourceTable()
	policy := egress.Config{
		Sources: s.config.EgressSources, AllSources: s.allSources, Allow: s.config.EgressAllow, GetManifest: s.store.Get,
		Names: dns.NewCache(dns.LookUpSystem), Budget: egress.NewBudget(s.config.Limits.GetMemoryBytes()), FlowLog: s.flowLog, Logger: s.logger,
	}
	policy.Names.LimitSockets(min(getDescriptorLimit(), len(netio.ListEphemeralPorts())) / lookupSocketDivisor)
	for index, loop := range s.loops {
		s.dialers = append(s.dialers, egress.NewDialer(loop, policy))
		config.Shards = append(config.Shards, gateway.ShardEnvironment{Host: endpoints[index], Dialer: s.dialers[index], GetDrainTime: loop.GetDrainTime})
	}
	s.gateway = gateway.New(config)
	for index, endpoint := range endpoints {
		endpoint.Start(s.gateway.GetShard(index))
	}
	return address, nil
}

// startTasks runs the loops and the directory clients until ctx ends.
func (s *gatewayService) startTasks(ctx context.Context, tasks *errgroup.Group) {
	for _, loop := range s.loops {
		tasks.Go(func() error { return loop.Run(ctx) })
	}
	tasks.Go(func() error {
		tuneCollector(ctx, s.gateway.GetStatus)
		return nil
	})
	tasks.Go(func() error {
		maintainHugePages(ctx)
		return nil
	})
	tasks.Go(func() error {
		// The gateway accepts sessions after its first push, and a manifest from an old disk may lack revocations.
		select {
		case <-s.replicator.Confirmed():
			s.buildPublisher().Run(ctx)
		case <-ctx.Done():
		}
		return nil
	})
}

func (s *gatewayService) buildPublisher() discovery.Publisher {
	loop := s.loops[0]
	return discovery.Publisher{
		Gateway: s.entry.ID, Key: s.key, Store: s.store, Logger: s.logger,
		AllSources: s.allSources, ListOwnSources: func() []netip.Addr { return egress.ListOwnAddresses(s.config.EgressSources) },
		BuildTable: func() (discovery.CellTable, bool) {
			var table discovery.CellTable
			isRunning := loop.Call(s.gateway.CaptureTable)
			if isRunning {
				table = s.gateway.FinishTable()
			}
			s.summary.Store(new(table.Summary))
			return table, isRunning
		},
		HandleCells: func(cells []discovery.CellSummary) {
			s.pushTime.Store(int64(netio.Now()))
			s.pushError.Store(nil)
			loop.Call(func(now machine.Time) { s.gateway.SetCells(now, cells) })
		},
		BuildReport: func(query discovery.ReportQuery) discovery.Report {
			var relays []discovery.RelayReport
			loop.Call(func(now machine.Time) { relays = s.gateway.ListRelays(now) })
			return discovery.BuildReport(query, s.entry.ID, s.gateway.ListUsers(netio.Now()), relays)
		},
		HandlePushError: func(err error) { s.pushError.Store(&err) },
		HandleIntroductions: func(introductions []discovery.Introduction) {
			loop.Call(func(now machine.Time) {
				for _, introduction := range introductions {
					s.gateway.Introduce(now, introduction)
				}
			})
		},
	}
}

func (s *gatewayService) fillStatus(status *lifecycle.Status) {
	manifest := s.store.Get()
	snapshot := &GatewayStatus{
		Status: s.gateway.GetStatus(), Name: s.entry.Name, ManifestSerial: manifest.GetLatestSerial(),
		MaxFlowCount: s.config.Limits.GetFlowLimit(), Cell: *s.summary.Load(),
	}
	for _, loop := range s.loops {
		loop.Call(func(machine.Time) { snapshot.Loops = append(snapshot.Loops, loop.GetCounters()) })
	}
	status.Details = snapshot
	status.AddWarning(s.flowLog.GetError())
	if s.table != nil {
		snapshot.CrashCount = s.config.Inheritance.CrashCount
		status.AddWarning(s.table.GetError())
	}
	status.AddWarning(s.store.GetStorageError())
	switch pushError := s.pushError.Load(); {
	case manifest.FindGateway(s.entry.ID) == nil:
		status.NotReadyReason = "the manifest no longer lists this gateway"
	case snapshot.Draining:
		status.NotReadyReason = "draining"
	case pushError != nil && netio.Now().Sub(machine.Time(s.pushTime.Load())) > pushTimeout:
		status.NotReadyReason = "no directory accepts the relay table: " + (*pushError).Error()
	}
}
