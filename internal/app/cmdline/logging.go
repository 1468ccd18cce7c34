package cmdline

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/logqueue"
)

func parseLogLevel(text string) (level slog.Level, err error) {
	if level.UnmarshalText([]byte(text)) != nil {
		return 0, errors.New("expected debug, info, warn or error")
	}
	return level, nil
}

// NewLogger returns the process's logger. A blocked or closed standard error neither stops nor ends the process.
func (p *Program) NewLogger(command *cobra.Command) *slog.Logger {
	// Unlike signal.Ignore, a subscription is not inherited by child processes.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: p.LogLevel}
	var output slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
	if p.logsJSON {
		output = slog.NewJSONHandler(command.ErrOrStderr(), options)
	}
	p.logger = logqueue.WrapLogger(slog.New(output))
	slog.SetDefault(p.logger) // Libraries write to the log package.
	return p.logger
}

// printFailure writes message to standard error, and abandons the write if that is blocked.
func printFailure(message string) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		fmt.Fprintln(os.Stderr, RedactSecrets(message))
	}()
	select {
	case <-written:
	case <-time.After(logqueue.FlushTimeout):
	}
}

// ListLogFlags returns the arguments that give a child process the same log settings.
func (p *Program) ListLogFlags() []string {
	return []string{"--log-level=" + p.LogLevel.String(), fmt.Sprint("--log-json=", p.logsJSON)}
}
