//go:build !portable

package origin

import (
	"encoding/binary"
	"io"
	"net"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

// readDrainTime reads the reportDrain and the reportData of a one-byte upload.
func readDrainTime(t *testing.T, server net.Conn) machine.Time {
	t.Helper()
	reports := make([]byte, 2*reportHeaderSize+1)
	requireNoError(t, server.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.ReadFull(server, reports)
	requireNoError(t, err)
	return machine.Time(binary.BigEndian.Uint64(reports[9:]))
}

func TestDrainTimeAdvancesWhileTheProxyIsIdle(t *testing.T) {
	gateway, server := connectThroughProxy(t)
	for idleDuration := 20 * time.Millisecond; idleDuration < 10*time.Second; idleDuration *= 2 {
		midpointTime := netio.Now().Add(idleDuration / 2)
		time.Sleep(idleDuration)
		_, err := gateway.Write([]byte{0})
		if requireNoError(t, err); readDrainTime(t, server) > midpointTime {
			return
		}
	}
	t.Error("no drain time was in the second half of an idle period")
}

func TestDrainTimePrecedesBytesThatWaitForALaggingProxy(t *testing.T) {
	const connectionCount = 100 // More than a loop accepts in one iteration.
	loop, proxyListener, serverListener := createProxy(t)
	for range connectionCount {
		gateway, err := net.DialTCP("tcp", nil, net.TCPAddrFromAddrPort(proxyListener.GetLocalAddress()))
		requireNoError(t, err)
		t.Cleanup(func() { _ = gateway.Close() })
		_, err = gateway.Write([]byte{0})
		requireNoError(t, err)
	}
	writeTime := netio.Now()
	go func() { _ = loop.Run(t.Context()) }()
	for range connectionCount {
		server, err := serverListener.Accept()
		requireNoError(t, err)
		t.Cleanup(func() { _ = server.Close() })
		if drainTime := readDrainTime(t, server); drainTime > writeTime {
			t.Fatalf("the drain time follows the write by %v", drainTime.Sub(writeTime))
		}
	}
}
