package directory_test

import (
	"strings"
	"testing"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/netio/browsertls"
)

func TestBrowserHandshakeAcceptsOnlyTheListedKey(t *testing.T) {
	c := startCluster(t, 0)
	c.startPublisher(c.NewStore(currentSerial), 100)
	lookUp := func() error {
		dialer := browsertls.NewDialer(&netio.NAT64{}, 0)
		client := c.newClient(c.NewStore(currentSerial), dialer.Dial)
		client.Handshake = dialer.RunHandshake
		_, err := lookUpCandidates(client)
		return err
	}
	if err := lookUp(); err != nil {
		t.Errorf("with the listed keys: %v", err)
	}
	entries := c.Manifest.Directories
	entries[0].SigningKey, entries[1].SigningKey = entries[1].SigningKey, entries[0].SigningKey
	if err := lookUp(); err == nil || !strings.Contains(err.Error(), "TLS key") {
		t.Errorf("with exchanged keys: %v, expected a pinning error", err)
	}
}
