package nat_test

import (
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/nat"
)

// countingHost numbers its ports from 1, and records the number of each datagram's port.
type countingHost struct {
	machine.Host
	openError                error
	openedCount, closedCount int
	sources                  []int
}

type numberedPort struct {
	host   *countingHost
	number int
}

func (h *countingHost) Send(netip.AddrPort, []byte) { h.sources = append(h.sources, 0) }

func (h *countingHost) OpenPort(func(machine.Time, netip.AddrPort, []byte)) (machine.Port, error) {
	if h.openError != nil {
		return nil, h.openError
	}
	h.openedCount++
	return numberedPort{h, h.openedCount}, nil
}

func (p numberedPort) Send(netip.AddrPort, []byte) { p.host.sources = append(p.host.sources, p.number) }

func (p numberedPort) Close() { p.host.closedCount++ }

func TestProbePortChangesWhileSocketsAreAvailable(t *testing.T) {
	host, now := &countingHost{}, machine.Time(1)
	probes := nat.NewProbeHost(host, host, func() machine.Time { return now })
	for _, host.openError = range []error{os.ErrInvalid, nil, nil, os.ErrInvalid, nil} {
		probes.Send(netip.AddrPort{}, nil)
		probes.Send(netip.AddrPort{}, nil)
		now = now.Add(15 * time.Second)
	}
	if expected := []int{0, 0, 1, 1, 2, 2, 2, 2, 3, 3}; !slices.Equal(host.sources, expected) || host.closedCount != 2 {
		t.Errorf("the probes left from the ports %v and %d were closed, expected %v and 2", host.sources, host.closedCount, expected)
	}
}
