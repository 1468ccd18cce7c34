package worker

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/testing/fleet/netqueue"
	"lirra.example/lirra/internal/testing/fleet/population"
	"lirra.example/lirra/internal/testing/link"
)

// addQueues returns network behind the queues of the scenario's slow gateways and shared links.
func (w *worker) addQueues(network link.Network) (link.Network, error) {
	queueCount := netqueue.GetQueueCount(w.Scenario, len(w.Manifest.Gateways))
	if queueCount == 0 {
		return network, nil
	}
	state, err := mapSharedWords(w.QueueStatePath, queueCount)
	if err != nil {
		return nil, fmt.Errorf("map the state of %d queues at %s: %w", queueCount, w.QueueStatePath, err)
	}
	w.router = netqueue.NewRouter(netqueue.Config{
		Scenario: w.Scenario, Manifest: w.Manifest, StartTime: w.startTime, State: state, Endpoint: network.NewEndpoint(),
	})
	return &queuedNetwork{network, w.router, population.LoopbackAddresses{Scenario: w.Scenario}}, nil
}

// mapSharedWords maps the file at path for the rest of the process's life. The first caller creates it, filled with zeros.
func mapSharedWords(path string, wordCount int) ([]atomic.Int64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	size := wordCount * int(unsafe.Sizeof(atomic.Int64{}))
	truncateError := file.Truncate(int64(size))
	memory, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err := errors.Join(truncateError, err, file.Close()); err != nil {
		return nil, err
	}
	return unsafe.Slice((*atomic.Int64)(unsafe.Pointer(unsafe.SliceData(memory))), wordCount), nil
}

// queuedNetwork passes each datagram through its queues once: in the sending
// worker, or in the receiving one if a gateway or a directory sent it.
type queuedNetwork struct {
	link.Network
	router    *netqueue.Router
	addresses population.LoopbackAddresses
}

func (n *queuedNetwork) ListenUDP(address netip.AddrPort) (link.Endpoint, error) {
	socket, err := n.Network.ListenUDP(address)
	if err != nil {
		return nil, err
	}
	return &queuedEndpoint{Endpoint: socket, network: n}, nil
}

// queuedEndpoint is the socket of its handler, and the machine of the real socket.
type queuedEndpoint struct {
	link.Endpoint
	network  *queuedNetwork
	handler  machine.Machine
	isClosed bool
}

func (e *queuedEndpoint) Start(handler machine.Machine) {
	e.handler = handler
	e.Endpoint.Start(e)
}

func (e *queuedEndpoint) Close() {
	e.isClosed = true
	e.Endpoint.Close()
}

func (e *queuedEndpoint) Advance(now machine.Time) machine.Time { return e.handler.Advance(now) }

func (e *queuedEndpoint) Send(destination netip.AddrPort, datagram []byte) {
	now := e.network.Now()
	if route := e.network.router.FindRoute(now, e.GetLocalAddress(), destination); len(route) > 0 {
		e.forwardCopy(now, route, destination, datagram, func(_ machine.Time, retained []byte) { e.Endpoint.Send(destination, retained) })
		return
	}
	e.Endpoint.Send(destination, datagram)
}

func (e *queuedEndpoint) HandleDatagram(now machine.Time, source netip.AddrPort, datagram []byte) {
	if isOperator := e.network.addresses.GetHostIndex(link.GetIPv4Address(source.Addr())) < 0; isOperator {
		if route := e.network.router.FindRoute(now, source, e.GetLocalAddress()); len(route) > 0 {
			e.forwardCopy(now, route, source, datagram, func(now machine.Time, retained []byte) { e.handler.HandleDatagram(now, source, retained) })
			return
		}
	}
	e.handler.HandleDatagram(now, source, datagram)
}

func (e *queuedEndpoint) forwardCopy(now machine.Time, route netqueue.Route, peer netip.AddrPort, datagram []byte, deliver func(machine.Time, []byte)) {
	retained := slices.Clone(datagram)
	e.network.router.Forward(now, route, link.GetWireSize(peer, retained), func(now machine.Time) {
		if !e.isClosed {
			deliver(now, retained)
		}
	})
}
