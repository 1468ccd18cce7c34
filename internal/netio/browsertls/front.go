package browsertls

import (
	"cmp"
	"context"
	"net"
	"net/http"

	tls "github.com/refraction-networking/utls"
	"golang.org/x/net/http2"
)

// RoundTrip implements http.RoundTripper for a server with a publicly trusted certificate. The connection serves
// one request, and stays open until the request's context ends. The ClientHello offers HTTP/2, so the server may select it.
func (d *Dialer) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	socket, err := d.Dial(ctx, "tcp", net.JoinHostPort(request.URL.Hostname(), cmp.Or(request.URL.Port(), "443")))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	stream, err := runHandshake(ctx, socket, &tls.Config{ServerName: request.URL.Hostname()})
	if d.recordHandshake(socket, err); err != nil {
		return nil, err
	}
	if stream.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS {
		//nolint:staticcheck // Its replacement in net/http negotiates HTTP/2 only on a connection of crypto/tls.
		connection, err := (&http2.Transport{DisableCompression: true}).NewClientConn(stream)
		if err != nil {
			return nil, err
		}
		return connection.RoundTrip(request)
	}
	dial := func(context.Context, string, string) (net.Conn, error) { return stream, nil }
	return (&http.Transport{DialTLSContext: dial, DisableKeepAlives: true, DisableCompression: true}).RoundTrip(request)
}
