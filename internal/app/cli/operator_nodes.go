package cli

import (
	"fmt"
	"math"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/daemon"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/gateway"
)

// bindOperatorNode is BindNode for the roles that the manifest lists.
func bindOperatorNode(p *cmdline.Program, command *cobra.Command, role lifecycle.RoleConfig, source *daemon.ManifestSource) *lifecycle.NodeConfig {
	node := p.BindNode(command, role, "", "local address (default: all interfaces, and the node's port in the manifest)")
	command.Flags().StringVar(&source.ManifestPath, "manifest", "", "signed manifest `FILE`, for the first start")
	command.Flags().StringVar(&source.Network, "network", "", "network `STRING` whose directories serve the manifest, instead of --manifest")
	command.AddCommand(&cobra.Command{
		Use: "key", Short: "Print the node's public key, after creating the key if necessary", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			key, err := lifecycle.LoadOrCreateKey(node.StateDirectory)
			if err == nil {
				_, err = fmt.Fprintln(command.OutOrStdout(), key.EncodePublic())
			}
			return err
		},
	})
	return node
}

func newGatewayCommand(p *cmdline.Program, handler gateway.MessageHandler) *cobra.Command {
	command := &cobra.Command{
		Short: "Run a gateway, which connects users' flows to origins",
		Long: `Run a gateway, which connects users' flows to origins.

SIGTERM or SIGINT starts a drain: users move to other gateways, and open flows get
--drain-timeout to finish. A second signal exits at once.

On Linux, TCP flows survive a crash of the serving process and "lirra gateway upgrade".`,
		Example: "  lirra gateway key\n  lirra gateway --manifest manifest.json",
	}
	settings := &daemon.GatewayConfig{HandleUnknownMessage: handler}
	node := bindOperatorNode(p, command, settings, &settings.ManifestSource)
	superviseGateway(p, command, node, settings)
	command.AddCommand(newFlowsCommand(node), newUpgradeCommand(node))
	flags, limits := command.Flags(), &settings.Limits
	flags.Var(config.NewCount(&settings.LoopCount, 0, 0, daemon.MaxLoopCount), "loops", "number of event loops (default: one per core, at most 4)")
	flags.Var(config.NewCount(&settings.ProbePort, 0, 0, math.MaxUint16), "probe-port", "UDP `PORT` that tests relays' NATs (default: a changing port, which also detects a closed NAT that still has its old entries)")
	flags.Var(config.NewValue(&settings.CoalesceInterval, "DURATION", "2ms", config.ParseDuration), "coalesce-interval", "minimum time between polls of a busy loop; longer saves CPU and adds latency")
	flags.Var(config.NewValue(&settings.DrainTimeout, "DURATION", "60s", config.ParseDuration), "drain-timeout", "time after SIGTERM at which the remaining flows are reset")
	flags.Var(config.NewList(&settings.EgressSources, "IP,...", config.ParseIP), "egress-source", "source addresses of connections to origins; each user keeps one per IP version")
	flags.Var(config.NewList(&settings.EgressAllow, "CIDR,...", config.ParsePrefix), "egress-allow", "private or local prefixes that users may reach")
	flags.Var(config.NewCount(&limits.MaxFlowCount, 200_000, 1, math.MaxInt32), "max-flows", "limit on open flows; lowered to fit the descriptor limit and --buffer-memory")
	flags.Var(config.NewCount(&limits.MaxSessionCount, 100_000, 1, math.MaxInt32), "max-sessions", "limit on sessions")
	flags.Var(config.NewCount(&limits.MaxUserFlowCount, 2048, 1, math.MaxInt32), "max-user-flows", "limit on one user's open flows; each of the user's senders can have at most 4096")
	flags.Var(config.NewValue((*int64)(&limits.UserRate), "RATE", "unlimited", config.ParseRate), "user-rate", "limit on one user's rate, both directions together")
	flags.Var(config.NewValue(&limits.MemoryBytes, "SIZE", "4GiB", parseSizeLimit), "buffer-memory", "limit on the memory in flow buffers")
	flags.Var(config.NewValue(&settings.FlowLogBytes, "SIZE", "4GiB", parseSizeLimit), "flow-log-size", "limit on the disk space of the flow log; the oldest records are deleted first")
	config.AddBoolean(flags, &settings.SeparateAddresses, "separate-addresses", false, "treat relays that share an IP address as unrelated; only for test networks")
	config.AddBoolean(flags, &settings.PooledState, "pooled-state", true, "share relay measurements between sessions; turn off only for comparisons")
	return command
}

func parseSizeLimit(text string) (int64, error) {
	const minSize = 16_000_000
	size, err := config.ParseSize(text)
	if err == nil && size < minSize {
		err = fmt.Errorf("expected a limit of at least %s", config.FormatSize(minSize))
	}
	return size, err
}

func newDirectoryCommand(p *cmdline.Program) *cobra.Command {
	command := &cobra.Command{
		Short:   "Run a directory, which serves relay candidates and the manifest",
		Example: "  lirra directory key\n  lirra directory --manifest manifest.json",
	}
	settings := &daemon.DirectoryConfig{}
	bindOperatorNode(p, command, settings, &settings.ManifestSource)
	command.Flags().Var(config.NewCount(&settings.MaxLookupRate, 0, 0, math.MaxInt32), "max-lookup-rate", "limit on lookups per second (default: in proportion to the cores)")
	command.Flags().Var(config.NewValue(&settings.DNSAddress, "IP:PORT", "", config.ParseRemoteAddress), "dns-listen", "local address of the name server for this directory's DNS carriers, usually at port 53")
	return command
}
