package discovery

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"

	"lirra.example/lirra/internal/identity"
)

// requestListedPorts asks each directory that has not answered its check, at its previous ports, to bind its port in manifest.
// It reports whether one did, and adds refusals to checks. The request changes no manifest, so a port that stays unreachable is not published.
func requestListedPorts(ctx context.Context, manifest *identity.Manifest, signed []byte, checks []error) bool {
	var group sync.WaitGroup
	var isBound atomic.Bool
	for index, directory := range manifest.Directories {
		hasAnswered := checks[index] == nil || errors.Is(checks[index], ErrConflict)
		if ports := manifest.Policy.PreviousPorts[directory.Name]; !hasAnswered && len(ports) > 0 {
			group.Go(func() {
				if err := requestListedPort(ctx, directory, ports, signed); err == nil {
					isBound.Store(true)
				} else if _, isRefusal := errors.AsType[*StatusError](err); isRefusal {
					checks[index] = fmt.Errorf("%w; at a previous port: %w", checks[index], err)
				}
			})
		}
	}
	group.Wait()
	return isBound.Load()
}

// requestListedPort returns the directory's first answer at one of ports. It tries them all at once, because other servers may have some of them.
func requestListedPort(ctx context.Context, directory identity.DirectoryEntry, ports []uint16, publicManifest []byte) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan error, len(ports))
	for _, port := range ports {
		previous := identity.DirectoryEntry{SigningKey: directory.SigningKey}
		for _, address := range directory.Addresses {
			previous.Addresses = append(previous.Addresses, netip.AddrPortFrom(address.Addr(), port))
		}
		go func() {
			replica := NewReplica(previous, "", nil)
			defer replica.Close()
			_, err := replica.Call(ctx, http.MethodPost, PortPath, publicManifest)
			results <- err
		}()
	}
	for range ports {
		err = <-results
		if _, isRefusal := errors.AsType[*StatusError](err); err == nil || isRefusal {
			break
		}
	}
	return err
}
