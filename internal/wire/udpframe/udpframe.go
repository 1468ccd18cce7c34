// Package udpframe encodes the datagrams of a wire.NetworkUDP flow as a byte stream that may have gaps.
// A frame is a body in consistent overhead byte stuffing (COBS) between two delimiters. The body is a length
// byte, the host as text, a 2-byte port, a 2-byte payload length and the payload. Integers are big-endian.
package udpframe

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"lirra.example/lirra/internal/wire"
)

const (
	// Delimiter occurs in the stream only before and after each frame.
	Delimiter = 0
	// MaxPayloadSize is the largest payload of a UDP datagram.
	MaxPayloadSize = math.MaxUint16 - 8
	// MaxEncodedSize bounds a frame with its delimiters.
	MaxEncodedSize = maxBodySize + maxBodySize/maxBlockSize + 3

	maxHeaderSize = 1 + wire.MaxHostLength + 4
	maxBodySize   = maxHeaderSize + MaxPayloadSize
	// maxBlockSize is the most bytes after one COBS code byte. A shorter block stands for its bytes and a Delimiter.
	maxBlockSize = 254
)

var errOversizedFrame = fmt.Errorf("%w: UDP frame exceeds %d bytes", wire.ErrMalformed, MaxEncodedSize)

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
	header := binary.BigEndian.AppendUint16(wire.AppendShortBytes(make([]byte, 0, maxHeaderSize), f.Host), f.Port)
	header = binary.BigEndian.AppendUint16(header, uint16(len(f.Payload)))
	bodySize := len(header) + len(f.Payload)
	buffer = append(slices.Grow(buffer, bodySize+bodySize/maxBlockSize+3), Delimiter, 1)
	codeIndex := len(buffer) - 1
	for _, part := range [...][]byte{header, f.Payload} {
		for _, value := range part {
			if value != Delimiter {
				buffer = append(buffer, value)
				buffer[codeIndex]++
			}
			if value == Delimiter || buffer[codeIndex] > maxBlockSize {
				buffer, codeIndex = append(buffer, 1), len(buffer)
			}
		}
	}
	return append(buffer, Delimiter), nil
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
	stream *bufio.Reader
	// encoded holds the bytes since the last delimiter, so that a read may resume after a timeout.
	encoded []byte
	// host is reused while consecutive frames have the same host, which avoids an allocation.
	host string
}

// NewReader returns a Reader over stream.
func NewReader(stream io.Reader) *Reader { return &Reader{stream: bufio.NewReader(stream)} }

// ReadFrame returns the next frame, whose Payload is valid until the next call. It skips truncated and
// invalid frames. Its errors are the stream's, and wire.ErrMalformed for a frame beyond MaxEncodedSize.
func (r *Reader) ReadFrame() (Frame, error) {
	for {
		part, err := r.stream.ReadSlice(Delimiter)
		switch r.encoded = append(r.encoded, part...); {
		case len(r.encoded) > MaxEncodedSize:
			return Frame{}, errOversizedFrame
		case err == nil:
			frame, isValid := r.parseBody(decodeBlocks(r.encoded[:len(r.encoded)-1]))
			if r.encoded = r.encoded[:0]; isValid {
				return frame, nil
			}
		case !errors.Is(err, bufio.ErrBufferFull):
			return Frame{}, err
		}
	}
}

// DecodeFrames is ReadFrame for complete frames in memory. It overwrites encoded, and calls handleFrame for each valid frame.
func DecodeFrames(encoded []byte, handleFrame func(Frame)) error {
	var reader Reader
	for part := range bytes.SplitSeq(encoded, []byte{Delimiter}) {
		if len(part) >= MaxEncodedSize {
			return errOversizedFrame
		}
		if frame, isValid := reader.parseBody(decodeBlocks(part)); isValid {
			handleFrame(frame)
		}
	}
	return nil
}

// decodeBlocks reverses COBS in place. It returns nil if the last block is incomplete.
func decodeBlocks(encoded []byte) []byte {
	body := encoded[:0]
	for len(encoded) > 0 {
		code := int(encoded[0])
		if code > len(encoded) {
			return nil
		}
		body, encoded = append(body, encoded[1:code]...), encoded[code:]
		if code <= maxBlockSize && len(encoded) > 0 {
			body = append(body, Delimiter)
		}
	}
	return body
}

func (r *Reader) parseBody(body []byte) (frame Frame, isValid bool) {
	fields := wire.NewReader(body)
	host, port, payloadSize := fields.ReadShortBytes(), fields.ReadUint(2), fields.ReadUint(2)
	if fields.Err() != nil || fields.Len() != int(payloadSize) {
		return frame, false
	}
	if string(host) != r.host {
		r.host = string(host)
	}
	frame = Frame{Host: r.host, Port: uint16(port), Payload: fields.ReadBytes(fields.Len())}
	return frame, frame.validate() == nil
}
