package directory_test

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"testing"
)

func requestManifest(connection *tls.Conn) error {
	if _, err := io.WriteString(connection, manifestRequest); err != nil {
		return err
	}
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err == nil {
		_, err = io.Copy(io.Discard, response.Body)
	}
	return err
}

func TestAddressThatFillsTheConnectionLimitLosesOnlyItsOwnConnections(t *testing.T) {
	c := startCluster(t, 0)
	c.replicas[0].stop()
	c.maxConnectionCount = 20
	c.startReplica(0, currentSerial, 0)
	openConnection := func(sourceIP string) *tls.Conn {
		connection := c.dialReplica(sourceIP)
		if err := requestManifest(connection); err != nil {
			t.Fatalf("new connection from %s: %v", sourceIP, err)
		}
		return connection
	}
	otherUser := openConnection("127.0.0.2")
	gateway := c.dialReplica("127.0.0.1")
	// The empty table is refused, but after the gateway's authentication.
	if _, err := io.WriteString(gateway, "POST /v1/table HTTP/1.1\r\nAuthorization: "+c.buildGatewayAuthorization(0)+"\r\n\r\n"); err != nil {
		t.Fatal(err)
	}
	if _, err := http.ReadResponse(bufio.NewReader(gateway), nil); err != nil {
		t.Fatal(err)
	}
	connections := make([]*tls.Conn, 3*c.maxConnectionCount)
	for index := range connections {
		connections[index] = openConnection("127.0.0.1")
	}
	retained := map[string]*tls.Conn{"earlier user": otherUser, "gateway at the same address": gateway, "later user": openConnection("127.0.0.3")}
	for name, connection := range retained {
		if err := requestManifest(connection); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
	firstOpenIndex := len(connections) - (c.maxConnectionCount - len(retained))
	for index, connection := range connections {
		if err := requestManifest(connection); (err == nil) != (index >= firstOpenIndex) {
			t.Errorf("connection %d returned %v, expected errors only below index %d", index, err, firstOpenIndex)
		}
	}
}
