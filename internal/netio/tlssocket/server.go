package tlssocket

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"time"

	"lirra.example/lirra/internal/lru"
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const (
	// serverTimeout is the time that a relay gives any connection without an attachment.
	serverTimeout = 10 * time.Second
	maxHostCount  = 1024
	proofLabel    = "EXPORTER-lirra relay key"
)

// A relay accepts handshakes within these limits, in total and from one IPv4 address or IPv6 /64.
var (
	handshakeLimit     = machine.RateLimit{PerSecond: 16, Burst: 256}
	hostHandshakeLimit = machine.RateLimit{PerSecond: 2, Burst: 32}
)

var errNoFrames = errors.New("the connection carries no frames")

// Exporter is the ExportKeyingMaterial method of a TLS connection's state.
type Exporter func(label string, context []byte, length int) ([]byte, error)

// Purpose is what a sender's connection to a relay carries.
type Purpose byte

// The purposes of a connection.
const (
	PurposeFrames Purpose = iota
	PurposeContact
)

// BuildPreface returns a sender's first bytes: a proof that it knows the relay's public key, which is valid for that connection only, and purpose.
func BuildPreface(relay wire.PublicKey, export Exporter, purpose Purpose) ([]byte, error) {
	material, err := export(proofLabel, nil, sha256.Size)
	proof := hmac.New(sha256.New, relay[:])
	proof.Write(material)
	return append(proof.Sum(nil), byte(purpose)), err
}

// NewCertificate returns a certificate without names for a new P-256 key, which browsers accept, unlike Ed25519.
// issuerKey signs it. If that is nil, the certificate is self-signed.
func NewCertificate(issuerKey any) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create a TLS key: %w", err)
	}
	if issuerKey == nil {
		issuerKey = key
	}
	template := &x509.Certificate{NotBefore: time.Now(), NotAfter: time.Now().AddDate(10, 0, 0)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), issuerKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("create a TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{certificate}, PrivateKey: key}, nil
}

// Server is a relay's side. A stranger can finish the handshake, and then gets no byte.
type Server struct {
	// ServeContact, unless nil, serves a connection with PurposeContact, on a goroutine.
	ServeContact func(stream io.ReadWriter)

	loop   Loop
	relay  wire.PublicKey
	config *tls.Config

	handshakes     machine.TokenBucket
	hostHandshakes *lru.Cache[netip.Prefix, machine.TokenBucket]
}

// NewServer returns the server of the relay that has the given public key.
func NewServer(loop Loop, relay wire.PublicKey) (*Server, error) {
	certificate, err := NewCertificate(nil)
	return &Server{loop: loop, relay: relay, hostHandshakes: lru.New[netip.Prefix, machine.TokenBucket](maxHostCount), config: &tls.Config{
		Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS13, CurvePreferences: []tls.CurveID{tls.X25519},
		SessionTicketsDisabled: true, DynamicRecordSizingDisabled: true,
	}}, err
}

// Accept starts the handshake of a connection from remote, which ends with ctx. Beyond a rate limit it resets socket and returns nil.
func (s *Server) Accept(ctx context.Context, now machine.Time, socket machine.Socket, remote netip.Addr) *Socket {
	host := wire.GetHostPrefix(remote)
	bucket, _ := s.hostHandshakes.Get(host)
	isAdmitted := bucket.Take(now, hostHandshakeLimit, 1) && s.handshakes.Take(now, handshakeLimit, 1)
	if s.hostHandshakes.Put(host, bucket); !isAdmitted {
		socket.Reset()
		return nil
	}
	return Start(ctx, s.loop, socket, serverTimeout, s.runHandshake, nil)
}

func (s *Server) runHandshake(transport net.Conn) (net.Conn, error) {
	stream, received := tls.Server(transport, s.config), make([]byte, sha256.Size+1)
	if _, err := io.ReadFull(stream, received); err != nil {
		return nil, err
	}
	state := stream.ConnectionState()
	purpose := Purpose(received[sha256.Size])
	switch expected, err := BuildPreface(s.relay, state.ExportKeyingMaterial, purpose); {
	case err != nil || !hmac.Equal(received, expected):
	case purpose == PurposeFrames:
		return stream, nil
	case purpose == PurposeContact && s.ServeContact != nil:
		s.ServeContact(stream)
	}
	// The peer closes first. A reset would discard a response, and one after a fixed number of bytes would identify a relay.
	_, _ = io.Copy(io.Discard, io.LimitReader(transport, maxOutputSize))
	return nil, errNoFrames
}
