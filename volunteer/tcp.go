package volunteer

import (
	"context"
	"io"
	"net/http"
	"net/netip"
	"time"

	"golang.org/x/time/rate"

	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio/tlssocket"
)

// A relay carries first contacts at this rate, which is about 20 kbit/s each way in a network of 40 gateways.
const (
	contactsPerSecond, contactBurst = 0.2, 8
	contactTimeout                  = 8 * time.Second
)

// listenTCP accepts the TLS connections of users whose network blocks UDP or the directories.
func (r *Relay) listenTCP(ctx context.Context) error {
	server, err := tlssocket.NewServer(r.loop, r.state.key.Public)
	if err != nil {
		return err
	}
	contacts := rate.NewLimiter(contactsPerSecond, contactBurst)
	server.ServeContact = func(stream io.ReadWriter) {
		// The sender sees a failure as the end of the connection.
		_ = discovery.ServeRelayContact(stream, r.state.manifests.Get(), func(directory identity.DirectoryEntry, request []byte) []byte {
			if r.GetStatus().State == StatePaused || !contacts.Allow() {
				return nil
			}
			return r.forwardContact(ctx, directory, request)
		})
	}
	_, err = r.loop.ListenTCP(r.config.ListenAddress, func(now machine.Time, socket machine.Socket, remote netip.AddrPort) {
		if secured := server.Accept(ctx, now, socket, remote.Addr()); secured != nil {
			r.wrapper.AcceptConnection(now, secured, remote)
		}
	})
	return err
}

// forwardContact returns nil if directory does not answer.
func (r *Relay) forwardContact(ctx context.Context, directory identity.DirectoryEntry, request []byte) []byte {
	ctx, cancel := context.WithTimeout(ctx, contactTimeout)
	defer cancel()
	replica := discovery.NewReplica(directory, "", r.dialDirectory)
	defer replica.Close()
	response, _ := replica.Call(ctx, http.MethodPost, discovery.ContactPath, request)
	return response
}
