package netio

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	forwarderVariable = "NETIO_TEST_FORWARDER_ADDRESS"
	forwardDuration   = 2 * time.Second
)

// BenchmarkForward reports the process CPU time per forwarded datagram, wake-ups
// included, under Poisson load from a child process. Run it with -benchtime=1x.
func BenchmarkForward(b *testing.B) {
	for _, load := range []struct{ rate, burstSize int }{{10, 1}, {3000, 1}, {40_000, 1}, {160_000, 8}} {
		for _, interval := range []time.Duration{0, time.Millisecond} {
			b.Run(fmt.Sprintf("rate=%d/coalesce=%v", load.rate, interval), func(b *testing.B) {
				if address := os.Getenv(forwarderVariable); address != "" {
					generateLoad(b, netip.MustParseAddrPort(address), load.rate, load.burstSize)
				} else {
					measureForwarder(b, interval)
				}
			})
		}
	}
}

// generateLoad sends bursts whose datagrams name two return ports alternately.
func generateLoad(b *testing.B, forwarder netip.AddrPort, rate, burstSize int) {
	loop := requireValue(NewLoop(LoopConfig{}))
	var endpoints [256]*Endpoint
	for index := range endpoints {
		endpoints[index] = requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	}
	sendTime, datagram := Now(), make([]byte, wire.MaxDatagramSize)
	loop.NewEndpoint().Start(testMachine{advance: func(now machine.Time) machine.Time {
		for ; sendTime <= now; sendTime += machine.Time(rand.ExpFloat64() * 1e9 * float64(burstSize) / float64(rate)) {
			pair := endpoints[rand.IntN(len(endpoints)-1):]
			for index := range burstSize {
				binary.BigEndian.PutUint16(datagram, pair[index%2].GetLocalAddress().Port())
				pair[0].Send(forwarder, datagram)
			}
		}
		return sendTime
	}})
	runLoop(b, loop)
	time.Sleep(2 * forwardDuration)
}

func measureForwarder(b *testing.B, interval time.Duration) {
	loop := requireValue(NewLoop(LoopConfig{CoalesceInterval: interval}))
	endpoint := requireValue(loop.ListenUDP(loopbackAddress, ListenConfig{}))
	endpoint.Start(testMachine{handle: func(source netip.AddrPort, datagram []byte) {
		endpoint.Send(netip.AddrPortFrom(source.Addr(), binary.BigEndian.Uint16(datagram)), datagram)
	}})
	runLoop(b, loop)
	child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench="+b.Name(), "-test.benchtime=1x")
	child.Env = append(os.Environ(), forwarderVariable+"="+endpoint.GetLocalAddress().String())
	requireValue(0, child.Start())
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	var cpuNanoseconds, datagramCounts [2]float64
	for index, delay := range []time.Duration{forwardDuration / 10, forwardDuration} {
		time.Sleep(delay)
		callOnLoop(b, loop, func() {
			var usage syscall.Rusage
			requireValue(0, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
			cpuNanoseconds[index], datagramCounts[index] = float64(usage.Utime.Nano()+usage.Stime.Nano()), float64(loop.GetCounters().SentDatagrams)
		})
	}
	b.ReportMetric((cpuNanoseconds[1]-cpuNanoseconds[0])/1000/(datagramCounts[1]-datagramCounts[0]), "cpu-µs/datagram")
}
