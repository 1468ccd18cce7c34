package daemon

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"net/netip"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/gateway/egress"
	"lirra.example/lirra/internal/gateway/egress/dns"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

const (
	// MaxLoopCount is the largest GatewayConfig.LoopCount.
	MaxLoopCount        = 256
	maxDefaultLoopCount = 4
	// pushTimeout is how long a gateway stays ready while no directory accepts its table.
	pushTimeout = 5 * time.Second
)

// GatewayConfig holds the parameters of a gateway.
type GatewayConfig struct {
	ManifestSource
	// LoopCount is the number of event loops. Zero selects one per core, up to 4.
	LoopCount int
	// ProbePort defaults to the port after the listen port.
	ProbePort        int
	CoalesceInterval time.Duration
	// DrainTimeout bounds the wait for open flows at shutdown.
	DrainTimeout  time.Duration
	EgressSources []netip.Addr
	EgressAllow   []netip.Prefix
	// Limits.MaxFlowCount must be positive. It is lowered to fit the descriptor limit.
	Limits                         gateway.Limits
	SeparateAddresses, PooledState bool
}

// GetRole implements RoleConfig.
func (*GatewayConfig) GetRole() Role { return RoleGateway }

func findGatewayEntry(manifest *identity.Manifest, signingKey ed25519.PublicKey) int {
	return slices.IndexFunc(manifest.Gateways, func(entry identity.GatewayEntry) bool { return signingKey.Equal(entry.SigningKey) })
}

type gatewayService struct {
	*operatorIdentity
	config  GatewayConfig
	logger  *slog.Logger
	entry   identity.GatewayEntry
	loops   []*netio.Loop
	gateway *gateway.Gateway
	// summary belongs to the latest table, and pushTime to the latest one that a directory accepted.
	summary  atomic.Pointer[discovery.CellSummary]
	pushTime atomic.Int64
}

func (c *GatewayConfig) startService(ctx context.Context, node NodeConfig) (*service, error) {
	if err := egress.SourcePool(c.EgressSources).Check(); err != nil {
		return nil, fmt.Errorf("--egress-source: %w", err)
	}
	self, err := c.loadIdentity(ctx, RoleGateway, node.StateDirectory, findGatewayEntry)
	if err != nil {
		return nil, err
	}
	s := &gatewayService{operatorIdentity: self, config: *c, logger: node.Logger, entry: self.store.Get().Gateways[self.entryIndex]}
	s.summary.Store(&discovery.CellSummary{})
	if limit := computeFlowLimit(getDescriptorLimit()); limit < c.Limits.MaxFlowCount {
		s.config.Limits.MaxFlowCount = limit
		s.logger.Warn("the descriptor limit lowers --max-flows", "descriptor_limit", getDescriptorLimit(), "max_flows", limit)
	}
	address, err := s.bindShards(selectListenAddress(node.ListenAddress, s.entry.Addresses))
	if err != nil {
		for _, loop := range s.loops {
			loop.Close()
		}
		return nil, err
	}

	// The tasks outlive ctx by the drain.
	lifetime, stop := context.WithCancel(context.Background())
	tasks, lifetime := errgroup.WithContext(lifetime)
	s.startTasks(lifetime, tasks)
	return &service{address: address.String(), fillStatus: s.fillStatus, run: func(ctx context.Context) error {
		select {
		case <-ctx.Done():
			s.drainFlows(lifetime)
		case <-lifetime.Done():
		}
		s.loops[0].Call(s.gateway.Close)
		stop()
		return tasks.Wait()
	}}, nil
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
	debug.SetGCPercent(dataPathGCPercent)
	endpoints, err := netio.ListenShardedUDP(s.loops, address, netio.ListenConfig{})
	if err != nil {
		return address, fmt.Errorf("--listen: %w", err)
	}
	address = endpoints[0].GetLocalAddress()
	probeAddress := netip.AddrPortFrom(address.Addr(), cmp.Or(uint16(s.config.ProbePort), address.Port()+1))
	probeEndpoint, err := s.loops[0].ListenUDP(probeAddress, netio.ListenConfig{})
	if err != nil {
		return address, fmt.Errorf("--probe-port: %w", err)
	}

	config := gateway.Config{
		ID: s.entry.ID, Key: s.key, Manifest: s.store.Get(), Limits: s.config.Limits, Logger: s.logger,
		ProbeHost: probeEndpoint, ProbePort: probeEndpoint.GetLocalAddress().Port(),
		SeparateAddresses: s.config.SeparateAddresses, DisablePooledState: !s.config.PooledState, AwaitsDirectory: true,
	}
	policy := egress.Config{Sources: s.config.EgressSources, Names: dns.NewCache(dns.LookUpSystem), Allow: s.config.EgressAllow, Logger: s.logger}
	for _, publicAddress := range s.entry.Addresses {
		policy.OwnAddresses = append(policy.OwnAddresses, publicAddress.Addr())
	}
	for index, loop := range s.loops {
		config.Shards = append(config.Shards, gateway.ShardEnvironment{Host: endpoints[index], Dialer: egress.NewDialer(loop, policy), GetDrainTime: loop.GetDrainTime})
	}
	s.gateway = gateway.New(config)
	for index, endpoint := range endpoints {
		endpoint.Start(s.gateway.GetShard(index))
	}
	probeEndpoint.Start(s.gateway.GetProbeMachine())
	return address, nil
}

// startTasks runs the loops and the directory clients until ctx ends.
func (s *gatewayService) startTasks(ctx context.Context, tasks *errgroup.Group) {
	for _, loop := range s.loops {
		tasks.Go(func() error { return loop.Run(ctx) })
	}
	s.store.Subscribe(func(manifest *identity.Manifest) {
		s.logger.Info("manifest loaded", "serial", manifest.Serial)
		s.loops[0].Post(func(machine.Time) { s.gateway.SetManifest(manifest) })
	})
	tasks.Go(func() error {
		maintainHugePages(ctx)
		return nil
	})
	tasks.Go(func() error {
		s.buildPublisher().Run(ctx)
		return nil
	})
	tasks.Go(func() error {
		discovery.PollManifest(ctx, s.store, s.bootstrap, nil, s.logger)
		return nil
	})
}

func (s *gatewayService) buildPublisher() discovery.Publisher {
	loop := s.loops[0]
	return discovery.Publisher{
		Gateway: s.entry.ID, Key: s.key, Store: s.store, Logger: s.logger,
		BuildTable: func() (discovery.CellTable, bool) {
			var table discovery.CellTable
			isRunning := loop.Call(func(now machine.Time) { table = s.gateway.BuildTable(now) })
			s.summary.Store(new(table.Summary))
			return table, isRunning
		},
		HandleCells: func(cells []discovery.CellSummary) {
			s.pushTime.Store(int64(netio.Now()))
			loop.Call(func(now machine.Time) { s.gateway.SetCells(now, cells) })
		},
		HandleIntroductions: func(introductions []discovery.Introduction) {
			loop.Call(func(now machine.Time) {
				for _, introduction := range introductions {
					s.gateway.Introduce(now, introduction)
				}
			})
		},
	}
}

func (s *gatewayService) fillStatus(status *Status) {
	manifest := s.store.Get()
	snapshot := &GatewayStatus{
		Status: s.gateway.GetStatus(), Name: s.entry.Name, ManifestSerial: manifest.Serial,
		MaxFlowCount: s.config.Limits.MaxFlowCount, Cell: *s.summary.Load(),
	}
	for _, loop := range s.loops {
		loop.Call(func(machine.Time) { snapshot.Loops = append(snapshot.Loops, loop.GetCounters()) })
	}
	status.Gateway = snapshot
	switch {
	case snapshot.Draining:
		status.NotReadyReason = "draining"
	case manifest.FindGateway(s.entry.ID) == nil:
		status.NotReadyReason = "the manifest no longer lists this gateway"
	case netio.Now().Sub(machine.Time(s.pushTime.Load())) > pushTimeout:
		status.NotReadyReason = "no directory accepts the relay table"
	}
}
