package proxy

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

const upgradeHeaders = "Connection: Upgrade\r\nUpgrade: test\r\n\r\n"

func TestHalfClosedApplicationReceivesHTTPResponse(t *testing.T) {
	server, _ := startProxy(t, Config{})
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n\r\nbody")
	})
	conn := sendRequest(t, server, "GET http://"+origin.String()+"/ HTTP/1.0\r\n\r\n")
	_ = conn.CloseWrite()
	if reply, err := io.ReadAll(conn); err != nil || !bytes.HasSuffix(reply, []byte("\r\n\r\nbody")) {
		t.Errorf("reply is %q with error %v, expected the body and EOF", reply, err)
	}
}

func TestUpgradedConnectionDeliversLastBytes(t *testing.T) {
	server, user := startProxy(t, Config{})
	data := clienttest.GenerateBytes(200 << 10)
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+upgradeHeaders)
		_, _ = io.Copy(io.Discard, conn)
		_, _ = conn.Write(data)
	})
	conn := sendRequest(t, server, "GET http://"+origin.String()+"/ HTTP/1.1\r\nHost: h\r\n"+upgradeHeaders)
	clienttest.RequireValue(conn.Read(make([]byte, 1)))
	_ = conn.CloseWrite()
	// data exceeds the receive buffer, so its end is still in the proxy when the flow finishes.
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Counters.Transport.FinishedFlows == 1 })
	if reply, err := io.ReadAll(conn); err != nil || !bytes.HasSuffix(reply, data) {
		t.Errorf("received %d bytes with error %v, expected the headers, %d bytes and EOF", len(reply), err, len(data))
	}
}

func TestUpgradedConnectionPropagatesReset(t *testing.T) {
	server, _ := startProxy(t, Config{})
	originErrors := make(chan error, 1)
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\n"+upgradeHeaders)
		_, err := io.ReadAll(conn)
		originErrors <- err
	})
	conn := sendRequest(t, server, "GET http://"+origin.String()+"/ HTTP/1.1\r\nHost: h\r\n"+upgradeHeaders)
	clienttest.RequireValue(conn.Read(make([]byte, 1)))
	_ = conn.SetLinger(0)
	_ = conn.Close()
	if err := <-originErrors; err == nil {
		t.Error("origin read EOF after the application's reset, expected a reset")
	}
}

func TestUploadLostAfterTheResponseEndsWithReset(t *testing.T) {
	server, _ := startProxy(t, Config{})
	url, originConns := startManualOrigin(t)
	conn := sendRequest(t, server, "PUT "+url+" HTTP/1.1\r\nHost: h\r\nContent-Length: 9\r\n\r\nhalf")
	origin := <-originConns
	clienttest.RequireValue(io.WriteString(origin, okResponse))
	checkBytes(t, conn, okResponse)
	_, _ = origin.SetLinger(0), origin.Close()
	checkReset(t, conn)
}
