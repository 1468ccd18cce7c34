package directory_test

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

const manifestRequest = "POST /v1/manifest HTTP/1.1\r\nHost: directory\r\nContent-Length: 0\r\n\r\n"

// dialReplica opens a TLS connection from sourceIP to the first replica.
func (c *cluster) dialReplica(sourceIP string) *tls.Conn {
	c.t.Helper()
	entry, dialer := c.Manifest.Directories[0], &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceIP)}, Timeout: testTimeout / 2}
	connection, err := tls.DialWithDialer(dialer, "tcp", entry.Addresses[0].String(), directory.ClientTLSConfig)
	if err == nil {
		c.t.Cleanup(func() { connection.Close() })
		err = connection.SetDeadline(time.Now().Add(testTimeout / 2))
	}
	if err != nil {
		c.t.Fatal(err)
	}
	return connection
}

func TestConnectionFramesRequests(t *testing.T) {
	const lookupPrefix, lastRequest = "POST /v1/lookup HTTP/1.1\r\nHost: directory\r\n", "POST /v1/manifest HTTP/1.1\r\nConnection: close\r\n\r\n"
	c := startCluster(t, 0)
	for name, test := range map[string]struct {
		input         string
		expectedCodes []int
	}{
		"pipelined":         {manifestRequest + manifestRequest, []int{200, 200, 200}},
		"unknown path":      {"GET / HTTP/1.1\r\n\r\n", []int{404, 200}},
		"HEAD":              {"HEAD / HTTP/1.1\r\n\r\n", []int{404}},
		"HTTP/1.0":          {"POST /v1/manifest HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", []int{200}},
		"malformed":         {"lookup\r\n\r\n", []int{400}},
		"oversized header":  {lookupPrefix + "Padding: " + strings.Repeat("x", 20_000) + "\r\n\r\n", []int{400}},
		"two lengths":       {lookupPrefix + "Content-Length: 1\r\nContent-Length: 2\r\n\r\n", []int{400}},
		"chunked body":      {"POST /v1/manifest HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n", []int{400}},
		"unread body":       {fmt.Sprintf("%sContent-Length: %d\r\n\r\n%s", lookupPrefix, len(manifestRequest), manifestRequest), []int{403, 200}},
		"large unread body": {lookupPrefix + "Content-Length: 400000\r\n\r\n" + strings.Repeat("x", 400_000), []int{403}},
		"withheld body":     {lookupPrefix + "Expect: 100-continue\r\nContent-Length: 1000\r\n\r\n", []int{403}},
		"continued body":    {"POST /v1/manifest HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 1\r\n\r\n1", []int{100, 200, 200}},
	} {
		connection := c.dialReplica("127.0.0.1")
		identitytest.RequireValue(io.WriteString(connection, test.input+lastRequest))
		var codes []int
		reader := bufio.NewReader(connection)
		for isLast := false; !isLast; {
			response, err := http.ReadResponse(reader, nil)
			if err != nil {
				t.Fatalf("%s: after status codes %v: %v", name, codes, err)
			}
			identitytest.RequireValue(io.Copy(io.Discard, response.Body))
			codes, isLast = append(codes, response.StatusCode), response.Close
		}
		if _, err := reader.ReadByte(); !errors.Is(err, io.EOF) || !slices.Equal(codes, test.expectedCodes) {
			t.Errorf("%s: status codes %v, then %v; expected %v, then EOF", name, codes, err, test.expectedCodes)
		}
	}
}

func TestDisconnectionEndsThePollForIntroductions(t *testing.T) {
	c := startCluster(t, 0)
	connection, startTime := c.dialReplica("127.0.0.1"), time.Now()
	fmt.Fprintf(connection, "GET %s HTTP/1.1\r\nAuthorization: %s\r\n\r\n", discovery.IntroductionsPath, c.buildGatewayAuthorization(0))
	if err := connection.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	output := string(identitytest.RequireValue(io.ReadAll(connection)))
	if elapsed := time.Since(startTime); elapsed >= discovery.IntroductionPollDuration || !strings.Contains(output, "canceled") {
		t.Errorf("the poll ended after %v with %q, expected a cancellation", elapsed, output)
	}
}
