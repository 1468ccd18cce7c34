package proxy

import (
	"encoding/binary"
	"io"
	"net/netip"

	"lirra.example/lirra/internal/wire"
)

// Constants of SOCKS4 and SOCKS4a.
const (
	socks4Version = 4

	socks4Granted      = 90
	socks4Rejected     = 91
	socks4UserRejected = 93
)

func encodeSOCKS4Reply(code byte) []byte { return []byte{0, code, 0, 0, 0, 0, 0, 0} }

func encodeSOCKS4Outcome(outcome error) []byte {
	if outcome != nil {
		return encodeSOCKS4Reply(socks4Rejected)
	}
	return encodeSOCKS4Reply(socks4Granted)
}

// readString reads a string that ends with a zero byte.
func (r *socksReader) readString() string {
	var text []byte
	for character := r.readByte(); character != 0; character = r.readByte() {
		if text = append(text, character); len(text) > maxSOCKSFieldLength {
			r.err = wire.ErrMalformed
		}
	}
	return string(text)
}

func (s *Server) serveSOCKS4(conn *applicationConn) {
	if target, refusal := s.negotiateSOCKS4(conn); refusal != nil {
		conn.refuse(refusal)
	} else {
		s.openTunnel(conn, target, encodeSOCKS4Outcome)
	}
}

// negotiateSOCKS4 returns the target of a request, or else the message that refuses it.
func (s *Server) negotiateSOCKS4(stream io.Reader) (target wire.Target, refusal []byte) {
	reader := &socksReader{stream: stream}
	header := reader.readBytes(8)
	command, ip := header[1], binary.BigEndian.Uint32(header[4:])
	target = wire.Target{Host: netip.AddrFrom4([4]byte(header[4:])).String(), Port: binary.BigEndian.Uint16(header[2:])}
	_ = reader.readString() // The user ID.
	// In SOCKS4a, an address 0.0.0.x announces a name.
	if ip > 0 && ip <= 0xff {
		target.Host = reader.readString()
	}
	switch {
	case reader.err != nil || command != commandConnect || target.Host == "" || target.Port == 0:
		s.malformedCount.Add(1)
		return target, encodeSOCKS4Reply(socks4Rejected)
	case s.config.Password != "":
		s.authenticationFailureCount.Add(1)
		s.logRefusal("SOCKS4 cannot carry the proxy's password; use SOCKS5 or HTTP")
		return target, encodeSOCKS4Reply(socks4UserRejected)
	default:
		return target, nil
	}
}
