package volunteer

import (
	"context"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio/tlssocket"
)

// listenTCP accepts the TLS connections of users whose network blocks UDP.
func (r *Relay) listenTCP(ctx context.Context) error {
	server, err := tlssocket.NewServer(r.loop, r.state.key.Public)
	if err != nil {
		return err
	}
	_, err = r.loop.ListenTCP(r.config.ListenAddress, func(now machine.Time, socket machine.Socket, remote netip.AddrPort) {
		if secured := server.Accept(ctx, now, socket, remote.Addr()); secured != nil {
			r.wrapper.AcceptConnection(now, secured, remote)
		}
	})
	return err
}
