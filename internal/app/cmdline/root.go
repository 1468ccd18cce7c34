// Package cmdline holds what the lirra programs share: the root command, the settings, the log and the status command.
package cmdline

import (
	"cmp"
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
	"lirra.example/lirra/internal/app/lifecycle"
	"lirra.example/lirra/internal/logqueue"
	"lirra.example/lirra/internal/wire"
)

const (
	exitFailure = 1
	exitUsage   = 2
	// TableAnnotation names the table of the configuration file that a command and its subcommands read.
	TableAnnotation = "table"
)

// ErrSilent makes a command fail without a message.
var ErrSilent = errors.New("the command was interrupted")

// Features is what distinguishes one lirra program from another.
type Features struct {
	// Hint is one sentence for the help text.
	Hint        string
	NewCommands func(*Program) []*cobra.Command
	Describers  map[lifecycle.Role]Describer
	// IgnoredTables are the parts of the configuration file for commands that are omitted.
	IgnoredTables []string
	// ListClusterNodes, which may be nil, returns the nodes of a `lirra up`, or fs.ErrNotExist.
	ListClusterNodes func(stateDirectory string, matchesRole func(lifecycle.Role) bool) ([]NodeReport, error)
}

// Program holds the settings that all commands share.
type Program struct {
	features   Features
	version    string
	configPath string
	LogLevel   slog.Level
	logsJSON   bool
	// logger is nil until NewLogger.
	logger *slog.Logger
	// isConfigured separates usage errors from the failures of a running command.
	isConfigured bool
}

// Run executes the process's command line and returns its exit status. An empty version selects the module's.
func Run(version string, features Features) int {
	ctx, stop := signal.NotifyContext(context.Background(), listStopSignals()...)
	defer stop()
	// After the first signal, a second one has its default effect.
	context.AfterFunc(ctx, stop)
	if info, isKnown := debug.ReadBuildInfo(); isKnown && version == "" {
		version = info.Main.Version
	}
	p := &Program{features: features, version: version}
	command, err := p.newRootCommand().ExecuteContextC(ctx)
	logqueue.FlushLogger(p.logger)
	switch {
	case err == nil:
		return 0
	case errors.Is(err, ErrSilent):
		return exitFailure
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

var isInterruptIgnoredByParent = signal.Ignored(os.Interrupt)

// RestoreIgnoredInterrupt ignores SIGINT if the parent process asked for that, as sftp does for its ssh.
// Nodes do not call it, because a script that starts one in the background may stop it with SIGINT.
func RestoreIgnoredInterrupt() {
	if isInterruptIgnoredByParent {
		signal.Ignore(os.Interrupt)
	}
}

// NewRootCommand returns the commands of a program without running any.
func NewRootCommand(features Features) *cobra.Command {
	return (&Program{features: features}).newRootCommand()
}

func (p *Program) newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "lirra",
		Short: "Carry TCP connections through a window of volunteer relays",
		Long: "Lirra carries TCP connections through a window of volunteer relays.\n" + p.features.Hint + `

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
	flags.Var(config.NewValue(&p.LogLevel, "LEVEL", "info", parseLogLevel), "log-level", "debug, info, warn or error")
	config.AddBoolean(flags, &p.logsJSON, "log-json", false, "write the log as JSON lines")
	root.AddCommand(append(p.features.NewCommands(p), p.newStatusCommand())...)
	VisitCommands(root, func(command *cobra.Command) { config.TrackRepeats(command.LocalFlags()) })
	return root
}

// GetConfigPath returns the value of --config.
func (p *Program) GetConfigPath() string { return p.configPath }

// VisitCommands calls visit for command and all its descendants.
func VisitCommands(command *cobra.Command, visit func(*cobra.Command)) {
	visit(command)
	for _, child := range command.Commands() {
		VisitCommands(child, visit)
	}
}

// applySettings fills the flags that the command line left unchanged.
func (p *Program) applySettings(command *cobra.Command) error {
	if err := errors.Join(config.ApplyEnvironment(command.Flags()), config.ExpandPaths(command.Flags())); err != nil || p.configPath == "" {
		return err
	}
	schema, table := config.Schema{}, command.Annotations[TableAnnotation]
	for _, name := range p.features.IgnoredTables {
		schema[name] = nil
	}
	for _, child := range command.Root().Commands() {
		if child == command.Parent() {
			table = child.Annotations[TableAnnotation]
		}
		if child.Annotations[TableAnnotation] == child.Name() {
			schema[child.Name()] = collectFileKeys(child)
		}
	}
	if len(command.ValidArgs) > 0 {
		table = command.Flags().Arg(0) // `lirra status ROLE` finds the node by that role's settings.
	}
	return errors.Join(config.ApplyFile(command.Flags(), cmp.Or(os.Getenv(lifecycle.ConfigCopyVariable), p.configPath), table, schema), config.ExpandPaths(command.Flags()))
}

// collectFileKeys returns the flags of command and its subcommands that the configuration file may set.
// It omits a name that any subcommand takes only from the command line, because that subcommand would ignore the key.
func collectFileKeys(command *cobra.Command) *pflag.FlagSet {
	keys := pflag.NewFlagSet(command.Name(), pflag.ContinueOnError)
	flagSets := []*pflag.FlagSet{command.LocalFlags(), command.InheritedFlags()}
	isOmitted := map[string]bool{"help": true, "config": true}
	for _, child := range command.Commands() {
		flagSets = append(flagSets, child.LocalFlags())
		child.LocalFlags().VisitAll(func(flag *pflag.Flag) { isOmitted[flag.Name] = isOmitted[flag.Name] || config.IsExplicit(flag) })
	}
	for _, flags := range flagSets {
		flags.VisitAll(func(flag *pflag.Flag) {
			if !isOmitted[flag.Name] && keys.Lookup(flag.Name) == nil {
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

// AddStateDirectoryFlag defines --state-dir with the default directory for name.
func AddStateDirectoryFlag(flags *pflag.FlagSet, target *string, name, content string) {
	flags.StringVar(target, "state-dir", getDefaultStateDirectory(name), "`DIRECTORY` for "+content)
	_ = cobra.MarkFlagDirname(flags, "state-dir") // It fails only for an undefined flag.
}
