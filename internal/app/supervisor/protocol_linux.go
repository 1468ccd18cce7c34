//go:build !portable

package supervisor

// A supervisor outlives many upgrades, so later releases must keep everything in this file.

// roleVariable tells a process that the supervisor or the keeper has started it. Its value is one of the roles, and
// for roleServe also the socket count, the crash count and the upgrade address. It has no LIRRA_ prefix, because it is no setting.
const roleVariable = "_LIRRA_PROCESS"

// bootTimeVariable holds the supervisor's netio.GetBootTime in nanoseconds. All its serving processes use that clock,
// so a step of the wall clock changes the age of nothing in the table.
const bootTimeVariable = "_LIRRA_BOOT_TIME"

const (
	roleServe = "serve"
	// roleCheck exits once the command line and the configuration file have been accepted.
	roleCheck = "check"
	// roleHandOver sends the inherited TCP sockets to handoverFD.
	roleHandOver = "hand-over"
)

// The descriptors of a serving process.
const (
	controlFD = iota + 3
	// handoverFD gives the keeper one byte once the serving process has ended, and takes the sockets in return.
	handoverFD
	tableFD
	programFD
	// configFD is a copy of the configuration file, which lifecycle.ConfigCopyVariable names.
	configFD
	firstSocketFD
)

// The messages on controlFD.
const (
	// messageHolding comes from a serving process that has a keeper, before it uses any socket.
	messageHolding = 'H'
	messageStarted = 'R'
	// messageStop and messageUpgrade come from the supervisor.
	messageStop    = 'S'
	messageUpgrade = 'U'
)

// exitFailure is the status of a serving process that has printed an error. A panic has another.
const exitFailure = 1
