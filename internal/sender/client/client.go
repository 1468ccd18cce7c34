// Package client runs a sender on real sockets and makes it usable from goroutines.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/logqueue"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/mask"
	"lirra.example/lirra/internal/nat"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/browsertls"
	"lirra.example/lirra/internal/netio/fallback"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/sender/direct"
	"lirra.example/lirra/internal/wire"
)

// Config holds the parameters of a Client.
type Config struct {
	Invitation string
	// StateDirectory, unless empty, stores the manifest and the entry relays between runs.
	StateDirectory string
	// ListenAddress is the local UDP address, by default [::]:0.
	ListenAddress netip.AddrPort
	Routes        []sender.Route
	Region        string
	FastOpen      sender.FastOpen
	// ProxyPort is the port of the sender's own proxy, or zero. HTTPS_PROXY may name it.
	ProxyPort uint16
	// RetriesManifest lets Start succeed if the first download of the manifest fails. Flows are refused until a later one succeeds.
	RetriesManifest bool
	// MapsPort lets the sender ask the router for a port mapping, once a NAT keeps relays out of its reach.
	MapsPort bool
	// ProtectSocket, unless nil, exempts each of the sender's own sockets from a tunnel.
	ProtectSocket func(fd uintptr) error
	// ListResolvers, unless nil, maps the address of a configured DNS server to those that a protected socket may query.
	ListResolvers func(address string) []string
	// Logger may be nil.
	Logger *slog.Logger
}

// newDialer returns a dialer whose sockets, and whose DNS queries, bypass a tunnel.
func (c Config) newDialer() net.Dialer {
	if c.ProtectSocket == nil {
		return net.Dialer{}
	}
	protectConn := func(_, _ string, conn syscall.RawConn) (err error) {
		controlError := conn.Control(func(fd uintptr) { err = c.ProtectSocket(fd) })
		return errors.Join(controlError, err)
	}
	dialResolver := func(ctx context.Context, network, address string) (conn net.Conn, err error) {
		servers := []string{address}
		if c.ListResolvers != nil {
			servers = c.ListResolvers(address)
		}
		if network == "udp" && len(servers) > 1 {
			return dialNameServers(ctx, net.ListenConfig{Control: protectConn}, servers)
		}
		err = errors.New("the machine's only name server is a local cache")
		for index := 0; index < len(servers) && err != nil; index++ {
			conn, err = (&net.Dialer{Control: protectConn}).DialContext(ctx, network, servers[index])
		}
		return conn, err
	}
	return net.Dialer{Control: protectConn, Resolver: &net.Resolver{PreferGo: true, Dial: dialResolver}}
}

// Client is a running sender. It is safe for concurrent use.
type Client struct {
	*Opener
	store      *identity.ManifestStore
	fetcher    discovery.ManifestFetcher
	expiryTime time.Time
	// startRevision is that of the manifest with which the sender started.
	startRevision uint64
	stop          context.CancelFunc
	running       sync.WaitGroup
	done          chan struct{}
	// loopError is valid once done is closed.
	loopError error
	// manifestError is the failure of the first download. It applies while store is empty.
	manifestError error
}

// Start starts a sender. Without a stored manifest it first downloads one, which ctx limits.
func Start(ctx context.Context, config Config) (_ *Client, err error) {
	invitation, err := identity.ParseInvitation(config.Invitation)
	if err != nil {
		return nil, err
	}
	if config.Routes, err = sender.NormalizeRoutes(config.Routes); err != nil {
		return nil, err
	}
	store, err := openManifestStore(config.StateDirectory, invitation.Network)
	if err != nil {
		return nil, err
	}
	nat64 := &netio.NAT64{Dialer: config.newDialer()}
	logger := logqueue.WrapLogger(config.Logger)
	dialer := browsertls.NewDialer(nat64, config.ProxyPort)
	dialer.Logger = logger
	dialer.CheckProxy()
	contacts := newContactRunner(config, store, invitation, dialer, logger)
	fetcher := discovery.ManifestFetcher{Store: store, Bootstrap: invitation.Network.Directories, Dial: contacts.observeDials(dialer.Dial), Handshake: contacts.observeHandshakes(dialer.RunHandshake)}
	lifetime, stop := context.WithCancel(context.Background())
	client := &Client{stop: stop, done: make(chan struct{})}
	defer func() {
		if err != nil {
			stop()
			client.running.Wait()
		}
	}()
	client.running.Go(func() { contacts.runContacts(lifetime) })
	var manifestError error
	isFirstStart := store.Get() == nil
	if isFirstStart {
		manifestError = contacts.fetchFirstManifest(ctx, fetcher)
	}
	if manifestError != nil && !config.RetriesManifest {
		return nil, manifestError
	}
	loop, err := netio.NewLoop(netio.LoopConfig{NAT64: nat64, ProtectSocket: config.ProtectSocket})
	if err != nil {
		return nil, err
	}
	endpoint, err := loop.ListenUDP(cmp.Or(config.ListenAddress, netip.AddrPortFrom(netip.IPv6Unspecified(), 0)), netio.ListenConfig{})
	if err != nil {
		loop.Close()
		return nil, err
	}
	directory := discovery.NewClient(lifetime, endpoint, store, invitation.Credential, fetcher.Dial)
	directory.Handshake, fetcher.GetConfirmationTime = fetcher.Handshake, directory.GetConfirmationTime
	if isFirstStart && manifestError == nil {
		directory.RecordConfirmation()
	}
	senderConfig := sender.Config{
		Credential: invitation.Credential, Manifest: cmp.Or(store.Get(), &identity.Manifest{}), Routes: config.Routes, Region: config.Region, FastOpen: config.FastOpen,
		Logger: logger, Directory: directory,
	}
	entryFile := newEntryRelayFile(config.StateDirectory, senderConfig.Logger)
	senderConfig.EntryRelays = entryFile.loadRelays()
	senderConfig.HandleManifest = func(compressed []byte) {
		go func() {
			if err := discovery.StoreDownloadedManifest(store, compressed); err != nil {
				logger.Warn("cannot apply the gateway's manifest", "error", err)
			}
		}()
	}
	senderConfig.RequestContact = func(lookup discovery.LookupRequest) {
		contacts.requestContact(contactRequest{lookup, client.sender.GetEntryRelays().SelectList(0)})
	}
	if config.MapsPort && !config.ListenAddress.Addr().IsLoopback() {
		senderConfig.RequestPortMapping = client.newPortMapper(lifetime, endpoint)
	}
	senderConfig.Masks = mask.NewSenderLayer(endpoint, [32]byte{})
	senderConfig.Ports = nat.NewPortSet(senderConfig.Masks, senderConfig.Masks)
	relayDialer := &browsertls.RelayDialer{Dialer: dialer, Context: lifetime, Loop: loop, GetKey: senderConfig.Masks.GetRelayKey}
	wrapper := fallback.NewSenderWrapper(senderConfig.Ports, relayDialer, senderConfig.Logger)
	if contacts.isFirstStartBlocked.Load() {
		wrapper.SkipActivationDelay()
	}
	client.Opener = &Opener{loop: loop, sender: sender.New(wrapper, senderConfig), direct: direct.NewDialer(loop, config.newDialer()), logger: logger}
	client.store, client.expiryTime = store, invitation.Credential.Certificate.ExpiryTime.Time()
	client.manifestError, client.fetcher = manifestError, fetcher
	client.startRevision = senderConfig.Manifest.GetRevision()
	wrapper.SetMachine(client.sender)
	senderConfig.Ports.SetMachine(wrapper)
	senderConfig.Masks.SetMachine(senderConfig.Ports)
	endpoint.Start(senderConfig.Masks)
	store.Subscribe(func(manifest *identity.Manifest) {
		endpoint.Post(func(machine.Time) { client.sender.SetManifest(manifest) })
	})
	client.running.Go(func() {
		client.loopError = loop.Run(lifetime)
		close(client.done)
	})
	client.running.Go(func() { contacts.deliverContacts(lifetime, endpoint, client.sender) })
	client.running.Go(func() { client.storeEntryRelays(entryFile) })
	client.running.Go(func() {
		// Flows that are refused for lack of a gateway may mean that the manifest is outdated.
		var unservedCount uint64
		isFailing := func() bool {
			previousCount := unservedCount
			loop.Call(func(machine.Time) { unservedCount = client.sender.GetUnservedOpenCount() })
			return unservedCount > previousCount
		}
		fetcher.Poll(lifetime, isFailing, client.logger)
	})
	return client, nil
}

func openManifestStore(stateDirectory string, network identity.Network) (*identity.ManifestStore, error) {
	path := ""
	if stateDirectory != "" {
		if err := os.MkdirAll(stateDirectory, 0o700); err != nil && !identity.IsDiskUnwritable(err) {
			return nil, fmt.Errorf("create the state directory: %w", err)
		}
		path = filepath.Join(stateDirectory, identity.ManifestFileName)
	}
	return network.OpenPublicStore(path)
}

// GetStatus returns a snapshot of the sender.
func (c *Client) GetStatus() sender.Status {
	status := sender.Status{LastError: "the sender has stopped"}
	c.loop.Call(func(now machine.Time) { status = c.sender.GetStatus(now) })
	if c.store.Get() == nil {
		status.LastError, status.Advice = fmt.Sprint("cannot download the manifest, retrying: ", c.manifestError), sender.AdviceWait
	}
	return status
}

// WaitUntilConnected returns nil once a gateway delivers for the flows without a route, and otherwise a *FlowError or
// ctx's error. A program that has only one flow calls it first, because a start can outlast the timeout of an open.
func (c *Client) WaitUntilConnected(ctx context.Context) error {
	const pollInterval, fetchTimeout = 2 * time.Millisecond, 9 * time.Second
	startTime, revision := netio.Now(), c.startRevision
	for ticks := time.Tick(pollInterval); ; {
		isPending, refusal := false, wire.ReasonShutdown
		c.loop.Call(func(now machine.Time) { isPending, refusal = c.sender.CheckStart(now, startTime) })
		if !isPending && refusal == wire.ReasonGatewayUnreachable {
			// A stored manifest may be outdated, and the sender's own download would end with the program.
			fetchContext, cancel := context.WithTimeout(ctx, fetchTimeout)
			_ = c.fetcher.Fetch(fetchContext)
			if cancel(); c.store.Get().GetRevision() > revision {
				c.loop.Call(func(machine.Time) { c.sender.SetManifest(c.store.Get()) })
				isPending, startTime, revision = true, netio.Now(), c.store.Get().GetRevision()
			}
		}
		if !isPending && refusal == wire.ReasonNone {
			return nil
		} else if !isPending {
			return &FlowError{Reason: refusal}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// Done is closed when the sender has stopped, after Close or a fatal error.
func (c *Client) Done() <-chan struct{} { return c.done }

// Close resets all flows and stops the sender. It returns the fatal error, if there was one.
func (c *Client) Close() error {
	c.loop.Post(c.sender.Close)
	c.loop.Post(c.direct.Close)
	c.stop()
	c.running.Wait()
	logqueue.FlushLogger(c.logger)
	return c.loopError
}
