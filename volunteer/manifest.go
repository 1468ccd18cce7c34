package volunteer

import (
	"context"
	"errors"
	"net"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
)

const (
	// These estimate what TCP adds: the segments that open and close a connection,
	// and the headers and the acknowledgment of each segment.
	connectionOverheadBytes = 512
	segmentOverheadBytes    = 100
	segmentBytes            = 1400
)

var errDataCapReached = errors.New("the data cap has been reached")

// meteredConn counts a connection to a directory toward the data cap.
type meteredConn struct {
	net.Conn
	relay *Relay
}

func (c meteredConn) Read(buffer []byte) (int, error) { return c.transfer(c.Conn.Read, buffer) }

func (c meteredConn) Write(buffer []byte) (int, error) { return c.transfer(c.Conn.Write, buffer) }

func (c meteredConn) transfer(call func([]byte) (int, error), buffer []byte) (int, error) {
	count, err := call(buffer)
	if count > 0 && !c.relay.addTraffic(count+(1+count/segmentBytes)*segmentOverheadBytes) {
		return count, errDataCapReached
	}
	return count, err
}

// addTraffic counts bytes outside the relay's UDP socket, and reports whether the data cap allows more.
func (r *Relay) addTraffic(byteCount int) (isAllowed bool) {
	r.loop.Call(func(machine.Time) {
		r.core.AddTraffic(uint64(byteCount))
		isAllowed = r.state.ledger == nil || r.core.GetTrafficBytes() < r.dataCap.allowance.CapLimit
	})
	return isAllowed
}

func (r *Relay) dialDirectory(ctx context.Context, network, address string) (net.Conn, error) {
	if !r.addTraffic(0) || !r.addTraffic(connectionOverheadBytes) {
		return nil, errDataCapReached
	}
	conn, err := r.nat64.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	r.hasReachedDirectory.Store(true)
	return meteredConn{conn, r}, nil
}

func (r *Relay) buildManifestFetcher() discovery.ManifestFetcher {
	return discovery.ManifestFetcher{Store: r.state.manifests, Bootstrap: r.state.network.Directories, Dial: r.dialDirectory}
}

func (r *Relay) fetchManifest(ctx context.Context) {
	if err := r.buildManifestFetcher().Fetch(ctx); err != nil && ctx.Err() == nil {
		r.config.Logger.Warn("cannot fetch the manifest after a redirect", "error", err)
	}
}

// pollManifest polls more often while no gateway answers, because the cached list may be outdated.
func (r *Relay) pollManifest(ctx context.Context) {
	initial := r.state.manifests.Get()
	r.state.manifests.Subscribe(func(manifest *identity.Manifest) {
		if manifest != initial {
			r.loop.Post(func(machine.Time) { r.core.SetManifest(manifest) })
		}
	})
	isUrgent := func() (hasNoNetwork bool) {
		r.loop.Call(func(now machine.Time) { hasNoNetwork = r.buildStatus(now).State == StateNoNetwork })
		return hasNoNetwork && r.state.manifests.Get() != nil // The first download keeps its backoff, because each dial counts toward the data cap.
	}
	r.buildManifestFetcher().Poll(ctx, isUrgent, r.config.Logger)
}

// describeMissingManifest names the cause, as far as the connections show it.
func (r *Relay) describeMissingManifest() string {
	if r.hasReachedDirectory.Load() {
		return "no directory has delivered the manifest: check the network string, and see the log"
	}
	return "no directory has delivered the manifest: check that this host may open TCP connections"
}
