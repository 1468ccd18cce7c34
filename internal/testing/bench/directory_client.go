//go:build linux

package bench

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"lirra.example/lirra/internal/discovery"
)

// lookupTimeout counts from a lookup's scheduled time.
const lookupTimeout = 3 * time.Second

var errLookupRefused = errors.New("refused with a retry delay")

// lookupClient sends many users' lookups on one connection, at less cost than an http.Transport.
type lookupClient struct {
	dialer     net.Dialer
	address    string
	tlsConfig  *tls.Config
	connection *tls.Conn
	reader     bufio.Reader
	buffer     bytes.Buffer
	// usesNewConnections closes the connection after each lookup, as discovery.Client does.
	usesNewConnections bool
}

// newLookupClient gives each client its own loopback source address, so that TIME_WAIT cannot exhaust the ports.
func newLookupClient(index int, address netip.AddrPort, tlsConfig *tls.Config, usesNewConnections bool) *lookupClient {
	return &lookupClient{address: address.String(), tlsConfig: tlsConfig, usesNewConnections: usesNewConnections, dialer: net.Dialer{
		LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 254, byte(index>>8), byte(index))}, KeepAlive: -1,
		Control: func(_, _ string, socket syscall.RawConn) error {
			var optionError error
			err := socket.Control(func(descriptor uintptr) {
				optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
			})
			return errors.Join(err, optionError)
		},
	}}
}

func (c *lookupClient) closeConnection() {
	if c.connection != nil {
		_ = c.connection.Close() // The lookup's outcome is already known.
		c.connection = nil
	}
}

// exchangeMessages sends the request and leaves the response's body in c.buffer.
func (c *lookupClient) exchangeMessages(next lookup, deadline time.Time) (response *http.Response, err error) {
	if c.connection == nil {
		c.dialer.Deadline = deadline
		if c.connection, err = tls.DialWithDialer(&c.dialer, "tcp", c.address, c.tlsConfig); err != nil {
			return nil, err
		}
		c.reader.Reset(c.connection)
	}
	if err := c.connection.SetDeadline(deadline); err != nil {
		return nil, err
	}
	body, connectionHeader := next.request.Append(nil), ""
	if c.usesNewConnections {
		connectionHeader = "Connection: close\r\n"
	}
	if _, err := fmt.Fprintf(c.connection, "POST %s HTTP/1.1\r\nHost: directory\r\nContent-Length: %d\r\nAuthorization: %s\r\n%s\r\n%s",
		discovery.LookupPath, len(body), next.authorization, connectionHeader, body); err != nil {
		return nil, err
	}
	if response, err = http.ReadResponse(&c.reader, nil); err != nil {
		return nil, err
	}
	c.buffer.Reset()
	_, err = c.buffer.ReadFrom(response.Body)
	return response, err
}

// sendLookup returns nil for a full and well-formed sample, and errLookupRefused for a refusal with a retry delay.
func (c *lookupClient) sendLookup(next lookup) error {
	deadline := next.scheduledAt.Add(lookupTimeout)
	if time.Now().After(deadline) {
		return errors.New("timeout while all clients were busy")
	}
	response, err := c.exchangeMessages(next, deadline)
	if discovery.IsHandshakeRefusal(err) {
		return errLookupRefused
	}
	if err != nil {
		c.closeConnection()
		return err
	}
	if response.StatusCode != http.StatusOK {
		if seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")); seconds > 0 && response.StatusCode == http.StatusServiceUnavailable {
			return errLookupRefused
		}
		return fmt.Errorf("unexpected status %s", response.Status)
	}
	parsed, err := discovery.ParseLookupResponse(c.buffer.Bytes())
	candidates := parsed.Candidates
	isCorrupt := func(candidate discovery.Candidate) bool {
		return binary.BigEndian.Uint64(candidate.Key[:]) != uint64(candidate.ID)
	}
	if err == nil && (len(candidates) < discovery.MinSampleSize || slices.ContainsFunc(candidates, isCorrupt)) {
		return fmt.Errorf("the sample of %d candidates is short or corrupt", len(candidates))
	}
	return err
}
