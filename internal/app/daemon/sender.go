package daemon

import (
	"context"
	"errors"
	"fmt"
	"net/netip"

	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/statuspage"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun/system"
	"lirra.example/lirra/internal/wire"
)

// Forward connects every connection on a local address to one target.
type Forward struct {
	Address netip.AddrPort
	Target  wire.Target
}

// SenderConfig holds the parameters of a sender.
type SenderConfig struct {
	Invitation string
	Routes     []sender.Route
	Region     string
	Forwards   []Forward
	Proxy      proxy.Config
	// UDPAddress is the local address for relays. Zero selects a free port on all interfaces.
	UDPAddress netip.AddrPort
	FastOpen   sender.FastOpen
	UsesTUN    bool
	MapsPort   bool
}

// GetRole implements RoleConfig.
func (*SenderConfig) GetRole() lifecycle.Role { return lifecycle.RoleSender }

// startClient completes config from c and node.
func (c *SenderConfig) startClient(ctx context.Context, node lifecycle.NodeConfig, config client.Config) (*client.Client, error) {
	if c.Invitation == "" {
		return nil, errors.New("an invitation is required: set --invitation, LIRRA_INVITATION, or invitation in the --config file")
	}
	netio.ReserveProcessors(1)
	config.Invitation, config.Routes, config.Region, config.ListenAddress = c.Invitation, c.Routes, c.Region, c.UDPAddress
	config.StateDirectory, config.Logger = node.StateDirectory, node.Logger
	return client.Start(ctx, config)
}

// senderService has nil for each part that has not started.
type senderService struct {
	tunnel           *system.Tunnel
	client           *client.Client
	server           *proxy.Server
	forwardAddresses []netip.AddrPort
}

// StartService implements lifecycle.RoleConfig.
func (c *SenderConfig) StartService(ctx context.Context, node lifecycle.NodeConfig) (*lifecycle.Service, error) {
	s := &senderService{}
	if err := s.start(ctx, node, c); err != nil {
		return nil, errors.Join(err, s.close(ctx))
	}
	loggedError := "starting"
	var page statuspage.Page
	recordStatus := func() {
		status := s.client.GetStatus()
		if page.RecordTraffic(status.Counters.Transport.ReceivedBytes, status.Counters.Transport.SentBytes); status.LastError != loggedError {
			loggedError = status.LastError
			node.Logger.Info("sender state changed", "connected", status.Connected, "cause", status.LastError)
		}
	}
	return &lifecycle.Service{Address: s.server.GetAddress().String(), FillStatus: s.fillStatus, Handlers: page.BuildHandlers(), Run: func(ctx context.Context) error {
		lifecycle.WaitForStop(ctx, s.client.Done(), recordStatus)
		return s.close(ctx)
	}}, nil
}

func (s *senderService) start(ctx context.Context, node lifecycle.NodeConfig, config *SenderConfig) (err error) {
	clientConfig := client.Config{RetriesManifest: true, ProxyPort: node.ListenAddress.Port(), FastOpen: config.FastOpen, MapsPort: config.MapsPort}
	if config.UsesTUN {
		if s.tunnel, err = system.OpenTunnel(node.Logger); err != nil {
			return fmt.Errorf("--tun: %w", err)
		}
		clientConfig.ProtectSocket, clientConfig.ListResolvers = system.ProtectSocket, system.ListDirectResolvers
	}
	if s.client, err = config.startClient(ctx, node, clientConfig); err != nil {
		return err
	}
	if err := s.bindPorts(node, *config); err != nil {
		return err
	}
	if config.shareSession(node, s.server); s.tunnel != nil {
		return s.tunnel.StartStack(s.client.Opener, s.server)
	}
	return nil
}

func (s *senderService) bindPorts(node lifecycle.NodeConfig, config SenderConfig) (err error) {
	config.Proxy.DescriptorLimit, config.Proxy.Logger = getDescriptorLimit(), node.Logger
	if s.server, err = proxy.Listen(node.ListenAddress, s.client.Opener, config.Proxy); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	for _, forward := range config.Forwards {
		address, err := s.server.ListenForward(forward.Address, forward.Target)
		if err != nil {
			return fmt.Errorf("--forward: %w", err)
		}
		s.forwardAddresses = append(s.forwardAddresses, address)
	}
	return nil
}

// close treats the end of ctx as the user's request to stop, unless a restart may follow.
func (s *senderService) close(ctx context.Context) (err error) {
	if s.server != nil {
		s.server.Close()
	}
	if s.client != nil {
		err = s.client.Close()
	}
	if s.tunnel != nil {
		err = errors.Join(err, s.tunnel.Close(ctx.Err() != nil && !errors.Is(context.Cause(ctx), lifecycle.ErrMayRestart)))
	}
	return err
}

func (s *senderService) fillStatus(status *lifecycle.Status) {
	snapshot := &SenderStatus{Status: s.client.GetStatus(), Proxy: s.server.GetCounters(), ForwardAddresses: s.forwardAddresses}
	if s.tunnel != nil {
		if err := s.tunnel.GetError(); err != nil {
			snapshot.Connected, snapshot.LastError = false, err.Error()
		}
	}
	status.Details, status.NotReadyReason = snapshot, snapshot.LastError
	status.Warnings = append(status.Warnings, s.client.ListWarnings(status.Version)...)
}
