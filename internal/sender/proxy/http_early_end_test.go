package proxy

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/sender/client/clienttest"
	"lirra.example/lirra/internal/testing/knownbug"
)

const emptyResponse = "HTTP/1.1 204 OK\r\n\r\n"

// Go's net/http omits its body if that response announces a close.
func TestEarlySuccessIsUnchangedAndItsBodyFollows(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for _, body := range []string{"a body", "# https://h/\n", "Connect the cable", "GET http://h/\n"} {
		application, origin := startExchange(t, server, expectRequest)
		writeText(origin, emptyResponse)
		checkBytes(t, application, emptyResponse)
		writeText(application, body)
		checkBytes(t, origin, body)
	}
}

// startHTTPSExchange returns once the origin has read a request with fields.
func startHTTPSExchange(t *testing.T, fields string) (application, origin *net.TCPConn, secured *tls.Conn) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	roots := x509.NewCertPool()
	roots.AddCert(certificateSource.Certificate())
	server, _ := startProxy(t, Config{RootCertificates: roots})
	accepted := make(chan *net.TCPConn, 1)
	address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		accepted <- conn
		<-t.Context().Done()
	})
	application = sendRequest(t, server, "GET https://"+address.String()+" HTTP/1.1\r\n"+fields+"\r\n")
	origin = <-accepted
	secured = tls.Server(origin, certificateSource.TLS)
	clienttest.RequireValue(http.ReadRequest(bufio.NewReader(secured)))
	return application, origin, secured
}

func checkOnlyFIN(t *testing.T, conn net.Conn) {
	t.Helper()
	if rest, err := io.ReadAll(conn); len(rest) > 0 || err != nil {
		t.Errorf("read %d bytes and %v, expected only a FIN", len(rest), err)
	}
}

func TestHalfCloseBeforeAnHTTPSResponseLeavesTheOriginNothingToRead(t *testing.T) {
	knownbug.ExpectFailure(t, "connector-3", "read 24 bytes and <nil>", func(t *testing.T) {
		application, origin, _ := startHTTPSExchange(t, "")
		clienttest.RequireValue(0, application.CloseWrite())
		checkOnlyFIN(t, origin)
	})
}

func TestLastHTTPSExchangeEndsAsAtTheOrigin(t *testing.T) {
	for _, resets := range []bool{false, true} {
		t.Run(fmt.Sprint("resets=", resets), func(t *testing.T) {
			application, origin, secured := startHTTPSExchange(t, "Connection: close\r\n")
			writeText(secured, emptyResponse)
			checkBytes(t, application, emptyResponse)
			checkEnd := checkOnlyFIN
			if resets {
				checkEnd = checkResetWithoutBytes
				clienttest.RequireValue(0, origin.SetLinger(0))
			}
			clienttest.RequireValue(0, origin.Close())
			checkEnd(t, application)
		})
	}
}

func TestAlertInAnswerToTheProxysFINIsEOF(t *testing.T) {
	u, last, alert := &upstream{}, &exchange{}, &net.OpError{Op: "remote error", Err: tls.AlertError(50)}
	last.completeMessageCount.Store(2)
	for requestEnd, expected := range []error{alert, io.EOF} {
		u.requestEnd.Store(int64(requestEnd))
		if err := u.deferIdleClose(last, alert); !errors.Is(err, expected) {
			t.Errorf("with requestEnd = %d, the responses end with %v, expected %v", requestEnd, err, expected)
		}
	}
}

func TestResetAfterACompleteResponseWaitsForItsSlowReader(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin := startExchange(t, server, closeRequest)
	response := "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 400000\r\n\r\n" + strings.Repeat("x", 400_000)
	go func() {
		_, _ = io.WriteString(origin, response)
		_, _ = io.ReadAll(origin)
		_, _ = origin.SetLinger(0), origin.Close()
	}()
	for chunk := range slices.Chunk([]byte(response), 20_000) {
		time.Sleep(failureFlushTimeout / 3)
		checkBytes(t, application, string(chunk))
	}
	checkResetWithoutBytes(t, application)
}

func TestUnforwardedRequestFailsAWriterThatDoesNotRead(t *testing.T) {
	server, user := startProxy(t, Config{})
	application, origin := startExchange(t, server, closeRequest)
	clienttest.RequireValue(0, application.SetReadBuffer(4096))
	writeText(origin, "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 100000\r\n\r\n"+strings.Repeat("x", 100_000))
	checkOnlyFIN(t, origin)
	_, _ = origin.SetLinger(0), origin.Close()
	clienttest.WaitUntil(t, func() bool { return user.GetStatus().Destinations[0].FlowCount == 0 })
	writeText(application, "PUT http://"+clienttest.OriginName+"/ HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n")
	failures := make(chan error, 1)
	if writeUntilFailure(application, failures); os.IsTimeout(<-failures) {
		t.Error("the write is blocked, expected a reset")
	}
}

func TestSplitRequestAfterAnEarlySuccessReachesNoOrigin(t *testing.T) {
	server, _ := startProxy(t, Config{})
	application, origin := startExchange(t, server, expectRequest)
	writeText(origin, emptyResponse)
	checkBytes(t, application, emptyResponse)
	writeText(application, "GET ")
	checkBytes(t, origin, "GET ")
	writeText(application, "http://other.test/"+requestEnding)
	checkResetWithoutBytes(t, origin)
}
