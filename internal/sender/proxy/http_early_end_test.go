package proxy

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

// Go's net/http omits its body if that response announces a close.
func TestEarlySuccessIsUnchangedAndItsBodyFollows(t *testing.T) {
	server, _ := startProxy(t, Config{})
	const response = "HTTP/1.1 204 OK\r\n\r\n"
	application, origin := startExchange(t, server, expectRequest)
	writeText(origin, response)
	checkBytes(t, application, response)
	writeText(application, "a body")
	checkBytes(t, origin, "a body")
}

func TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	server, _ := startProxy(t, Config{RootCertificates: roots})
	const response = "HTTP/1.1 204 OK\r\n\r\n"
	accepted := make(chan *net.TCPConn, 1)
	address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		accepted <- conn
		<-t.Context().Done()
	})
	application := sendRequest(t, server, "GET https://"+address.String()+requestEnding)
	origin := <-accepted
	secured := tls.Server(origin, certificateSource.TLS)
	clienttest.RequireValue(http.ReadRequest(bufio.NewReader(secured)))
	clienttest.RequireValue(0, application.CloseWrite())
	if rest, err := io.ReadAll(origin); len(rest) > 0 || err != nil {
		t.Errorf("the request was followed by %d bytes and %v, expected only a FIN", len(rest), err)
	}
	writeText(secured, response)
	checkBytes(t, application, response)
}
