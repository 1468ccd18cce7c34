package directory_test

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"runtime"
	"testing"

	"lirra.example/lirra/internal/directory"
	"lirra.example/lirra/internal/discovery"
	"lirra.example/lirra/internal/identity/identitytest"
)

// stallTransfers repeats request on new connections, which it leaves open, until the first replica refuses one.
func (c *cluster) stallTransfers(request string) (connections []*tls.Conn) {
	entry := c.Manifest.Directories[0]
	for code := 0; code != http.StatusServiceUnavailable; {
		if len(connections) == 400 {
			c.t.Fatalf("one source has %d transfers", len(connections))
		}
		connection := identitytest.RequireValue(tls.Dial("tcp", entry.Addresses[0].String(), directory.ClientTLSConfig))
		c.t.Cleanup(func() { _ = connection.Close() })
		fmt.Fprint(connection, request)
		connections, code = append(connections, connection), identitytest.RequireValue(http.ReadResponse(bufio.NewReader(connection), nil)).StatusCode
	}
	return connections
}

func TestStalledUploadsDoNotBlockARevocation(t *testing.T) {
	c := startCluster(t, 0)
	c.stallTransfers(fmt.Sprintf("PUT %s HTTP/1.1\r\nHost: directory\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", discovery.RecordsPath, 16<<20))
	signed := c.signRandomRevocations(c.SignManifest(currentSerial), 20_000)
	if _, _, err := discovery.PublishToMajority(t.Context(), openStore("", signed).GetRecords(), c.DeriveKey("other"), c.Root.Signing); err != nil {
		t.Error(err)
	}
}

func TestManifestUpdatesAreLimitedWithoutExcludingOtherSourcesOrFirstStarts(t *testing.T) {
	c := startCluster(t, 0)
	c.replicas[1].stop()
	fetchUpdate := func(dial discovery.DialFunc) error {
		return discovery.ManifestFetcher{Store: c.NewStore(currentSerial - 1), Dial: dial}.Fetch(t.Context())
	}
	connections := c.stallTransfers("POST " + discovery.ManifestPath + " HTTP/1.1\r\nHost: directory\r\nContent-Length: 1\r\n\r\n1")
	if fetchUpdate(nil) == nil {
		t.Error("an update above the limit succeeded")
	}
	if err := (discovery.ManifestFetcher{Store: identitytest.RequireValue(c.Manifest.GetNetwork().OpenStore("")), Bootstrap: c.Manifest.Directories}).Fetch(t.Context()); err != nil {
		t.Errorf("first download: %v", err)
	}
	if err := fetchUpdate((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}).DialContext); err != nil && runtime.GOOS == "linux" {
		t.Errorf("update from another source: %v", err)
	}
	for _, connection := range connections {
		_ = connection.Close()
	}
	c.waitUntil("the slots are free", func() bool { return fetchUpdate(nil) == nil })
}
