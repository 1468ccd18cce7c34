package runner

import (
	"context"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"
)

// directoryGate forwards one gateway's connections to the directories with the delay between their regions, and
// discards their bytes during a partition. Unlike a packet filter it needs no privilege.
type directoryGate struct {
	// partitionCount is the number of partition_gateways events in effect.
	partitionCount atomic.Int32
}

// forwardPort listens at listenAddress until ctx ends and returns the port that leads to target.
func (g *directoryGate) forwardPort(ctx context.Context, listenAddress netip.Addr, target netip.AddrPort, delay time.Duration) (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(listenAddress, 0)))
	if err != nil {
		return netip.AddrPort{}, err
	}
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go g.forwardConnection(ctx, client, target, delay)
		}
	}()
	return netip.ParseAddrPort(listener.Addr().String())
}

func (g *directoryGate) forwardConnection(ctx context.Context, client net.Conn, target netip.AddrPort, delay time.Duration) {
	server, err := new(net.Dialer).DialContext(ctx, "tcp", target.String())
	if err != nil {
		_ = client.Close()
		return
	}
	go g.copyStream(client, server, delay)
	g.copyStream(server, client, delay)
}

// copyStream stays silent after its first discarded byte, because the stream has a gap from there.
func (g *directoryGate) copyStream(destination, source net.Conn, delay time.Duration) {
	chunks := make(chan delayedChunk, maxDelayedChunkCount)
	defer close(chunks)
	go writeChunks(destination, chunks)
	for buffer := make([]byte, 32<<10); ; {
		count, err := source.Read(buffer)
		if g.partitionCount.Load() > 0 {
			_, _ = io.Copy(io.Discard, source)
			return
		}
		if chunks <- (delayedChunk{slices.Clone(buffer[:count]), time.Now().Add(delay)}); err != nil {
			return
		}
	}
}

const maxDelayedChunkCount = 256

type delayedChunk struct {
	data    []byte
	dueTime time.Time
}

func writeChunks(destination net.Conn, chunks <-chan delayedChunk) {
	for chunk := range chunks {
		time.Sleep(time.Until(chunk.dueTime))
		_, _ = destination.Write(chunk.data) // The opposite direction reads the same error, and closes the source.
	}
	_ = destination.Close()
}
