package tun

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sync/errgroup"

	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/sender/client"
	"lirra.example/lirra/internal/wire"
)

const (
	dnsIdleTimeout = 30 * time.Second
	// lengthSize is that of the length before each message.
	lengthSize = 2
	// maxPipelinedQueryCount keeps one connection that reads no response from taking all query slots.
	maxPipelinedQueryCount = maxPendingQueryCount / 4
)

// dnsStream is an application's TCP connection to a DNS server.
type dnsStream struct {
	resolver *resolver
	conn     *net.TCPConn
	// server gets everything but the queries for routed names. It is nil for an intercepted server.
	server *client.Conn
	// writeMutex is held while a message is written to conn.
	writeMutex sync.Mutex
}

// serveStream answers the queries on conn in any order. It closes conn, and server unless that is nil.
func (r *resolver) serveStream(conn *net.TCPConn, server *client.Conn) error {
	s := &dnsStream{resolver: r, conn: conn, server: server}
	defer conn.Close()
	defer context.AfterFunc(r.lifetime, func() { _ = s.abortOnError(r.lifetime.Err()) })()
	var directions errgroup.Group
	if server == nil {
		_ = conn.SetLinger(-1) // The idle timeout is an orderly end.
	} else {
		defer server.Close()
		directions.Go(func() error { return s.abortOnError(s.copyResponses()) })
	}
	directions.Go(func() error { return s.abortOnError(s.handleQueries()) })
	if err := directions.Wait(); err != nil {
		return err
	}
	// The mapping ends soon after this call.
	return errors.Join(netio.WaitUntilAcknowledged(conn, server != nil), conn.SetLinger(-1))
}

func (s *dnsStream) abortOnError(err error) error {
	if err != nil {
		if _ = s.conn.Close(); s.server != nil {
			s.server.Abort()
		}
	}
	return err
}

// handleQueries passes the stream to the server unchanged from the first message on that is no query.
func (s *dnsStream) handleQueries() error {
	var answers errgroup.Group
	answers.SetLimit(maxPipelinedQueryCount)
	reader := bufio.NewReader(s.conn)
	err := s.handleQuery(reader, &answers)
	for err == nil {
		err = s.handleQuery(reader, &answers)
	}
	if !errors.Is(err, io.EOF) && !errors.Is(err, wire.ErrMalformed) {
		return err
	}
	if err := answers.Wait(); err != nil || s.server == nil {
		return err
	}
	if _, err := io.Copy(s.server, reader); err != nil {
		return err
	}
	return s.server.CloseWrite()
}

// handleQuery consumes nothing if it returns io.EOF or wire.ErrMalformed.
func (s *dnsStream) handleQuery(reader *bufio.Reader, answers *errgroup.Group) error {
	if s.server == nil {
		_ = s.conn.SetDeadline(time.Now().Add(dnsIdleTimeout))
	}
	message, err := reader.Peek(lengthSize)
	if err != nil {
		return err
	}
	size := lengthSize + int(binary.BigEndian.Uint16(message))
	if size > reader.Size() {
		return wire.ErrMalformed
	}
	if message, err = reader.Peek(size); err != nil {
		return err
	}
	query, isValid := parseQuery(message[lengthSize:])
	if !isValid {
		return wire.ErrMalformed
	}
	if s.server != nil && !s.resolver.isRouted(query) {
		_, err := io.CopyN(s.server, reader, int64(size))
		return err
	}
	if err := s.resolver.querySlots.Acquire(s.resolver.lifetime, 1); err != nil {
		return err
	}
	answers.Go(func() error {
		response := s.resolver.answerQuery(query, dns.MaxMsgSize)
		s.resolver.querySlots.Release(1)
		s.writeMutex.Lock()
		defer s.writeMutex.Unlock()
		_, err := s.conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(response))), response...))
		return s.abortOnError(err)
	})
	_, err = reader.Discard(size)
	return err
}

// copyResponses passes on each byte of the server at once, and releases writeMutex between its messages.
func (s *dnsStream) copyResponses() (err error) {
	for reader := bufio.NewReader(s.server); err == nil; {
		if _, err = reader.Peek(1); err == nil {
			err = s.copyMessage(reader)
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return s.conn.CloseWrite()
	}
	return err
}

func (s *dnsStream) copyMessage(reader io.Reader) error {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	var size uint16
	if err := binary.Read(io.TeeReader(reader, s.conn), binary.BigEndian, &size); err != nil {
		return err
	}
	_, err := io.CopyN(s.conn, reader, int64(size))
	return err
}
