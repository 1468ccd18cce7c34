//go:build !portable

package supervisor

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// Run supervises serving processes until one has stopped. They run the same command line, and their Run calls serve.
// configPath is the configuration file, or empty.
func Run(ctx context.Context, logger *slog.Logger, configPath string, serve ServeFunc) error {
	switch role, arguments, _ := strings.Cut(os.Getenv(roleVariable), " "); role {
	case roleCheck:
		return nil
	case roleServe:
		return runServingProcess(ctx, logger, arguments, serve)
	default:
		return supervise(ctx, logger, configPath)
	}
}

func runServingProcess(ctx context.Context, logger *slog.Logger, arguments string, serve ServeFunc) error {
	control := os.NewFile(controlFD, "control")
	sendMessage := func(message byte) { _, _ = control.Write([]byte{message}) } // The supervisor's end also ends this process.
	inheritance := &Inheritance{Memory: fileMemory(tableFD), MainPID: os.Getppid(), ReportStart: func() { sendMessage(messageStarted) }}
	var socketCount int
	if _, err := fmt.Sscan(arguments, &socketCount, &inheritance.CrashCount, &inheritance.UpgradeAddress); err != nil {
		return fmt.Errorf("variable %s has the arguments %q: %w", roleVariable, arguments, err)
	}
	if bootTime, err := strconv.ParseInt(os.Getenv(bootTimeVariable), 10, 64); err == nil {
		netio.SetBootTime(machine.Time(bootTime))
	}
	// The kernel has named the threads after programFD.
	namePaths, _ := filepath.Glob("/proc/self/task/*/comm")
	for _, path := range namePaths {
		_ = os.WriteFile(path, []byte(filepath.Base(os.Args[0])), 0)
	}
	for _, fd := range [...]int{controlFD, tableFD, programFD, configFD} {
		unix.CloseOnExec(fd)
	}
	if err := startKeeper(logger); err != nil {
		return fmt.Errorf("start the process that keeps the sockets: %w", err)
	}
	sendMessage(messageHolding)
	for index := range socketCount {
		inheritance.Sockets = append(inheritance.Sockets, netio.NewInheritedTCP(firstSocketFD+index))
	}

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		var message [1]byte
		if _, _ = control.Read(message[:]); message[0] == messageUpgrade {
			cancel(ErrUpgrade)
		}
		cancel(nil)
	}()
	return serve(ctx, inheritance)
}
