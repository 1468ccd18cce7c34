package cli

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/proxy"
	"lirra.example/lirra/internal/sender/tun/system"
	"lirra.example/lirra/internal/wire"
)

const (
	defaultProxyAddress = "127.0.0.1:1080"
	proxyAddressUsage   = "address of the SOCKS5 and HTTP proxy; port 0 selects a free port"
	passwordUsage       = "proxy `PASSWORD`; required unless --listen is a loopback address"
)

func addClientFlags(flags *pflag.FlagSet, settings *daemon.SenderConfig) {
	flags.StringVar(&settings.Invitation, "invitation", "", "the secret invitation `STRING`; LIRRA_INVITATION keeps it out of the process list")
	flags.Var(config.NewList(&settings.Routes, "DOMAIN=REGION", sender.ParseRoute), "route", "send a domain or an address range to a region's gateways, or with the region 'direct' around Lirra; repeatable")
	flags.StringVar(&settings.Region, "region", "", "`NAME` of the region whose gateways carry the flows that match no --route (default: the nearest)")
	flags.Var(cmdline.NewAddressValue(&settings.UDPAddress, "[::]:0"), "udp-listen", "local UDP address for relays")
}

// checkInvitation is not the flag's parser, whose error would print that secret.
func checkInvitation(invitation string) (err error) {
	if invitation != "" {
		_, err = identity.ParseInvitation(invitation)
	}
	return err
}

func checkSenderSettings(settings *daemon.SenderConfig, proxyAddress netip.AddrPort) error {
	if err := settings.Proxy.Validate(proxyAddress); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	for _, forward := range settings.Forwards {
		if err := proxy.ValidateForwardAddress(forward.Address); err != nil {
			return fmt.Errorf("--forward: %w", err)
		}
	}
	if _, err := sender.NormalizeRoutes(settings.Routes); err != nil {
		return fmt.Errorf("--route: %w", err)
	}
	return checkInvitation(settings.Invitation)
}

func newSenderCommand(p *cmdline.Program) *cobra.Command {
	command := &cobra.Command{
		Short:   "Run a user's local SOCKS5 and HTTP proxy",
		Example: "  lirra sender --invitation lirra-invitation-2-...\n  curl --proxy socks5h://127.0.0.1:1080 https://example.com/",
	}
	settings := &daemon.SenderConfig{}
	node := p.BindNode(command, settings, defaultProxyAddress, proxyAddressUsage)
	command.Args = cmdline.RejectArguments
	command.PreRunE = func(*cobra.Command, []string) error {
		return p.RejectSetting(checkSenderSettings(settings, node.ListenAddress))
	}
	flags := command.Flags()
	addClientFlags(flags, settings)
	flags.Var(config.NewList(&settings.Forwards, "[IP:]PORT=HOST:PORT", parseForward), "forward", "connect a loopback port to an origin; repeatable")
	flags.StringVar(&settings.Proxy.Username, "username", "", "proxy user `NAME` that goes with --password (default: any)")
	flags.StringVar(&settings.Proxy.Password, "password", "", passwordUsage)
	AddFastOpenFlag(flags, &settings.FastOpen)
	config.AddBoolean(flags, &settings.MapsPort, "port-mapping", true, "ask the router for a port by PCP, NAT-PMP or UPnP if its NAT keeps relays out of reach")
	// --tun spares configuring each application. It is off because it needs root and changes the machine's routes. Turn it on for a personal Linux machine: journal/tun-device.md.
	config.AddBoolean(flags, &settings.UsesTUN, "tun", false, "carry all of this machine's traffic, and block the rest; needs Linux, and root or CAP_NET_ADMIN")
	command.AddCommand(&cobra.Command{
		Use: "restore-network", Short: "Unblock the network after a sender with --tun has crashed", Args: cobra.NoArgs,
		RunE: func(*cobra.Command, []string) error { return system.RestoreNetwork() },
	}, newSenderRelaysCommand(p, node))
	return command
}

func newSupervisorCommand() *cobra.Command {
	return &cobra.Command{Use: system.SupervisorCommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return system.RunSupervisor() }}
}

func newConnectCommand(p *cmdline.Program) *cobra.Command {
	var settings daemon.SenderConfig
	var node lifecycle.NodeConfig
	command := &cobra.Command{
		Use:         "connect {HOST PORT | HOST:PORT}",
		Short:       "Connect standard input and output to an origin",
		Long:        "Connect standard input and output to an origin.\nIt shares the session of a running sender that has the same settings, or else starts its own.\nIt reads the [sender] table of the --config file.",
		Example:     "  ssh -o ProxyCommand='lirra connect %h %p' example.com",
		Args:        cobra.RangeArgs(1, 2),
		Annotations: map[string]string{cmdline.TableAnnotation: string(lifecycle.RoleSender)},
		PreRunE:     func(*cobra.Command, []string) error { return p.RejectSetting(checkInvitation(settings.Invitation)) },
		RunE: func(command *cobra.Command, arguments []string) error {
			cmdline.RestoreIgnoredInterrupt()
			address := arguments[0]
			if len(arguments) == 2 {
				address = net.JoinHostPort(strings.Trim(arguments[0], "[]"), arguments[1])
			}
			target, err := wire.ParseTarget(address)
			if err != nil {
				return err
			}
			if !command.Flags().Changed("log-level") {
				p.LogLevel = slog.LevelWarn // Standard error is the terminal of the ssh session.
			}
			if config.GetSource(command.Flags(), "udp-listen") != config.SourceCommandLine {
				settings.UDPAddress = netip.AddrPortFrom(settings.UDPAddress.Addr(), 0) // The configured port is the sender's.
			}
			node.Logger = p.NewLogger(command)
			output := newConnectOutput(os.Stdin, os.Stdout, os.Stderr)
			err = settings.ConnectStreams(command.Context(), node, target, connectInput{os.Stdin, output}, output)
			if err != nil && command.Context().Err() != nil || errors.Is(err, syscall.EPIPE) {
				return cmdline.ErrSilent // ssh ends every session by closing the pipes and sending SIGHUP.
			}
			return err
		},
	}
	addClientFlags(command.Flags(), &settings)
	cmdline.AddStateDirectoryFlag(command.Flags(), &node.StateDirectory, string(lifecycle.RoleSender), "the manifest")
	return command
}

func parseForward(text string) (forward daemon.Forward, err error) {
	local, target, hasSeparator := strings.Cut(text, "=")
	if !hasSeparator {
		return forward, errors.New("expected [IP:]PORT=HOST:PORT, such as 2222=example.com:22")
	}
	// Unlike other addresses, ":PORT" means loopback here.
	if forward.Address, err = config.ParseListenAddress(strings.TrimPrefix(strings.TrimSpace(local), ":")); err == nil {
		forward.Target, err = wire.ParseTarget(strings.TrimSpace(target))
	}
	return forward, err
}
