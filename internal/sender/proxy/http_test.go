package proxy

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

func TestAbsoluteURLIsForwardedUnchanged(t *testing.T) {
	server, user := startProxy(t, Config{Password: "secret"})
	const requestURI = "/a%2Fb?x=1;y=2"
	origin := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.RequestURI != requestURI || request.Header.Get("Proxy-Authorization")+request.Header.Get("X-Forwarded-For") != "" {
			t.Errorf("origin received %s with headers %v", request.RequestURI, request.Header)
		}
		_, _ = response.Write(clienttest.RequireValue(io.ReadAll(request.Body)))
	}))
	defer origin.Close()
	origin.Client().Transport.(*http.Transport).Proxy = http.ProxyURL(&url.URL{Scheme: "http", Host: server.GetAddress().String(), User: url.UserPassword("any", "secret")})
	for _, size := range []int{10, 1 << 20} {
		body := clienttest.GenerateBytes(size)
		response := clienttest.RequireValue(origin.Client().Post(origin.URL+requestURI, "application/octet-stream", bytes.NewReader(body)))
		if echoed, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(echoed, body) {
			t.Errorf("body differs: %d of %d bytes, error %v", len(echoed), size, err)
		}
		_ = response.Body.Close()
	}
	if user.GetStatus().Counters.Transport.OpenedFlows == 0 {
		t.Error("the requests bypassed the sender")
	}
}

// The application gets the origin's own framing and ending, from which it detects a truncated body.
func TestResponseEndsAsAtTheOrigin(t *testing.T) {
	server, _ := startProxy(t, Config{})
	for _, test := range []struct {
		headersAndBody string
		resets         bool
	}{
		{"\r\nbody", false},
		{"\r\nbody", true},
		{"Content-Length: 9\r\n\r\nbody", false},
		{"Content-Length: 9\r\n\r\nbody", true},
		{"Transfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n", false},
	} {
		headerReceived := make(chan struct{})
		origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
			_, _ = http.ReadRequest(bufio.NewReader(conn))
			_, _ = io.WriteString(conn, "HTTP/1.1 200 OK\r\n"+test.headersAndBody)
			if <-headerReceived; test.resets {
				_ = conn.SetLinger(0)
			}
		})
		conn := sendRequest(t, server, "GET http://"+origin.String()+"/ HTTP/1.0\r\n\r\n")
		clienttest.RequireValue(conn.Read(make([]byte, 1)))
		close(headerReceived)
		if test.resets {
			checkReset(t, conn)
		} else if reply, err := io.ReadAll(conn); err != nil || string(reply) != "TTP/1.1 200 OK\r\n"+test.headersAndBody {
			t.Errorf("reply is %q with error %v, expected the origin's bytes and EOF", reply, err)
		}
	}
}

func TestHTTPFailuresNameTheirCause(t *testing.T) {
	server, _ := startProxy(t, Config{Password: "secret"})
	const ending = " HTTP/1.1\r\nHost: h\r\nProxy-Authorization: Basic OnNlY3JldA==\r\n\r\n"
	deniedAddress := strings.Replace(server.GetAddress().String(), "127.0.0.1", "127.0.0.2", 1)
	for _, test := range []struct {
		request string
		status  int
		cause   string
	}{
		{"CONNECT unknown.test:80 HTTP/1.0\r\n\r\n", 407, "password"},
		{"GET http://unknown.test/ HTTP/1.0\r\nProxy-Authorization: Basic Ondyb25n\r\n\r\n", 407, "password"},
		{"CONNECT unknown.test:80" + ending, 502, "name not resolved"},
		{"GET http://unknown.test/" + ending, 502, "name not resolved"},
		{"CONNECT " + deniedAddress + ending, 403, "egress policy"},
		{"GET http://" + deniedAddress + ending, 403, "egress policy"},
		{"CONNECT unknown.test" + ending, 400, "missing port"},
		{"GET /" + ending, 400, "absolute"},
		{"GARBAGE\r\n\r\n", 400, "Bad Request"},
	} {
		response := clienttest.RequireValue(http.ReadResponse(bufio.NewReader(sendRequest(t, server, test.request)), nil))
		if body, err := io.ReadAll(response.Body); err != nil || response.StatusCode != test.status || !strings.Contains(string(body), test.cause) {
			t.Errorf("request %q: status %d, body %q, error %v; expected %d and %q", test.request, response.StatusCode, body, err, test.status, test.cause)
		}
	}
	clienttest.WaitUntil(t, func() bool { return server.GetCounters().MalformedRequests == 3 })
}
