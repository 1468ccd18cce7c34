package client

import (
	"context"
	"net"
	"sync"
	"time"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/wire"
	"lirra.example/lirra/internal/wire/udpframe"
)

const (
	maxRoutedSourceCount = 1024
	// reopenDelay separates the attempts at a region that refuses the flow.
	reopenDelay = time.Second
)

// Association exchanges datagrams with any destination, through one flow per region that the routes
// select. It is safe for concurrent use.
type Association struct {
	opener      *Opener
	handleFrame func(udpframe.Frame)
	receivers   sync.WaitGroup
	// lifetime ends with Close, or with the first flow.
	lifetime context.Context
	cancel   context.CancelFunc

	// mutex guards the fields below it.
	mutex sync.Mutex
	flows map[string]*datagramFlow
	// sourceRegions extends the route of a name to the address and port that have answered for it, unless that has its own.
	sourceRegions *lru.Cache[frameSource, string]
}

type frameSource struct {
	host string
	port uint16
}

// Associate returns an association once the flow for firstHost, which may be empty, is open. handleFrame
// receives each datagram, on one goroutine per region, and must not retain its payload.
func (o *Opener) Associate(ctx context.Context, firstHost string, handleFrame func(udpframe.Frame)) (*Association, error) {
	conn, err := o.Dial(ctx, wire.Target{Network: wire.NetworkUDP, Host: firstHost})
	if err != nil {
		return nil, err
	}
	region := o.FindRegion(firstHost)
	a := &Association{
		opener: o, handleFrame: handleFrame, flows: map[string]*datagramFlow{region: {conn: conn}},
		sourceRegions: lru.New[frameSource, string](maxRoutedSourceCount),
	}
	a.lifetime, a.cancel = context.WithCancel(context.Background())
	a.receivers.Go(func() {
		a.receiveFrames(region, conn)
		a.cancel()
	})
	return a, nil
}

// Done is closed when the association has ended.
func (a *Association) Done() <-chan struct{} { return a.lifetime.Done() }

// WriteFrame sends one datagram, or returns why it was dropped.
func (a *Association) WriteFrame(frame udpframe.Frame) error {
	flow := a.findOrOpenFlow(frame.Host, frame.Port)
	if flow == nil {
		return net.ErrClosed
	}
	return flow.writeFrame(frame)
}

func (a *Association) findOrOpenFlow(host string, port uint16) *datagramFlow {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	region := a.opener.FindRegion(host)
	if region == "" {
		region, _ = a.sourceRegions.Get(frameSource{host, port})
	}
	if a.flows[region] == nil && a.lifetime.Err() == nil {
		flow := &datagramFlow{conn: a.opener.startConn(wire.Target{Network: wire.NetworkUDP, Host: host}, connOptions{region: region}), isOpening: true}
		a.flows[region] = flow
		a.receivers.Go(func() {
			flow.sendQueueAfterOpen(a.lifetime)
			a.receiveFrames(region, flow.conn)
			a.removeFlow(region)
		})
	}
	return a.flows[region]
}

func (a *Association) receiveFrames(region string, conn *Conn) {
	defer conn.Close()
	for reader := udpframe.NewReader(conn); ; {
		frame, err := reader.ReadFrame()
		if err != nil {
			return
		}
		a.recordSource(frameSource{frame.Host, frame.Port}, region)
		a.handleFrame(frame)
	}
}

func (a *Association) recordSource(source frameSource, region string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if _, found := a.sourceRegions.Get(source); !found && region != "" {
		a.sourceRegions.Put(source, region)
	}
}

func (a *Association) removeFlow(region string) {
	select {
	case <-a.Done():
	case <-time.After(reopenDelay):
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.flows, region)
}

// Close ends the flows and waits for the last call of handleFrame.
func (a *Association) Close() {
	a.cancel()
	a.mutex.Lock()
	for _, flow := range a.flows {
		// The gateway answers the EOF with its own, which ends the flow cleanly.
		_ = flow.conn.SetDeadline(time.Now().Add(DiscardTimeout))
		flow.closeWrite()
	}
	a.mutex.Unlock()
	a.receivers.Wait()
}
