package runner

import (
	"encoding/binary"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"lirra.example/lirra/internal/machine"
)

// A network probe measures the real network between two machines, which no ideal time includes.
// It is a kind byte and a 32-bit sequence number, padded to the size of a data packet.
const (
	probeRequest, probeResponse = 0, 1
	probeSize                   = 1200
	probeInterval               = 50 * time.Millisecond
	// probeTimeout is the time before the end of a run from which unanswered probes do not count.
	probeTimeout = 5 * time.Second
)

// networkProber answers other machines' probes, and on a worker machine probes the machine of its first cell's gateway.
type networkProber struct {
	socket  *net.UDPConn
	hosts   []Host
	running sync.WaitGroup
	// sendTimes belongs to sendProbes, and responseTimes to receiveProbes. Both are indexed by sequence number.
	sendTimes     []time.Time
	responseTimes map[uint32]time.Time
}

// getProbeAddress returns the port after those of the machine's gateways and directories.
func (l *layout) getProbeAddress(hostIndex int) netip.AddrPort {
	return netip.AddrPortFrom(l.hosts[hostIndex].Address, uint16(l.basePort+portsPerNode*l.nodeCounts[hostIndex]))
}

// startNetworkProbes does nothing in a run on one machine. stop records the round-trip times.
func (r *machineRun) startNetworkProbes() (stop func(), err error) {
	if r.HostsPath == "" {
		return func() {}, nil
	}
	l, done := r.layout, make(chan struct{})
	p := &networkProber{hosts: l.hosts, responseTimes: map[uint32]time.Time{}}
	if p.socket, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(l.getProbeAddress(r.HostIndex))); err != nil {
		return nil, fmt.Errorf("listen for network probes: %w", err)
	}
	p.running.Go(p.receiveProbes)
	var pathName string
	if shareIndex := slices.Index(l.shareOwners, r.HostIndex); shareIndex >= 0 {
		targetIndex := l.gateways[shareIndex*len(l.gateways)/len(l.shareOwners)].hostIndex
		pathName = l.formatHost(r.HostIndex) + " to " + l.formatHost(targetIndex)
		p.running.Go(func() { p.sendProbes(l.getProbeAddress(targetIndex), r.StartTime, done) })
	}
	return func() {
		close(done)
		_ = p.socket.Close() // It only ends receiveProbes.
		p.running.Wait()
		// Only probes of the last probeTimeout are omitted, so all earlier ones keep their index.
		for index, seconds := range p.listRoundTrips(time.Now()) {
			r.recorder.RecordNetworkRTT(machine.Time(p.sendTimes[index].Sub(r.StartTime)), pathName, seconds)
		}
	}, nil
}

func (p *networkProber) sendProbes(target netip.AddrPort, startTime time.Time, done <-chan struct{}) {
	request := [probeSize]byte{probeRequest}
	for delay := time.Until(startTime); ; delay = probeInterval {
		select {
		case <-done:
			return
		case <-time.After(delay):
		}
		binary.BigEndian.PutUint32(request[1:], uint32(len(p.sendTimes)))
		p.sendTimes = append(p.sendTimes, time.Now())
		_, _ = p.socket.WriteToUDPAddrPort(request[:], target) // An error counts as a loss.
	}
}

func (p *networkProber) receiveProbes() {
	for probe := make([]byte, probeSize); ; {
		size, source, err := p.socket.ReadFromUDPAddrPort(probe)
		switch {
		case err != nil:
			return
		case size < probeSize || !slices.ContainsFunc(p.hosts, func(host Host) bool { return host.Address == source.Addr() }):
		case probe[0] == probeRequest:
			probe[0] = probeResponse
			_, _ = p.socket.WriteToUDPAddrPort(probe, source) // An error counts as a loss.
		case probe[0] == probeResponse:
			p.responseTimes[binary.BigEndian.Uint32(probe[1:])] = time.Now()
		}
	}
}

// listRoundTrips returns each probe's round-trip time in seconds, which is infinite for a lost one.
func (p *networkProber) listRoundTrips(endTime time.Time) (seconds []float64) {
	for index, sendTime := range p.sendTimes {
		if responseTime, found := p.responseTimes[uint32(index)]; found {
			seconds = append(seconds, responseTime.Sub(sendTime).Seconds())
		} else if endTime.Sub(sendTime) > probeTimeout {
			seconds = append(seconds, math.Inf(1))
		}
	}
	return seconds
}
