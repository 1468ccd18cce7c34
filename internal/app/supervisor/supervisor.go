// Package supervisor runs a gateway as a main process that replaces its serving process after a crash or for an
// upgrade, and passes the origins' sockets and the table of flows from one to the next (docs/gateway-restarts.md).
package supervisor

import (
	"context"
	"errors"

	"lirra.example/lirra/internal/gateway/hold"
)

// ErrUpgrade is the cause of the end of a serving process's context if it must leave its flows to a successor.
var ErrUpgrade = errors.New("replaced by an upgrade")

// ErrReported means that the serving process has failed, and has printed its error.
var ErrReported = errors.New("the serving process has failed")

// Inheritance is what a serving process receives from its supervisor.
type Inheritance struct {
	Memory  hold.Memory
	Sockets []hold.Socket
	// MainPID is the supervisor's, and UpgradeAddress the argument of RequestUpgrade.
	MainPID        int
	UpgradeAddress string
	// CrashCount is the number of serving processes that have crashed.
	CrashCount int
	// ReportStart tells the supervisor that the process has bound its ports.
	ReportStart func()
}

// ServeFunc runs the node until ctx ends. inheritance is nil on a system without supervision.
type ServeFunc func(ctx context.Context, inheritance *Inheritance) error
