package proxy

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

const (
	getRequest    = "GET URL/" + requestEnding
	deleteRequest = "DELETE http://" + clienttest.OriginName + "/" + requestEnding
	expectRequest = "PUT URL/ HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 1000\r\n\r\n"
	closeRequest  = "GET URL/ HTTP/1.1\r\nHost: h\r\nConnection: close\r\n\r\n"
)

// startExchange sends request, in which URL stands for a new origin, and returns once that has got it unchanged.
func startExchange(t *testing.T, server *Server, request string) (application, origin *net.TCPConn) {
	t.Helper()
	url, originConns := startManualOrigin(t)
	application, origin = sendRequest(t, server, strings.ReplaceAll(request, "URL", url)), <-originConns
	checkBytes(t, origin, strings.ReplaceAll(request, "URL", ""))
	return application, origin
}

func writeText(conn net.Conn, text string) { clienttest.RequireValue(io.WriteString(conn, text)) }

func checkResetWithoutBytes(t *testing.T, conn net.Conn) {
	t.Helper()
	if data, err := io.ReadAll(conn); len(data) > 0 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("received %.200q and error %v, expected only a reset", data, err)
	}
}

func TestBytesBeyondAResponseEndWithReset(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for name, test := range map[string]struct{ request, response, excess string }{
		"second response":  {getRequest, okResponse, okResponse},
		"line ending":      {getRequest, okResponse, "\n"},
		"last request":     {closeRequest, okResponse, "longer"},
		"HTTP/1.0":         {getRequest, "HTTP/1.0 200 OK\r\nContent-Length: 1\r\n\r\nl", "onger"},
		"Connection":       {getRequest, "HTTP/1.1 200 OK\r\nConnection: x, close\r\nContent-Length: 0\r\n\r\n", okResponse},
		"Proxy-Connection": {getRequest, "HTTP/1.1 200 OK\r\nProxy-Connection: close\r\nContent-Length: 0\r\n\r\n", okResponse},
	} {
		t.Run(name, func(t *testing.T) {
			application, origin := startExchange(t, server, test.request)
			writeText(origin, test.response+test.excess)
			_ = origin.Close()
			checkBytes(t, application, test.response)
			checkResetWithoutBytes(t, application)
		})
	}
}

func TestNextOriginAnswersAfterACompleteResponse(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for _, field := range []string{"Proxy-Connection: close", "no colon"} {
		application, origin := startExchange(t, server, getRequest)
		response := "HTTP/1.1 200 OK\r\n" + field + "\r\nContent-Length: 0\r\n\r\n"
		writeText(origin, response)
		checkBytes(t, application, response)
		next := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
			_, _ = http.ReadRequest(bufio.NewReader(conn))
			_, _ = io.WriteString(conn, okResponse)
		})
		writeText(application, "GET http://"+next.String()+requestEnding)
		checkBytes(t, application, okResponse)
	}
}

func TestRequestForAnotherOriginEndsAnIrregularResponse(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for _, head := range []string{"205 Reset Content", "200 OK\r\nX: 1\rContent-Length: 0"} {
		application, origin := startExchange(t, server, getRequest)
		response := "HTTP/1.1 " + head + "\r\nConnection: close\r\n\r\n"
		writeText(origin, response)
		checkBytes(t, application, response)
		writeText(application, deleteRequest)
		checkResetWithoutBytes(t, application)
	}
}

func TestProxyConnectionIsNotUpgradedToHTTP2(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for _, protocols := range []string{"h2c", "websocket, H2C-14", "HTTP/2.0", "TLS/1.2"} {
		url, originConns := startManualOrigin(t)
		application, origin := sendRequest(t, server, "GET "+url+" HTTP/1.1\r\nUpgrade: "+protocols+"\r\nHost: h\r\n\r\n"), <-originConns
		checkBytes(t, origin, "GET /"+requestEnding)
		writeText(origin, "HTTP/1.1 101 Switching Protocols\r\nUpgrade: h2c\r\n\r\n")
		checkResetWithoutBytes(t, application)
	}
}

func TestBodyAfterAnEarlyStatusIsNeverARequest(t *testing.T) {
	server, _ := startProxy(t, Config{})
	const continued, success, failure = "HTTP/1.1 100 Continue\r\n\r\n", "HTTP/1.1 204 OK\r\n", "HTTP/1.1 401 No\r\nContent-Length: 0\r\n"
	for name, test := range map[string]struct {
		bodyStart, head, addedField string
		isForwarded                 bool
	}{
		"status 100 and success": {"", continued + success, "", true},
		"status 100 and failure": {"", continued + failure, "", true},
		"body has started":       {"start", failure, "", true},
		"only success":           {"", success, "", false},
		"only failure":           {"", failure, "Connection: close\r\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, text := range []string{deleteRequest, "CONNECT " + clienttest.OriginName + ":80" + requestEnding} {
				application, origin := startExchange(t, server, expectRequest+test.bodyStart)
				writeText(origin, test.head+"\r\n")
				checkBytes(t, application, test.head+test.addedField+"\r\n")
				if writeText(application, text); test.isForwarded {
					checkBytes(t, origin, text)
					continue
				}
				checkResetWithoutBytes(t, application)
				if data, _ := io.ReadAll(origin); len(data) > 0 {
					t.Errorf("the origin received %q, expected nothing", data)
				}
			}
		})
	}
}

func TestRequestWithAmbiguousLengthGetsStatus400(t *testing.T) {
	for _, rest := range []string{
		"1.1\r\nContent-Length: 3\r\nTransfer-Encoding: chunked", "1.1\r\nContent-Length: 3\r\nTransfer-Encoding: identity", "1.0\r\nTransfer-Encoding: chunked",
		"1.1\r\nTransfer-Encoding : chunked", "1.1\r\n Content-Length: 3", "1.1\r\nTransfer-Encoding:\r\n chunked",
	} {
		_, err := new(Server).readRequest(bufio.NewReader(strings.NewReader("POST http://h/ HTTP/" + rest + "\r\n\r\n")))
		if refusal, _ := errors.AsType[statusError](err); refusal.status != http.StatusBadRequest {
			t.Errorf("%q gave the error %v, expected status 400", rest, err)
		}
	}
}
