package proxy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"strings"

	"lirra.example/lirra/internal/wire"
)

// Constants of RFC 1928 and RFC 1929.
const (
	socksVersion         = 5
	socksPasswordVersion = 1
	maxSOCKSFieldLength  = 255

	methodNone         = 0
	methodPassword     = 2
	methodUnacceptable = 0xff

	commandConnect   = 1
	commandAssociate = 3

	addressIPv4 = 1
	addressName = 3
	addressIPv6 = 4
)

type socksCode byte

const (
	socksSucceeded socksCode = iota
	socksGeneralFailure
	socksNotAllowed
	socksNetworkUnreachable
	socksHostUnreachable
	socksConnectionRefused
	socksTTLExpired
	socksCommandNotSupported
	socksAddressNotSupported
)

var (
	errAddressType = errors.New("unknown SOCKS5 address type")
	// unspecifiedAddress is the bound address of replies in which it has no meaning.
	unspecifiedAddress = netip.AddrPortFrom(netip.IPv4Unspecified(), 0)
)

// socksReader reads fields from a stream. After an error, which it keeps, all fields are zero.
type socksReader struct {
	stream io.Reader
	err    error
}

func (r *socksReader) readBytes(count int) []byte {
	field := make([]byte, count)
	if r.err == nil {
		if _, r.err = io.ReadFull(r.stream, field); r.err != nil {
			clear(field)
		}
	}
	return field
}

func (r *socksReader) readByte() byte { return r.readBytes(1)[0] }

func (r *socksReader) readShortBytes() []byte { return r.readBytes(int(r.readByte())) }

func (r *socksReader) readTarget() (target wire.Target) {
	switch addressType := r.readByte(); {
	case addressType == addressIPv4:
		target.Host = netip.AddrFrom4([4]byte(r.readBytes(4))).String()
	case addressType == addressIPv6:
		target.Host = netip.AddrFrom16([16]byte(r.readBytes(16))).String()
	case addressType == addressName:
		// Some clients pass the host of a URL, with the brackets of an IPv6 address.
		target.Host = strings.Trim(string(r.readShortBytes()), "[]")
	case r.err == nil:
		r.err = errAddressType
	}
	target.Port = binary.BigEndian.Uint16(r.readBytes(2))
	return target
}

func appendSOCKSAddress(buffer []byte, address netip.AddrPort) []byte {
	addressType := byte(addressIPv6)
	if address.Addr().Is4() {
		addressType = addressIPv4
	}
	return binary.BigEndian.AppendUint16(append(append(buffer, addressType), address.Addr().AsSlice()...), address.Port())
}

func encodeSOCKSReply(code socksCode, boundAddress netip.AddrPort) []byte {
	return appendSOCKSAddress([]byte{socksVersion, byte(code), 0}, boundAddress)
}

func encodeSOCKSFailure(err error) []byte {
	code, _ := classifyFailure(err)
	return encodeSOCKSReply(code, unspecifiedAddress)
}

func encodeSOCKSOutcome(outcome error) []byte {
	if outcome != nil {
		return encodeSOCKSFailure(outcome)
	}
	return encodeSOCKSReply(socksSucceeded, unspecifiedAddress)
}

func (s *Server) serveSOCKS(conn *applicationConn) {
	target, refusal := s.negotiateSOCKS(conn)
	s.handshakes.removeConn(conn.tcpConn)
	if refusal != nil {
		conn.refuse(refusal)
	} else if target.Network == wire.NetworkUDP {
		s.serveAssociation(conn, target)
	} else {
		s.openTunnel(conn, target, encodeSOCKSOutcome)
	}
}

// negotiateSOCKS runs the handshake up to the request. It returns the request's
// target, with wire.NetworkUDP for UDP ASSOCIATE, or else the message that refuses it.
func (s *Server) negotiateSOCKS(stream io.ReadWriter) (target wire.Target, refusal []byte) {
	reader := &socksReader{stream: stream}
	if refusal := s.authenticateSOCKS(reader, stream); refusal != nil {
		return target, refusal
	}
	header := reader.readBytes(3)
	if header[0] != socksVersion {
		reader.err = wire.ErrMalformed
	}
	target = reader.readTarget()
	code := socksGeneralFailure
	switch command := header[1]; {
	case errors.Is(reader.err, errAddressType):
		code = socksAddressNotSupported
	case reader.err != nil:
	case command == commandAssociate:
		target.Network = wire.NetworkUDP
		return target, nil
	case command != commandConnect:
		code = socksCommandNotSupported
	case target.Host != "" && target.Port != 0:
		return target, nil
	}
	s.malformedCount.Add(1)
	return target, encodeSOCKSReply(code, unspecifiedAddress)
}

// authenticateSOCKS ignores write errors, because the next read then fails too.
func (s *Server) authenticateSOCKS(reader *socksReader, output io.Writer) (refusal []byte) {
	switch version, methods := reader.readByte(), reader.readShortBytes(); {
	case reader.err != nil || version != socksVersion:
		s.malformedCount.Add(1)
		return []byte{socksVersion, methodUnacceptable}
	case s.config.Password == "" && bytes.IndexByte(methods, methodNone) >= 0:
		_, _ = output.Write([]byte{socksVersion, methodNone})
		return nil
	case bytes.IndexByte(methods, methodPassword) < 0:
		s.authenticationFailureCount.Add(1)
		return []byte{socksVersion, methodUnacceptable}
	}
	_, _ = output.Write([]byte{socksVersion, methodPassword})
	if reader.readByte() != socksPasswordVersion {
		reader.err = wire.ErrMalformed
	}
	if username, password := reader.readShortBytes(), reader.readShortBytes(); reader.err != nil {
		s.malformedCount.Add(1)
	} else if s.authenticate(string(username), string(password)) {
		_, _ = output.Write([]byte{socksPasswordVersion, byte(socksSucceeded)})
		return nil
	}
	return []byte{socksPasswordVersion, byte(socksGeneralFailure)}
}
