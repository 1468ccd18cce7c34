//go:build linux

package e2e

import (
	"testing"
	"time"

	"lirra.example/lirra/internal/testing/knownbug"
)

func TestDatagramExpiresDuringAnOutageOverTCP(t *testing.T) {
	markParallel(t)
	knownbug.AllowFailure(t, "trace-4", "arrived after the outage", func(t *testing.T) {
		d := newTUNDeployment(t, "eu")
		address := d.origin.getAddress(5300).String()
		origin := d.origin.listenUDP(address)
		d.user.blockUDP()
		d.startTunnel("")
		socket := d.user.dialUDP(address)
		sendDatagram := func(text string) {
			_, err := socket.Write([]byte(text))
			requireSuccess(t, err)
		}
		receiveDatagram := func(timeout time.Duration) (string, error) {
			requireSuccess(t, origin.SetReadDeadline(time.Now().Add(timeout)))
			buffer := make([]byte, 16)
			size, _, err := origin.ReadFrom(buffer)
			return string(buffer[:size]), err
		}
		waitUntil(t, func() error {
			sendDatagram("before")
			_, err := receiveDatagram(time.Second)
			return err
		})
		d.router.runScript("nft 'table ip outage { chain rules { type filter hook forward priority filter; ip saddr %s drop; }; }'", d.user.ip)
		sendDatagram("during")
		d.router.runScript("sleep 1.1; nft delete table ip outage")
		for text, err := receiveDatagram(3 * time.Second); err == nil; text, err = receiveDatagram(3 * time.Second) {
			if text == "during" {
				t.Fatal("a datagram arrived after the outage of 1.1 s, expected its expiry")
			}
		}
	})
}
