package client

import (
	"context"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/discovery/contact"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/browsertls"
	"lirra.example/lirra/internal/sender"
)

const (
	// A first start turns to the carriers after firstContactDelay without a connection to a directory.
	// With one, the download of the manifest gets connectedContactDelay more.
	firstContactDelay     = 750 * time.Millisecond
	connectedContactDelay = 3 * time.Second
	recentHandshakeAge    = 5 * time.Second
	// The interval between the further attempts of a first start doubles within these bounds.
	minContactInterval, maxContactInterval = 2 * time.Second, time.Minute
)

type contactRequest struct {
	lookup discovery.LookupRequest
	// knownRelays can carry the lookup even if they now serve a gateway that the sender's manifest lacks.
	knownRelays identity.RelayList
}

// contactRunner makes a sender's contacts through carriers, one at a time.
type contactRunner struct {
	contact.Client
	logger *slog.Logger
	// hasConnected is set once a TCP connection to a directory has been established.
	hasConnected atomic.Bool
	// handshakeTime is the machine.Time of the last handshake with a directory.
	handshakeTime atomic.Int64
	// isFirstStartBlocked is set once a first start has turned to the carriers.
	isFirstStartBlocked atomic.Bool
	requests            chan contactRequest
	responses           chan discovery.LookupResponse
	// firstError receives the result of a first start's first contact.
	firstError chan error
}

func newContactRunner(config Config, store *identity.ManifestStore, invitation identity.Invitation, dialer *browsertls.Dialer, logger *slog.Logger) *contactRunner {
	r := &contactRunner{
		Client: contact.Client{Store: store, Invitation: invitation, Dialer: config.newDialer(), Fronts: dialer, Relays: dialer}, logger: logger,
		requests: make(chan contactRequest), responses: make(chan discovery.LookupResponse, 1), firstError: make(chan error, 1),
	}
	// A manifest has no time, but it is no newer than its file.
	file, err := os.Stat(filepath.Join(config.StateDirectory, identity.ManifestFileName))
	if store.Get() != nil && (err != nil || file.ModTime().Before(invitation.Credential.Certificate.IssueTime.Time())) {
		r.OutdatedRevision = store.Get().GetRevision()
	}
	return r
}

// observeDials returns a dial that sets hasConnected.
func (r *contactRunner) observeDials(dial discovery.DialFunc) discovery.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err == nil {
			r.hasConnected.Store(true)
		}
		return connection, err
	}
}

// observeHandshakes returns a handshake that sets handshakeTime.
func (r *contactRunner) observeHandshakes(handshake discovery.HandshakeFunc) discovery.HandshakeFunc {
	return func(ctx context.Context, socket net.Conn, verify func(*x509.Certificate) error) (net.Conn, error) {
		stream, err := handshake(ctx, socket, verify)
		if err == nil {
			r.handshakeTime.Store(int64(netio.Now()))
		}
		return stream, err
	}
}

// requestContact drops request while another contact is in progress.
func (r *contactRunner) requestContact(request contactRequest) {
	select {
	case r.requests <- request:
	default:
	}
}

// runContacts repeats a contact until there is a manifest, and then serves the sender's requests until ctx ends.
func (r *contactRunner) runContacts(ctx context.Context) {
	if r.Store.Get() == nil && r.HasCarriers() && sleep(ctx, firstContactDelay) && (!r.hasConnected.Load() || sleep(ctx, connectedContactDelay)) {
		r.isFirstStartBlocked.Store(r.Store.Get() == nil)
		for interval := minContactInterval; r.Store.Get() == nil; interval = min(2*interval, maxContactInterval) {
			err := r.makeContact(ctx, contactRequest{lookup: sender.BuildContactRequest()})
			if interval == minContactInterval {
				r.firstError <- err
			}
			if err != nil && !sleep(ctx, interval) {
				return
			}
		}
	}
	for hasSkipped := false; ; {
		select {
		case request := <-r.requests:
			// Soon after a handshake, a slow link is likelier than a block. The sender repeats its request.
			if hasSkipped = !hasSkipped && netio.Now().Sub(machine.Time(r.handshakeTime.Load())) < recentHandshakeAge; !hasSkipped {
				_ = r.makeContact(ctx, request)
			}
		case <-ctx.Done():
			return
		}
	}
}

func (r *contactRunner) makeContact(ctx context.Context, request contactRequest) error {
	response, err := r.LookUpCandidates(ctx, request.lookup, request.knownRelays...)
	if err == nil && r.Store.Get() == nil {
		err = errors.New("the directory's answer has no manifest that the invitation admits")
	}
	switch {
	case ctx.Err() != nil || errors.Is(err, contact.ErrNoCarrier):
	case err != nil:
		r.logger.Warn("no carrier reaches a directory", "error", err)
	default:
		r.logger.Info("a carrier has reached a directory")
		select {
		case r.responses <- response:
		case <-ctx.Done():
		}
	}
	return err
}

// fetchFirstManifest returns once the store has a manifest, or the directories and the carriers have failed.
func (r *contactRunner) fetchFirstManifest(ctx context.Context, fetcher discovery.ManifestFetcher) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.Store.Subscribe(func(*identity.Manifest) { cancel() })
	err := fetcher.Fetch(ctx)
	if err != nil && r.HasCarriers() {
		select {
		case contactError := <-r.firstError:
			err = errors.Join(err, contactError)
		case <-ctx.Done():
		}
	}
	if r.Store.Get() != nil {
		return nil
	}
	return err
}

// deliverContacts passes the responses to the sender on host until ctx ends.
func (r *contactRunner) deliverContacts(ctx context.Context, host machine.Host, target *sender.Sender) {
	for {
		select {
		case response := <-r.responses:
			host.Post(func(now machine.Time) { target.HandleContact(now, response) })
		case <-ctx.Done():
			return
		}
	}
}

// sleep waits for duration and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
