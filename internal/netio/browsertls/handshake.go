// Package browsertls opens a sender's TCP connections to directories, relays and fronts. They start with a browser's ClientHello,
// and use the proxy of HTTPS_PROXY if the network permits nothing else. It links uTLS, so a relay must not import it.
package browsertls

import (
	"context"
	"crypto/x509"
	"errors"
	"math/rand/v2"
	"net"

	tls "github.com/refraction-networking/utls"
)

// A server name extension has 9 bytes besides the name, and common names have 8 to 39.
const minNameExtensionSize, nameLengthSpread = 9 + 8, 32

var errOldVersion = errors.New("the server does not support TLS 1.3")

// runHandshake sends Firefox's ClientHello. Chrome's has a post-quantum key share that triples its size, and a window's ten would fill a slow link for seconds.
func runHandshake(ctx context.Context, transport net.Conn, config *tls.Config) (*tls.UConn, error) {
	spec, err := tls.UTLSIdToSpec(tls.HelloFirefox_120)
	if err != nil {
		return nil, err
	}
	for _, extension := range spec.Extensions {
		switch extension := extension.(type) {
		case *tls.RenegotiationInfoExtension:
			extension.Renegotiation = tls.RenegotiateNever // The extension is sent all the same, and keying material can be exported.
		case *tls.GREASEEncryptedClientHelloExtension:
			if config.ServerName == "" {
				// Without a name every ClientHello would have one length, which hardly any of a browser's has.
				extension.CandidatePayloadLens[0] += minNameExtensionSize + rand.N[uint16](nameLengthSpread)
			}
		}
	}
	config.DynamicRecordSizingDisabled = true
	stream := tls.UClient(transport, config, tls.HelloCustom)
	if err := stream.ApplyPreset(&spec); err != nil {
		return nil, err
	}
	return stream, stream.HandshakeContext(ctx)
}

// runPinnedHandshake names no server, as a browser does for an IP address. It requires TLS 1.3, which hides the certificate.
func runPinnedHandshake(ctx context.Context, transport net.Conn, verify func(*x509.Certificate) error) (*tls.UConn, error) {
	return runHandshake(ctx, transport, &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(state tls.ConnectionState) error {
		if state.Version < tls.VersionTLS13 {
			return errOldVersion
		}
		return verify(state.PeerCertificates[0])
	}})
}

// RunHandshake is a discovery.HandshakeFunc for a connection of Dial.
func (d *Dialer) RunHandshake(ctx context.Context, socket net.Conn, verify func(*x509.Certificate) error) (net.Conn, error) {
	stream, err := runPinnedHandshake(ctx, socket, verify)
	d.recordHandshake(socket, err)
	return stream, err
}
