package cli

import (
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/cmdline"
	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/app/localnet"
	"lirra.example/lirra/internal/app/relayapp"
	"lirra.example/lirra/internal/sender"
)

func newUpCommand(p *cmdline.Program) *cobra.Command {
	var settings localnet.ClusterConfig
	var fastOpen sender.FastOpen
	command := &cobra.Command{
		Use:   "up",
		Short: "Run a whole network on this machine",
		Long: `Run a whole network on loopback addresses, each node as its own process.

Its gateways may reach loopback origins. When the proxy is ready, cluster.json in the
state directory lists all nodes. A node that exits is not restarted.`,
		Example:     "  lirra up --relays 32 --relay-rate 2Mbit",
		Args:        cmdline.RejectArguments,
		Annotations: map[string]string{cmdline.TableAnnotation: "up"},
		RunE:        func(command *cobra.Command, _ []string) error { return runCluster(p, command, settings, fastOpen) },
	}
	flags := command.Flags()
	cmdline.AddStateDirectoryFlag(flags, &settings.StateDirectory, "up", "keys, logs and cluster.json")
	flags.Var(cmdline.NewAddressValue(&settings.ProxyAddress, defaultProxyAddress), "listen", proxyAddressUsage)
	flags.StringVar(&settings.ProxyPassword, "password", "", passwordUsage)
	flags.Var(config.NewCount(&settings.RelayCount, 8, 0, 2000), "relays", "number of relays")
	flags.Var(config.NewValue((*int64)(&settings.RelayRate), "RATE", "2Mbit", relayapp.ParseRate), "relay-rate", "each relay's rate limit, or unlimited")
	flags.Var(config.NewCount(&settings.GatewayCount, 1, 1, 100), "gateways", "number of gateways")
	flags.Var(config.NewCount(&settings.DirectoryCount, 1, 1, 100), "directories", "number of directories")
	AddFastOpenFlag(flags, &fastOpen)
	return command
}

func runCluster(p *cmdline.Program, command *cobra.Command, settings localnet.ClusterConfig, fastOpen sender.FastOpen) (err error) {
	if settings.Executable, err = os.Executable(); err != nil {
		return err
	}
	settings.Flags = map[localnet.Role][]string{}
	for role := range describers {
		settings.Flags[role] = p.ListLogFlags()
	}
	settings.Flags[localnet.RoleSender] = append(p.ListLogFlags(), fmt.Sprint("--fast-open=", fastOpen))
	origin, err := localnet.StartOrigin()
	if err != nil {
		return err
	}
	defer origin.Close()
	ctx, logger := command.Context(), p.NewLogger(command)
	cluster, err := localnet.StartCluster(ctx, settings)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	printInstructions(command.OutOrStdout(), settings, cluster, origin.Addr())
	for running := slices.Clone(cluster.Nodes); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(250 * time.Millisecond):
		}
		running = slices.DeleteFunc(running, func(node *localnet.Node) bool {
			hasExited := node.GetPID() == 0
			if hasExited {
				logger.Warn("node exited and is not restarted", "node", node.Name, "log", node.LogPath)
			}
			return hasExited
		})
	}
}

func printInstructions(output io.Writer, settings localnet.ClusterConfig, cluster *localnet.Cluster, origin net.Addr) {
	// Many environments list 127.0.0.1 in NO_PROXY, which would make curl bypass the proxy.
	curl := fmt.Sprintf(`curl --noproxy "" --proxy socks5h://%s`, cluster.ProxyAddress)
	if settings.ProxyPassword != "" {
		curl += " --proxy-user lirra"
	}
	fmt.Fprintf(output, "Lirra is ready (relays: %d, gateways: %d, directories: %d).\n\n", settings.RelayCount, settings.GatewayCount, settings.DirectoryCount)
	fmt.Fprintf(output, "  SOCKS5 and HTTP proxy  %s\n", cluster.ProxyAddress)
	fmt.Fprintf(output, "  Status page            http://%s/\n", cluster.ListNodes(localnet.RoleSender)[0].GetAdminAddress())
	fmt.Fprintf(output, "  Fleet page             http://%s/\n", cluster.ListNodes(localnet.RoleDirectory)[0].GetAdminAddress())
	fmt.Fprintf(output, "  Process IDs and ports  %s\n\n", filepath.Join(settings.StateDirectory, localnet.DescriptionFileName))
	fmt.Fprintf(output, "Try in another terminal:\n\n  %s http://%s/\n  %[1]s -o %[3]s http://%[2]s/bytes/16MB\n", curl, origin, os.DevNull)
	fmt.Fprintf(output, "  %s status sender --watch --state-dir \"%s\"\n\n", os.Args[0], settings.StateDirectory)
	fmt.Fprintln(output, "Kill a relay during the download to see the window replace it. Ctrl-C stops all nodes.")
}

func listClusterNodes(stateDirectory string, matchesRole func(lifecycle.Role) bool) (nodes []cmdline.NodeReport, err error) {
	cluster, err := localnet.ReadDescription(stateDirectory)
	for _, node := range cluster.Nodes {
		if matchesRole(node.Role) {
			nodes = append(nodes, cmdline.NodeReport{Name: node.Name, Admin: node.Admin})
		}
	}
	return nodes, err
}
