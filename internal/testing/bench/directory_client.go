//go:build linux

package bench

import (
	"bufio"
	"bytes"
	"context"
	"crypto/x509"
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
	"lirra.example/lirra/internal/netio/browsertls"
)

// lookupTimeout counts from a lookup's scheduled time.
const lookupTimeout = 3 * time.Second

var errLookupRefused = errors.New("refused with a retry delay")

// lookupClient sends many users' lookups on one connection, at less cost than an http.Transport.
type lookupClient struct {
	dialer     net.Dialer
	address    string
	connection net.Conn
	reader     bufio.Reader
	buffer     bytes.Buffer
	// usesNewConnections closes the connection after each lookup, as discovery.Client does.
	usesNewConnections bool
}

// newLookupClient gives each client its own loopback source address, so that TIME_WAIT cannot exhaust the ports.
func newLookupClient(index int, address netip.AddrPort, usesNewConnections bool) *lookupClient {
	return &lookupClient{address: address.String(), usesNewConnections: usesNewConnections, dialer: net.Dialer{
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

// openConnection sends a sender's ClientHello, which selects the directory's key exchange and certificate.
func (c *lookupClient) openConnection(deadline time.Time) (net.Conn, error) {
	c.dialer.Deadline = deadline
	socket, err := c.dialer.Dial("tcp", c.address)
	if err != nil {
		return nil, err
	}
	_ = socket.SetDeadline(deadline) // It fails on a closed socket, as the handshake does.
	// The benchmark has started the directory itself, and a verification would only load the generator.
	stream, err := new(browsertls.Dialer).RunHandshake(context.Background(), socket, func(*x509.Certificate) error { return nil })
	if err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return stream, nil
}

// exchangeMessages sends a request and leaves the response's body in c.buffer.
func (c *lookupClient) exchangeMessages(path, authorization string, body []byte, deadline time.Time) (response *http.Response, err error) {
	if c.connection == nil {
		if c.connection, err = c.openConnection(deadline); err != nil {
			return nil, err
		}
		c.reader.Reset(c.connection)
	}
	if err := c.connection.SetDeadline(deadline); err != nil {
		return nil, err
	}
	connectionHeader := ""
	if c.usesNewConnections {
		connectionHeader = "Connection: close\r\n"
	}
	if _, err := fmt.Fprintf(c.connection, "POST %s HTTP/1.1\r\nHost: directory\r\nContent-Length: %d\r\nAuthorization: %s\r\n%s\r\n%s",
		path, len(body), authorization, connectionHeader, body); err != nil {
		return nil, err
	}
	if response, err = http.ReadResponse(&c.reader, nil); err != nil {
		return nil, err
	}
	c.buffer.Reset()
	_, err = c.buffer.ReadFrom(response.Body)
	return response, err
}

// sendRequest returns errLookupRefused for a refusal with a retry delay.
func (c *lookupClient) sendRequest(path, authorization string, body []byte, deadline time.Time) error {
	if time.Now().After(deadline) {
		return errors.New("timeout while all clients were busy")
	}
	if c.usesNewConnections {
		defer c.closeConnection()
	}
	response, err := c.exchangeMessages(path, authorization, body, deadline)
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
	return nil
}

// sendLookup returns nil for a full and well-formed sample. The lookup of an arriving user follows a download of the manifest.
func (c *lookupClient) sendLookup(next lookup) error {
	deadline := next.scheduledAt.Add(lookupTimeout)
	if next.request.IsArriving {
		if err := c.sendRequest(discovery.ManifestPath, "", nil, deadline); err != nil {
			return err
		}
	}
	if err := c.sendRequest(discovery.LookupPath, next.authorization, next.request.Append(nil), deadline); err != nil {
		return err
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
