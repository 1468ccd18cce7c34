// Package udpframe encodes the datagrams of a wire.NetworkUDP flow as a byte
// stream. A frame is a 2-byte body length followed by the body: a length byte,
// the host as text, a 2-byte port and the payload. Integers are big-endian.
package udpframe

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"lirra.example/lirra/internal/wire"
)

const (
	lengthSize = 2
	// addressOverhead is the size of the host's length byte and the port.
	addressOverhead = 3
	// MaxPayloadSize is the largest payload that fits a frame with any host.
	MaxPayloadSize = math.MaxUint16 - addressOverhead - wire.MaxHostLength
)

// Frame is one datagram. Toward the gateway, Host and Port are its destination
// and Host may be a name. Toward the sender, they are its source.
type Frame struct {
	Host    string
	Port    uint16
	Payload []byte
}

// Append encodes f after buffer. On error it returns buffer unchanged.
func (f Frame) Append(buffer []byte) ([]byte, error) {
	if err := f.validate(); err != nil {
		return buffer, err
	}
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(addressOverhead+len(f.Host)+len(f.Payload)))
	buffer = binary.BigEndian.AppendUint16(wire.AppendShortBytes(buffer, f.Host), f.Port)
	return append(buffer, f.Payload...), nil
}

func (f Frame) validate() error {
	if f.Host == "" || len(f.Host) > wire.MaxHostLength {
		return fmt.Errorf("%w: UDP frame host has %d bytes, expected 1 to %d", wire.ErrMalformed, len(f.Host), wire.MaxHostLength)
	}
	if len(f.Payload) > MaxPayloadSize {
		return fmt.Errorf("%w: UDP frame payload has %d bytes, expected at most %d", wire.ErrMalformed, len(f.Payload), MaxPayloadSize)
	}
	return nil
}

// Reader decodes frames from a stream.
type Reader struct {
	stream io.Reader
	length [lengthSize]byte
	body   []byte
	// host is reused while consecutive frames have the same host, which avoids an allocation.
	host string
}

// NewReader returns a Reader over stream.
func NewReader(stream io.Reader) *Reader { return &Reader{stream: stream} }

// ReadFrame returns the next frame, whose Payload is valid until the next call.
// It returns io.EOF only between frames, and an error that wraps
// wire.ErrMalformed for an invalid body.
func (r *Reader) ReadFrame() (Frame, error) {
	if _, err := io.ReadFull(r.stream, r.length[:]); err != nil {
		return Frame{}, err
	}
	bodySize := int(binary.BigEndian.Uint16(r.length[:]))
	r.body = slices.Grow(r.body[:0], bodySize)[:bodySize]
	if _, err := io.ReadFull(r.stream, r.body); errors.Is(err, io.EOF) {
		return Frame{}, io.ErrUnexpectedEOF
	} else if err != nil {
		return Frame{}, err
	}
	fields := wire.NewReader(r.body)
	if host := fields.ReadShortBytes(); string(host) != r.host {
		r.host = string(host)
	}
	frame := Frame{Host: r.host, Port: uint16(fields.ReadUint(2))}
	frame.Payload = fields.ReadBytes(fields.Len())
	if err := fields.Err(); err != nil {
		return Frame{}, fmt.Errorf("%w: UDP frame body of %d bytes ends inside its address", err, bodySize)
	}
	return frame, frame.validate()
}
