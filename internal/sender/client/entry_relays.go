package client

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
)

const (
	// The interval between two writes of the entry relays doubles from minEntryWriteInterval on.
	minEntryWriteInterval, maxEntryWriteInterval = time.Second, 2 * time.Minute
	// finalWriteTimeout bounds what a slow disk adds to Close.
	finalWriteTimeout = time.Second
)

// entryRelayFile stores a sender's entry relays. They can be recomputed, so no failure of the file stops the sender.
type entryRelayFile struct {
	// path is empty without a state directory.
	path   string
	logger *slog.Logger
	// content is that of the last successful write.
	content   []byte
	isFailing bool
}

func newEntryRelayFile(stateDirectory string, logger *slog.Logger) *entryRelayFile {
	if stateDirectory == "" {
		return &entryRelayFile{}
	}
	return &entryRelayFile{path: filepath.Join(stateDirectory, discovery.EntryRelaysFileName), logger: logger}
}

func (f *entryRelayFile) loadRelays() (relays discovery.EntryRelays) {
	content, err := os.ReadFile(f.path)
	if err == nil {
		relays, err = discovery.ParseEntryRelays(netio.Now(), content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.logger.Warn("ignoring the stored entry relays", "path", f.path, "error", err)
	}
	return relays
}

func (f *entryRelayFile) storeRelays(relays discovery.EntryRelays) {
	content := relays.Encode()
	if f.path == "" || len(relays) == 0 || bytes.Equal(content, f.content) {
		return
	}
	err := identity.WriteFileAtomically(f.path, content)
	if err == nil {
		f.content = content
	} else if !f.isFailing {
		f.logger.Warn("cannot store the entry relays", "error", err)
	}
	f.isFailing = err != nil
}

// storeEntryRelays keeps file current until the event loop has stopped.
func (c *Client) storeEntryRelays(file *entryRelayFile) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		for interval := minEntryWriteInterval; ; interval = min(2*interval, maxEntryWriteInterval) {
			select {
			case <-time.After(interval):
				var relays discovery.EntryRelays
				c.loop.Call(func(machine.Time) { relays = c.sender.GetEntryRelays() })
				file.storeRelays(relays)
			case <-c.done:
				file.storeRelays(c.sender.GetEntryRelays()) // Nothing else uses the sender any more.
				return
			}
		}
	}()
	<-c.done
	ctx, cancel := context.WithTimeout(context.Background(), finalWriteTimeout)
	defer cancel()
	select {
	case <-written:
	case <-ctx.Done():
	}
}
