package workload

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// Dialer connects one user's applications to the system under test.
type Dialer interface {
	// Open starts a connection. Later, and never inside Open, the dialer calls
	// application.HandleOpened unless it is refused, moves the bytes through the
	// machine.Socket methods, and calls application.HandleClosed.
	Open(now machine.Time, target wire.Target, application *Socket) Connection
}

// Connection is the system's side of one connection.
type Connection interface {
	// Abort resets the connection.
	Abort(now machine.Time)
	// GetDeliveredBytes returns the upload bytes that the system reports as
	// delivered, and whether it reports them through this interface.
	GetDeliveredBytes() (byteCount int64, isKnown bool)
}
