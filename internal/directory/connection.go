package directory

import (
	"context"
	"net"
	"net/http"

	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/wire"
)

type verifiedGateway struct {
	authorization string
	manifest      *identity.Manifest
	id            wire.GatewayID
}

// connection is the state of one client connection. It needs no lock, because
// HTTP/1.1 runs one handler at a time.
type connection struct {
	requestCount int
	gateway      verifiedGateway
}

type connectionKey struct{}

func addConnectionToContext(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, new(connection))
}

func getConnection(request *http.Request) *connection {
	return request.Context().Value(connectionKey{}).(*connection)
}
