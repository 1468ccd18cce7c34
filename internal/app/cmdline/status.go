package cmdline

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"lirra.example/lirra/internal/app/config"
	"lirra.example/lirra/internal/app/lifecycle"
)

const (
	watchInterval       = time.Second
	clearScreenSequence = "\x1b[H\x1b[2J"
)

type statusCommand struct {
	*NodeSelector
	printsJSON, watches bool
}

func (p *Program) newStatusCommand() *cobra.Command {
	s := &statusCommand{}
	command := &cobra.Command{
		Use:       "status [sender|relay|gateway|directory]",
		Short:     "Show the state of the nodes on this machine",
		Example:   "  lirra status\n  lirra status sender --watch\n  lirra status --admin 127.0.0.1:7482 --json",
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		ValidArgs: FormatValues(allRoles),
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 {
				s.role = lifecycle.Role(arguments[0])
			}
			if s.watches {
				return s.watchStatus(command.Context(), command.OutOrStdout())
			}
			return s.writeStatus(command.Context(), command.OutOrStdout())
		},
	}
	s.NodeSelector = p.NewNodeSelector(command.Flags(), "")
	config.AddBoolean(command.Flags(), &s.printsJSON, "json", false, "print one line of JSON per node")
	config.AddBoolean(command.Flags(), &s.watches, "watch", false, "refresh every second until interrupted")
	return command
}

func (s *statusCommand) writeStatus(ctx context.Context, output io.Writer) error {
	reports, err := s.FetchReports(ctx)
	if err != nil {
		return err
	}
	if !s.printsJSON {
		return writeReports(output, reports)
	}
	for _, report := range reports {
		if err := WriteJSON(output, report); err != nil {
			return err
		}
	}
	return nil
}

// watchStatus continues while no node answers, so that it spans a restart.
func (s *statusCommand) watchStatus(ctx context.Context, output io.Writer) error {
	for {
		var frame bytes.Buffer
		if !s.printsJSON {
			frame.WriteString(getFrameSeparator(output))
		}
		switch err := s.writeStatus(ctx, &frame); {
		case ctx.Err() != nil:
			return nil
		case err != nil && s.printsJSON:
			_ = WriteJSON(&frame, NodeReport{Error: err.Error()}) // Writing to a bytes.Buffer cannot fail.
		case err != nil:
			fmt.Fprintln(&frame, err)
		}
		if _, err := frame.WriteTo(output); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(watchInterval):
		}
	}
}

// getFrameSeparator clears a terminal, and is an empty line for any other output.
func getFrameSeparator(output io.Writer) string {
	if file, isFile := output.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode()&os.ModeCharDevice != 0 {
			return clearScreenSequence
		}
	}
	return "\n"
}
