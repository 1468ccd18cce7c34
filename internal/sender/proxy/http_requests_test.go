package proxy

import (
	"bufio"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"lirra.example/lirra/internal/sender/client/clienttest"
)

const (
	requestEnding = " HTTP/1.1\r\nHost: h\r\n\r\n"
	okResponse    = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
)

func checkBytes(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	received := make([]byte, len(expected))
	if count, err := io.ReadFull(conn, received); err != nil || string(received) != expected {
		t.Fatalf("received %.200q and error %v, expected %.200q", received[:count], err, expected)
	}
}

// startManualOrigin returns an origin's URL and its connections, which stay open until the test ends.
func startManualOrigin(t *testing.T) (string, <-chan *net.TCPConn) {
	conns := make(chan *net.TCPConn, 4)
	address := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		conns <- conn
		<-t.Context().Done()
	})
	return "http://" + address.String(), conns
}

// Each script alternates between the application's and the origin's bytes. URL stands for the scheme and authority.
func TestMessagesAreUnchanged(t *testing.T) {
	server, _ := startProxy(t, Config{})
	const get = "GET URL/" + requestEnding
	const expect = "PUT URL/ HTTP/1.1\r\nHost: h\r\nExpect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	const chunks = "Transfer-Encoding: gzip, Chunked\r\n\r\n1 ;a=b\r\nx\r\n00A\n0123456789\n0\r\nTrailer: 1\r\n\r\n"
	longField := "X: " + strings.Repeat("x", 200<<10) + "\r\n"
	for name, script := range map[string][]string{
		"targets":        {"GET URL/a%2Fb|c" + requestEnding + "GET URL/a?" + requestEnding + "get URL//100%/../a b\xff" + requestEnding, strings.Repeat(okResponse, 3)},
		"fields":         {"GET URL/ HTTP/1.1\nhOST: other\nX y:\x01\nB: 1\n folded\nConnection: TE\nTE: trailers\nForwarded: for=x\n\n", "HTTP/1.1 200\nno colon\ncontent-length : 2, 2\n\nok", get, okResponse},
		"long fields":    {"GET URL/ HTTP/1.1\r\nHost: h\r\n" + longField + "\r\n", "HTTP/1.1 204 Custom\r\n" + longField + "\r\n", get, okResponse},
		"chunks":         {"POST URL/ HTTP/1.1\r\nHost: h\r\n" + chunks, "HTTP/1.1 200 OK\r\n" + chunks, get, okResponse},
		"no body":        {"HEAD URL/" + requestEnding, "HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n", get, "HTTP/1.1 304 X\r\nContent-Length: 9\r\n\r\n", get, okResponse},
		"continue":       {expect, "HTTP/1.1 103 X\r\n\r\nHTTP/1.1 100 Continue\r\n\r\n", "body", okResponse, get, okResponse},
		"full duplex":    {"PUT URL/ HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\n\r\na", "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nA", "b", "B", get, okResponse},
		"upgrade":        {"GET URL/ HTTP/1.1\r\nHost: h\r\n" + upgradeHeaders, "HTTP/1.1 101 X\r\n\r\nfirst", "\r\n\x00", "\r\n\x01"},
		"HTTP/0.9":       {get, "H!"},
		"other protocol": {get, "ICY 200 OK\r\n\r\naudio"},
	} {
		t.Run(name, func(t *testing.T) {
			url, originConns := startManualOrigin(t)
			application, getOrigin := sendRequest(t, server, ""), sync.OnceValue(func() *net.TCPConn { return <-originConns })
			for step := range slices.Chunk(script, 2) {
				clienttest.RequireValue(io.WriteString(application, strings.ReplaceAll(step[0], "URL", url)))
				checkBytes(t, getOrigin(), strings.ReplaceAll(step[0], "URL", ""))
				clienttest.RequireValue(io.WriteString(getOrigin(), step[1]))
				checkBytes(t, application, step[1])
			}
			_ = getOrigin().Close()
			if rest, err := io.ReadAll(application); err != nil || len(rest) > 0 {
				t.Errorf("received %q and error %v, expected EOF", rest, err)
			}
		})
	}
}

func TestOriginForm(t *testing.T) {
	for request, expected := range map[string]string{
		"GET http://A.test HTTP/1.0\r\nProxy-Connection: keep-alive\r\nproxy-authorization: a\r\n b\r\n": "a.test:80 GET / HTTP/1.0\r\nHost: A.test\r\n",
		"GET HTTPS://u:p@[::1]?a@b HTTP/1.0\r\n":                                                         "[::1]:443 GET /?a@b HTTP/1.0\r\nHost: [::1]\r\n",
		"OPTIONS http://a:8 HTTP/1.0\r\n":                                                                "a:8 OPTIONS * HTTP/1.0\r\nHost: a:8\r\n",
	} {
		parsed, err := new(Server).readRequest(bufio.NewReader(strings.NewReader(request + "\r\n")))
		if actual := fmt.Sprintf("%s %s", parsed.origin.target, parsed.Encode()); err != nil || actual != expected+"\r\n" {
			t.Errorf("%q gave %q and error %v, expected %q", request, actual, err, expected)
		}
	}
}

func TestApplicationsShareNoOriginConnection(t *testing.T) {
	server, _ := startProxy(t, Config{})
	var connectionCount atomic.Int32
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		number, reader := connectionCount.Add(1), bufio.NewReader(conn)
		for _, err := http.ReadRequest(reader); err == nil; _, err = http.ReadRequest(reader) {
			fmt.Fprintf(conn, "HTTP/1.1 204 %d\r\n\r\n", number)
		}
	})
	request := "GET http://" + origin.String() + "/" + requestEnding
	checkBytes(t, sendRequest(t, server, request+request), "HTTP/1.1 204 1\r\n\r\nHTTP/1.1 204 1\r\n\r\n")
	otherRequest := strings.Replace(request, origin.Addr().String(), clienttest.OriginName, 1)
	checkExchange(t, server, request+otherRequest+"CONNECT "+origin.String()+requestEnding+request,
		"HTTP/1.1 204 2\r\n\r\nHTTP/1.1 204 3\r\n\r\n"+connectReply+"HTTP/1.1 204 4\r\n\r\n")
}

func TestRequestIsNeverRepeated(t *testing.T) {
	server, user := startProxy(t, Config{})
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		reader := bufio.NewReader(conn)
		_, _ = http.ReadRequest(reader)
		_, _ = io.WriteString(conn, okResponse)
		_, _ = http.ReadRequest(reader)
	})
	request := "POST http://" + origin.String() + "/ HTTP/1.1\r\nHost: h\r\nX-Idempotency-Key: 1\r\n\r\n"
	checkExchange(t, server, request+request, okResponse)
	if count := user.GetStatus().Counters.Transport.OpenedFlows; count != 1 {
		t.Errorf("the proxy opened %d flows, expected 1", count)
	}
}

func TestOriginCannotAnswerForAnother(t *testing.T) {
	server, _ := startProxy(t, Config{})
	const ambiguousHead = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nContent-Length: 40\r\n"
	origin := clienttest.StartOrigin(t, func(conn *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(conn))
		_, _ = io.WriteString(conn, ambiguousHead+"\r\n"+okResponse)
	})
	checkExchange(t, server, "GET http://"+origin.String()+requestEnding, ambiguousHead+"Connection: close\r\n\r\n"+okResponse)
}

func TestAbsoluteHTTPSURLVerifiesTheOrigin(t *testing.T) {
	origin := httptest.NewTLSServer(http.NotFoundHandler())
	defer origin.Close()
	roots := x509.NewCertPool()
	roots.AddCert(origin.Certificate())
	server, _ := startProxy(t, Config{RootCertificates: roots})
	for url, expected := range map[string]int{origin.URL: 404, strings.Replace(origin.URL, "127.0.0.1", clienttest.OriginName, 1): 502} {
		response := clienttest.RequireValue(http.ReadResponse(bufio.NewReader(sendRequest(t, server, "GET "+url+requestEnding)), nil))
		if response.StatusCode != expected {
			t.Errorf("%s gave status %d, expected %d", url, response.StatusCode, expected)
		}
	}
}

func TestConnectAcceptsIPv6WithoutBrackets(t *testing.T) {
	for authority, host := range map[string]string{"2001:db8::1:443": "2001:db8::1", "[::1]:443": "::1", "cafe:443": "cafe"} {
		request, err := new(Server).readRequest(bufio.NewReader(strings.NewReader("CONNECT " + authority + " HTTP/1.0\r\n\r\n")))
		if target := request.origin.target; err != nil || target.Host != host || target.Port != 443 {
			t.Errorf("%s gave %v, %v", authority, target, err)
		}
	}
}

func FuzzReadRequest(f *testing.F) {
	f.Add("GET http://u@h:1/p HTTP/1.1\r\nProxy-Authorization: x\r\n y\r\n\r\n")
	f.Fuzz(func(t *testing.T, input string) {
		request, err := new(Server).readRequest(bufio.NewReader(strings.NewReader(input)))
		if err == nil && (request.origin.target.Port == 0 || request.Method != http.MethodConnect && request.HasField("Proxy-Authorization")) {
			t.Fatalf("accepted %+v", request)
		}
	})
}
