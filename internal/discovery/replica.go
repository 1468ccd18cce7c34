package discovery

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"lirra.example/lirra/internal/identity"
)

// maxRetryDelay bounds StatusError.RetryAfter.
const maxRetryDelay = time.Minute

// StatusError is a directory's refusal of a request.
type StatusError struct {
	Code       int
	Message    string
	RetryAfter time.Duration
}

func (e *StatusError) Error() string {
	return fmt.Sprintf("directory answered %d: %q", e.Code, e.Message)
}

// getRetryDelay returns zero unless err is a refusal for overload.
func getRetryDelay(err error) time.Duration {
	if refusal, isRefusal := errors.AsType[*StatusError](err); isRefusal {
		return refusal.RetryAfter
	}
	return 0
}

// ErrHandshakeRefused is a saturated directory's refusal of a new connection. It is not authenticated.
var ErrHandshakeRefused = &StatusError{Code: http.StatusServiceUnavailable, Message: "the TLS handshake was refused, as under overload", RetryAfter: 5 * time.Second}

var errUnexpectedKey = errors.New("directory's TLS key is not the one in the manifest")

// IsHandshakeRefusal reports whether err is the TLS alert that stands for ErrHandshakeRefused.
func IsHandshakeRefusal(err error) bool {
	const internalError = tls.AlertError(80)
	operation, found := errors.AsType[*net.OpError](err)
	return found && operation.Op == "remote error" && operation.Err.Error() == internalError.Error()
}

// HandshakeFunc runs a TLS handshake on socket, which fails unless verify accepts the server's certificate.
type HandshakeFunc func(ctx context.Context, socket net.Conn, verify func(*x509.Certificate) error) (net.Conn, error)

// Replica is an HTTPS client for one directory, pinned to that directory's key.
type Replica struct {
	// handshake is nil for that of crypto/tls.
	handshake     HandshakeFunc
	transport     *http.Transport
	authorization string
	// revision is that of the directory's manifest at its last response.
	revision atomic.Uint64
}

// callContextKey passes a call's context to its dial. http.Transport would let the dial outlive a canceled call.
type callContextKey struct{}

// NewReplica returns a client that sends authorization with each request. A nil dial uses package net.
// Only a client without authorization may omit the entry's key, and then accepts any server.
func NewReplica(entry identity.DirectoryEntry, authorization string, dial DialFunc) *Replica {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	verify := func(certificate *x509.Certificate) error {
		if entry.SigningKey == nil && authorization == "" {
			return nil
		}
		return verifyCertificate(entry.SigningKey, certificate)
	}
	r := &Replica{authorization: authorization}
	r.transport = &http.Transport{
		DisableCompression: true,
		DialTLSContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			ctx = ctx.Value(callContextKey{}).(context.Context)
			socket, err := dialAddresses(ctx, dial, entry.Addresses)
			if err != nil {
				return nil, err
			}
			stream, err := r.runHandshake(ctx, socket, verify)
			if err != nil {
				_ = socket.Close() // A canceled handshake has closed it.
				return nil, err
			}
			return stream, nil
		},
	}
	return r
}

func (r *Replica) runHandshake(ctx context.Context, socket net.Conn, verify func(*x509.Certificate) error) (net.Conn, error) {
	if r.handshake != nil {
		return r.handshake(ctx, socket, verify)
	}
	stream := tls.Client(socket, newTLSConfig(verify))
	return stream, stream.HandshakeContext(ctx)
}

// verifyCertificate accepts a certificate for key, or one that key has signed. A browser's ClientHello admits only the second kind.
func verifyCertificate(key ed25519.PublicKey, certificate *x509.Certificate) error {
	if key.Equal(certificate.PublicKey) || len(key) == ed25519.PublicKeySize && ed25519.Verify(key, certificate.RawTBSCertificate, certificate.Signature) {
		return nil
	}
	return errUnexpectedKey
}

func newTLSConfig(verify func(*x509.Certificate) error) *tls.Config {
	return &tls.Config{
		// P-256 has the security level of X25519 at two thirds of its cost in crypto/ecdh, which has a base point table only for P-256.
		MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.CurveP256},
		// VerifyConnection replaces the chain verification with the manifest's key.
		InsecureSkipVerify: true,
		VerifyConnection:   func(state tls.ConnectionState) error { return verify(state.PeerCertificates[0]) },
	}
}

// Close closes the replica's idle connections.
func (r *Replica) Close() { r.transport.CloseIdleConnections() }

// getResponseLimit is lower without authorization, because the server may then be unauthenticated and the client a small router.
func (r *Replica) getResponseLimit() int64 {
	if r.authorization == "" {
		return identity.MaxPublicManifestSize
	}
	return identity.MaxManifestSize
}

// Call sends one request and returns the response's body. A refusal is a *StatusError.
// It fails after StallTimeout without progress, and has no limit on its total duration.
func (r *Replica) Call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	watchdog := time.AfterFunc(StallTimeout, func() { cancel(errStalled) })
	defer watchdog.Stop()
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { watchdog.Reset(GetWriteTimeout(len(body))) }}
	ctx = httptrace.WithClientTrace(context.WithValue(ctx, callContextKey{}, ctx), trace)
	request, err := http.NewRequestWithContext(ctx, method, "https://directory"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {r.authorization}, "User-Agent": {""}}
	response, err := r.transport.RoundTrip(request)
	if IsHandshakeRefusal(err) {
		return nil, ErrHandshakeRefused
	}
	if err != nil {
		return nil, fmt.Errorf("contact directory: %w", StripLocalAddress(err))
	}
	content, err := io.ReadAll(ProgressReader{io.LimitReader(response.Body, r.getResponseLimit()), func() { watchdog.Reset(StallTimeout) }})
	if err = errors.Join(err, response.Body.Close()); err != nil {
		return nil, fmt.Errorf("read directory response: %w", StripLocalAddress(err))
	}
	revision, _ := strconv.ParseUint(response.Header.Get(RevisionHeader), 10, 64)
	r.revision.Store(revision)
	if response.StatusCode >= http.StatusMultipleChoices {
		seconds, _ := strconv.Atoi(response.Header.Get("Retry-After"))
		return nil, newStatusError(response.StatusCode, content, seconds)
	}
	return content, nil
}

// StripLocalAddress keeps a user's address out of logs.
func StripLocalAddress(err error) error {
	if operation, found := errors.AsType[*net.OpError](err); found {
		return &net.OpError{Op: operation.Op, Net: operation.Net, Addr: operation.Addr, Err: operation.Err}
	}
	return err
}
