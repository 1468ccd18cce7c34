//go:build linux && !portable

package e2e

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"
)

const duplexPort = 9000

// streamMode is the behavior of one direction of a flow.
type streamMode int

const (
	// steadyStream writes a little without a pause, and idleStream only at the start and the end.
	steadyStream streamMode = iota
	idleStream
	// blockedStream writes as fast as it can to a slow reader, so all buffers are full.
	blockedStream
	// shortStream ends with a FIN at once.
	shortStream
)

// duplexKinds lists the modes of the upload and the download of long flows.
var duplexKinds = [][2]streamMode{
	{steadyStream, steadyStream}, {idleStream, idleStream}, {steadyStream, blockedStream}, {blockedStream, steadyStream},
	{shortStream, steadyStream}, {steadyStream, shortStream}, {idleStream, steadyStream}, {steadyStream, idleStream},
}

// verifiedStream is one direction of a flow. Its content follows from seed.
type verifiedStream struct {
	mode streamMode
	seed [32]byte
	// finalSize is zero until the writer's FIN.
	finalSize atomic.Int64
}

type duplexFlow struct {
	upload, download verifiedStream
	connectionCount  atomic.Int32
}

// duplexLoad runs flows whose two ends verify every byte, the length and the EOF.
type duplexLoad struct {
	d       *deployment
	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup

	acceptedCount, verifiedBytes atomic.Int64
	// mutex guards the fields below it.
	mutex        sync.Mutex
	flows        []*duplexFlow
	failures     []error
	longestPause time.Duration
}

func (d *deployment) startDuplexLoad() *duplexLoad {
	load, listener := &duplexLoad{d: d}, d.origin.listenTCP(d.origin.getAddress(duplexPort).String())
	load.ctx, load.stop = context.WithCancel(d.t.Context())
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			load.acceptedCount.Add(1)
			go load.serveOrigin(conn.(*net.TCPConn))
		}
	}()
	return load
}

func (l *duplexLoad) recordFailure(err error) {
	if err != nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.failures = append(l.failures, fmt.Errorf("%s: %w", time.Now().Format(time.StampMilli), err))
	}
}

func (l *duplexLoad) serveOrigin(conn *net.TCPConn) {
	defer conn.Close()
	var index uint32
	if err := binary.Read(conn, binary.BigEndian, &index); err != nil {
		l.recordFailure(fmt.Errorf("an origin's connection has no flow: %w", err))
		return
	}
	l.mutex.Lock()
	flow := l.flows[index]
	l.mutex.Unlock()
	if flow.connectionCount.Add(1) > 1 {
		l.recordFailure(fmt.Errorf("flow %d has a second connection", index))
		return
	}
	// The flow's own goroutine is still running, because it has no byte of the download yet.
	l.running.Add(1)
	defer l.running.Done()
	l.runStreams(fmt.Sprint("the origin of flow ", index), conn, &flow.download, &flow.upload)
}

// hostDialer implements proxy.Dialer, and remembers its connection.
type hostDialer struct {
	host *host
	conn net.Conn
}

func (h *hostDialer) Dial(network, address string) (_ net.Conn, err error) {
	h.conn, err = h.host.dialAddress(context.Background(), network, address)
	return h.conn, err
}

// dialThroughProxy returns a *net.TCPConn, which unlike the SOCKS5 client's wrapper can half-close.
func (h *host) dialThroughProxy(address string) (net.Conn, error) {
	forward := &hostDialer{host: h}
	dialer, _ := proxy.SOCKS5("tcp", defaultProxyAddress, nil, forward) // It always succeeds.
	_, err := dialer.Dial("tcp", address)
	return forward.conn, err
}

// runFlow returns when both directions of a new flow have ended at the user's end.
func (l *duplexLoad) runFlow(user *host, modes [2]streamMode) { l.openFlow(user, modes)() }

// openFlow returns once a new flow has reached the origin, or has failed. run completes it.
func (l *duplexLoad) openFlow(user *host, modes [2]streamMode) (run func()) {
	flow := &duplexFlow{}
	l.mutex.Lock()
	index := uint32(len(l.flows))
	for direction, stream := range []*verifiedStream{&flow.upload, &flow.download} {
		stream.mode = modes[direction]
		binary.BigEndian.PutUint32(stream.seed[:], 2*index+uint32(direction))
	}
	l.flows = append(l.flows, flow)
	l.mutex.Unlock()
	conn, err := user.dialThroughProxy(l.d.origin.getAddress(duplexPort).String())
	if err != nil {
		l.recordFailure(fmt.Errorf("open flow %d: %w", index, err))
		return func() {}
	}
	return func() {
		defer conn.Close()
		l.recordFailure(binary.Write(conn, binary.BigEndian, index))
		l.runStreams(fmt.Sprint("the application of flow ", index), conn.(*net.TCPConn), &flow.upload, &flow.download)
	}
}

// addUser opens flowCount long flows, and starts a sequence of short ones, so that every restart also meets opens and endings.
func (l *duplexLoad) addUser(user *host, flowCount int) {
	for index := range flowCount {
		l.running.Go(l.openFlow(user, duplexKinds[index%len(duplexKinds)]))
	}
	l.running.Go(func() {
		for l.sleep(40 * time.Millisecond) {
			l.running.Go(func() { l.runFlow(user, [2]streamMode{shortStream, shortStream}) })
		}
	})
}

// sleep reports false once the load has been stopped.
func (l *duplexLoad) sleep(duration time.Duration) bool {
	select {
	case <-l.ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

func (l *duplexLoad) runStreams(name string, conn *net.TCPConn, outgoing, incoming *verifiedStream) {
	written := make(chan error)
	go func() { written <- l.writeStream(conn, outgoing) }()
	if err := errors.Join(l.readStream(conn, incoming), <-written); err != nil {
		l.recordFailure(fmt.Errorf("%s: %w", name, err))
	}
}

func (l *duplexLoad) writeStream(conn *net.TCPConn, stream *verifiedStream) (err error) {
	content, totalSize := rand.NewChaCha8(stream.seed), int64(0)
	writeBytes := func(size int64) {
		if totalSize += size; err == nil {
			_, err = io.CopyN(conn, content, size)
		}
	}
	switch writeBytes(3000); stream.mode {
	case steadyStream:
		for err == nil && l.sleep(100*time.Millisecond) {
			writeBytes(1 + rand.Int64N(1000))
		}
	case blockedStream:
		for err == nil && l.sleep(50*time.Millisecond) {
			writeBytes(16 << 10)
		}
	case idleStream:
		<-l.ctx.Done()
		writeBytes(3000)
	case shortStream:
	}
	stream.finalSize.Store(totalSize)
	return errors.Join(err, conn.CloseWrite())
}

func (l *duplexLoad) readStream(conn *net.TCPConn, stream *verifiedStream) error {
	content, totalSize := rand.NewChaCha8(stream.seed), int64(0)
	received, expected := make([]byte, 4096), make([]byte, 4096)
	for {
		start := time.Now()
		count, err := conn.Read(received)
		if stream.mode == steadyStream {
			l.mutex.Lock()
			l.longestPause = max(l.longestPause, time.Since(start))
			l.mutex.Unlock()
		}
		if _, _ = content.Read(expected[:count]); !bytes.Equal(received[:count], expected[:count]) {
			return fmt.Errorf("wrong bytes at offset %d", totalSize)
		}
		totalSize += int64(count)
		l.verifiedBytes.Add(int64(count))
		if errors.Is(err, io.EOF) && totalSize == stream.finalSize.Load() {
			return nil
		} else if err != nil {
			return fmt.Errorf("after %d bytes: %w", totalSize, err)
		}
		if stream.mode == blockedStream {
			l.sleep(100 * time.Millisecond)
		}
	}
}

// requireIntactFlows ends all flows, and requires that none has failed or connected twice.
func (l *duplexLoad) requireIntactFlows() {
	t := l.d.t
	t.Helper()
	l.stop()
	ended := make(chan struct{})
	go func() {
		l.running.Wait()
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(2 * stepTimeout):
		l.recordFailure(errors.New("a flow has not ended"))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t.Logf("%d flows, %d verified bytes, longest pause %v", len(l.flows), l.verifiedBytes.Load(), l.longestPause)
	if len(l.failures) > 0 || l.acceptedCount.Load() != int64(len(l.flows)) {
		t.Fatalf("%d connections for %d flows, and %d failures:\n%v", l.acceptedCount.Load(), len(l.flows), len(l.failures), errors.Join(l.failures[:min(len(l.failures), 20)]...))
	}
}
