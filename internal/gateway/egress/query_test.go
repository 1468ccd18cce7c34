package egress

import (
	"errors"
	"io"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// responseCollector reads a socket until its EOF.
type responseCollector struct {
	socket    machine.Socket
	encoded   []byte
	responses chan []byte
}

func (c *responseCollector) HandleSocketEvents(machine.Time, machine.SocketEvents) {
	buffer := make([]byte, 512)
	count, err := c.socket.Read([][]byte{buffer})
	for ; err == nil; count, err = c.socket.Read([][]byte{buffer}) {
		c.encoded = append(c.encoded, buffer[:count]...)
	}
	if errors.Is(err, io.EOF) {
		c.socket.Close()
		c.responses <- c.encoded
	}
}

func TestQueryOmitsDeniedAddresses(t *testing.T) {
	f := newFixture(t, Config{})
	result := f.dialTarget(wire.Target{Network: wire.NetworkDNS, Host: "name/10.0.0.1/192.0.2.7/203.0.113.1.", Port: uint16(dnsmessage.TypeA)})
	collector := &responseCollector{socket: result.socket, responses: make(chan []byte, 1)}
	f.loop.Post(func(machine.Time) { result.socket.SetHandler(collector) })
	var response dnsmessage.Message
	if err := response.Unpack(receiveValue(t, collector.responses)); err != nil || len(response.Answers) != 1 || response.Answers[0].Body.(*dnsmessage.AResource).A != [4]byte{192, 0, 2, 7} {
		t.Errorf("the answers are %v with error %v, expected only 192.0.2.7", response.Answers, err)
	}
}

func TestPrivateNames(t *testing.T) {
	f := newFixture(t, Config{})
	for name, expected := range map[string]bool{
		"1.0.0.10.in-addr.arpa": true, "7.2.0.192.in-addr.arpa": false, "_db._tcp.cluster.local": true, "local.test": false,
		strings.Repeat("0.", 30) + "d.f.ip6.arpa": true, strings.Repeat("0.", 24) + "8.b.d.0.1.0.0.2.ip6.arpa": false,
	} {
		if f.isPrivateName(name) != expected {
			t.Errorf("isPrivateName(%q) is not %t", name, expected)
		}
	}
}
