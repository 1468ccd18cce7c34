// Package cli defines the commands of the lirra program: their flags and their output.
package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/gateway"
	"lirra.example/lirra/internal/logqueue"
	"lirra.example/lirra/internal/wire"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// tableAnnotation names the table of the configuration file that a command and its subcommands read.
	tableAnnotation = "table"
)

// program holds the settings that all commands share.
type program struct {
	version        string
	messageHandler gateway.MessageHandler
	configPath     string
	logLevel       slog.Level
	logsJSON       bool
	// logger is nil until newLogger.
	logger *slog.Logger
	// isConfigured separates usage errors from the failures of a running command.
	isConfigured bool
}

// Run executes the process's command line and returns its exit status. An empty version selects the module's.
func Run(version string) int { return RunWithMessageHandler(version, nil) }

// RunWithMessageHandler is Run with a value for gateway.Config.HandleUnknownMessage.
func RunWithMessageHandler(version string, handler gateway.MessageHandler) int {
	ctx, stop := signal.NotifyContext(context.Background(), listStopSignals()...)
	defer stop()
	// After the first signal, a second one has its default effect.
	context.AfterFunc(ctx, stop)
	if info, isKnown := debug.ReadBuildInfo(); isKnown && version == "" {
		version = info.Main.Version
	}
	p := &program{version: version, messageHandler: handler}
	command, err := p.newRootCommand().ExecuteContextC(ctx)
	logqueue.FlushLogger(p.logger)
	switch {
	case err == nil:
		return 0
	case p.isConfigured:
		printFailure(fmt.Sprintf("%s: %v", command.CommandPath(), err))
		return exitFailure
	default:
		printFailure(fmt.Sprintf("%s: %v\nRun '%[1]s --help' for usage.", command.CommandPath(), err))
		return exitUsage
	}
}

// listStopSignals includes SIGHUP, which ssh sends to its ProxyCommand, unless nohup has disabled it.
func listStopSignals() []os.Signal {
	if signal.Ignored(syscall.SIGHUP) {
		return []os.Signal{os.Interrupt, syscall.SIGTERM}
	}
	return []os.Signal{os.Interrupt, syscall.SIGTERM, syscall.SIGHUP}
}

func (p *program) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lirra",
		Short: "Carry TCP connections through a window of volunteer relays",
		Long: `Lirra carries TCP connections through a window of volunteer relays.
Run 'lirra up' to try a whole network on this machine.

A flag such as --state-dir can also be set by the variable LIRRA_STATE_DIR, or by
the key state-dir in the --config file, in that order of precedence.`,
		Version:       fmt.Sprintf("%s (protocol %d, %s, %s/%s)", p.version, wire.ProtocolVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH),
		SilenceErrors: true, SilenceUsage: true,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			err := errors.Join(config.CheckRepeats(command.Flags()), p.applySettings(command), command.ValidateRequiredFlags())
			p.isConfigured = err == nil
			return err
		},
	}
	flags := root.PersistentFlags()
	flags.StringVar(&p.configPath, "config", "", "TOML configuration `FILE`")
	flags.Var(config.NewValue(&p.logLevel, "LEVEL", "info", parseLogLevel), "log-level", "debug, info, warn or error")
	config.AddBoolean(flags, &p.logsJSON, "log-json", false, "write the log as JSON lines")
	root.AddCommand(p.newUpCommand(), p.newSenderCommand(), p.newConnectCommand(), p.newRelayCommand(),
		p.newGatewayCommand(), p.newDirectoryCommand(), newNetworkCommand(), newStatusCommand())
	visitCommands(root, func(command *cobra.Command) { config.TrackRepeats(command.LocalFlags()) })
	return root
}

func visitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		visitCommands(child, visit)
	}
}

// applySettings fills the flags that the command line left unchanged.
func (p *program) applySettings(command *cobra.Command) error {
	if err := config.ApplyEnvironment(command.Flags()); err != nil || p.configPath == "" {
		return err
	}
	schema, table := config.Schema{}, ""
	for _, child := range command.Root().Commands() {
		if child == command || child == command.Parent() {
			table = child.Annotations[tableAnnotation]
		}
		if child.Annotations[tableAnnotation] == child.Name() {
			schema[child.Name()] = collectFileKeys(child)
		}
	}
	if len(command.ValidArgs) > 0 {
		table = command.Flags().Arg(0) // `lirra status ROLE` finds the node by that role's settings.
	}
	return config.ApplyFile(command.Flags(), p.configPath, table, schema)
}

// collectFileKeys returns the flags of command that the configuration file may set.
func collectFileKeys(command *cobra.Command) *pflag.FlagSet {
	keys := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	for _, flags := range []*pflag.FlagSet{command.LocalFlags(), command.InheritedFlags()} {
		flags.VisitAll(func(flag *pflag.Flag) {
			if flag.Name != "help" && flag.Name != "config" {
				keys.AddFlag(flag)
			}
		})
	}
	return keys
}

// getDefaultStateDirectory returns lirra/name in the user's configuration
// directory, or .lirra/name if the user has no home directory.
func getDefaultStateDirectory(name string) string {
	if userDirectory, err := os.UserConfigDir(); err == nil {
		return filepath.Join(userDirectory, "lirra", name)
	}
	return filepath.Join(".lirra", name)
}

func addStateDirectoryFlag(flags *pflag.FlagSet, target *string, name, content string) {
	flags.StringVar(target, "state-dir", getDefaultStateDirectory(name), "`DIRECTORY` for "+content)
	_ = cobra.MarkFlagDirname(flags, "state-dir") // It fails only for an undefined flag.
}
