package link

import (
	"net/netip"
	"time"

	"lirra.example/lirra/internal/machine"
)

// CoalesceInterval is the polling interval for a real event loop that runs an
// Emulator. It bounds the error of each emulated delay.
const CoalesceInterval = 250 * time.Microsecond

// Loop is an event loop whose endpoints have the concrete type E, such as a
// netio.Loop or a simulation.Process.
type Loop[E Endpoint] interface {
	NewEndpoint() E
}

type loopNetwork[E Endpoint] struct {
	loop      Loop[E]
	readClock func() machine.Time
	listen    func(address netip.AddrPort) (E, error)
}

// NewNetwork adapts an event loop, its clock and its function that binds a UDP socket.
func NewNetwork[E Endpoint](loop Loop[E], readClock func() machine.Time, listen func(netip.AddrPort) (E, error)) Network {
	return loopNetwork[E]{loop, readClock, listen}
}

func (n loopNetwork[E]) Now() machine.Time     { return n.readClock() }
func (n loopNetwork[E]) NewEndpoint() Endpoint { return n.loop.NewEndpoint() }

func (n loopNetwork[E]) ListenUDP(address netip.AddrPort) (Endpoint, error) { return n.listen(address) }
