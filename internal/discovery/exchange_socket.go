package discovery

import (
	"errors"
	"io"
	"net"

	"lirra.example/lirra/internal/machine"
)

var errMessageTooLarge = errors.New("the message of a forwarded request exceeds its size limit")

// ExchangeSocket is the machine.Socket at either end of a forwarded request. It collects the
// peer's stream up to its EOF, and provides one stream in return.
type ExchangeSocket struct {
	host         machine.Host
	maxInputSize int
	handleInput  func(now machine.Time, input []byte)

	handler   machine.SocketHandler
	input     []byte
	output    net.Buffers
	hasOutput bool
	err       error
}

// NewExchangeSocket returns a socket that fails if the peer sends more than maxInputSize bytes.
// It calls handleInput on host's event loop once the peer's stream is complete.
func NewExchangeSocket(host machine.Host, maxInputSize int, handleInput func(now machine.Time, input []byte)) *ExchangeSocket {
	return &ExchangeSocket{host: host, maxInputSize: maxInputSize, handleInput: handleInput}
}

// SetOutput makes the concatenation of parts, and then EOF, readable. It does not modify the parts.
func (s *ExchangeSocket) SetOutput(parts ...[]byte) {
	s.output, s.hasOutput = parts, true
	s.postReadable()
}

func (s *ExchangeSocket) postReadable() {
	if s.hasOutput && s.handler != nil {
		s.host.Post(func(now machine.Time) {
			if s.handler != nil {
				s.handler.HandleSocketEvents(now, machine.Readable|machine.PeerClosed)
			}
		})
	}
}

// SetHandler implements machine.Socket.
func (s *ExchangeSocket) SetHandler(handler machine.SocketHandler) {
	s.handler = handler
	s.postReadable()
}

// Read implements machine.Socket.
func (s *ExchangeSocket) Read(buffers [][]byte) (total int, err error) {
	if s.err != nil {
		return 0, s.err
	} else if !s.hasOutput {
		return 0, machine.ErrWouldBlock
	}
	for _, buffer := range buffers {
		count, _ := s.output.Read(buffer) // Its only error is io.EOF.
		total += count
	}
	if total == 0 {
		return 0, io.EOF
	}
	return total, nil
}

// Write implements machine.Socket.
func (s *ExchangeSocket) Write(buffers [][]byte) (total int, err error) {
	for _, buffer := range buffers {
		if s.err == nil && len(s.input)+len(buffer) > s.maxInputSize {
			s.err = errMessageTooLarge
		}
		if s.err != nil {
			return 0, s.err
		}
		s.input, total = append(s.input, buffer...), total+len(buffer)
	}
	return total, nil
}

// CloseWrite implements machine.Socket.
func (s *ExchangeSocket) CloseWrite() error {
	if handleInput, input := s.handleInput, s.input; s.err == nil && handleInput != nil {
		s.handleInput, s.input = nil, nil
		s.host.Post(func(now machine.Time) { handleInput(now, input) })
	}
	return s.err
}

// GetUnacknowledgedBytes implements machine.Socket.
func (s *ExchangeSocket) GetUnacknowledgedBytes() (int, error) { return 0, s.err }

// Close implements machine.Socket.
func (s *ExchangeSocket) Close() { s.handler = nil }

// Reset implements machine.Socket.
func (s *ExchangeSocket) Reset() { s.handler = nil }
