package client

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/browsertls"
	"lirra.example/lirra/internal/sender"
)

// relayListTimeout covers the download of the manifest and a lookup at a round trip of 0.4 s.
const relayListTimeout = 3 * time.Second

// inlineHost runs a directory client's callbacks on that client's goroutine.
type inlineHost struct{ machine.Host }

func (inlineHost) Post(callback func(machine.Time)) { callback(netio.Now()) }

// FetchRelayList asks a directory for public relays, with the rights of invitation.
func FetchRelayList(ctx context.Context, invitation identity.Invitation) (identity.RelayList, error) {
	ctx, cancel := context.WithTimeout(ctx, relayListTimeout)
	defer cancel()
	store, err := invitation.Network.OpenPublicStore("")
	if err != nil {
		return nil, err
	}
	dialer := browsertls.NewDialer(&netio.NAT64{}, 0)
	if err := (discovery.ManifestFetcher{Store: store, Bootstrap: invitation.Network.Directories, Dial: dialer.Dial, Handshake: dialer.RunHandshake}).Fetch(ctx); err != nil {
		return nil, err
	}
	directory, results := discovery.NewClient(ctx, inlineHost{}, store, invitation.Credential, dialer.Dial), make(chan error)
	directory.Handshake = dialer.RunHandshake
	var relays discovery.EntryRelays
	directory.Lookup(sender.BuildContactRequest(), func(now machine.Time, response discovery.LookupResponse, err error) {
		relays.RecordLookup(now, response)
		results <- err
	})
	if err := <-results; err != nil {
		return nil, err
	}
	if list := relays.SelectList(0); len(list) > 0 {
		return list, nil
	}
	return nil, errors.New("the directory lists no public relay")
}

// LoadRelayList returns the best of the entry relays that the sender of stateDirectory has seen within maxAge.
func LoadRelayList(stateDirectory string, maxAge time.Duration, logger *slog.Logger) identity.RelayList {
	return newEntryRelayFile(stateDirectory, logger).loadRelays().SelectList(netio.Now().Add(-maxAge))
}
