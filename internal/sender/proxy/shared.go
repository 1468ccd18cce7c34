package proxy

import (
	"context"
	"encoding/gob"
	"errors"
	"io"
	"net"
	"time"

	"lirra.example/lirra/internal/wire"
)

// ErrNotShared reports that no running sender takes the flow, and that no byte has been read or sent.
var ErrNotShared = errors.New("no running sender has the same settings")

var errSharedConnection = errors.New("the connection to the running sender has broken")

// sharedRequest starts a connection to a running sender's local socket.
type sharedRequest struct {
	// Settings identifies the invitation and routes that the flow must use.
	Settings string
	Target   wire.Target
}

// streamMessage carries a stream in either direction. Endings are explicit, because a
// Unix socket has no reset. The sender's first message is empty and accepts the request.
// Its last one has a Failure, or is empty after a clean end.
type streamMessage struct {
	Data    []byte
	IsEOF   bool
	Failure string
}

// messageStream is an io.ReadWriteCloser on streamMessages. Close sends EOF.
type messageStream struct {
	encoder *gob.Encoder
	decoder *gob.Decoder
	// input limits the size of the message that decoder reads.
	input  *io.LimitedReader
	unread streamMessage
	// buffer is the reused storage of unread.Data.
	buffer []byte
}

func newMessageStream(conn net.Conn) *messageStream {
	input := &io.LimitedReader{R: conn}
	return &messageStream{encoder: gob.NewEncoder(conn), decoder: gob.NewDecoder(input), input: input}
}

func (s *messageStream) decodeValue(value any) error {
	s.input.N = 2 * streamBufferSize
	return s.decoder.Decode(value)
}

// receiveMessage replaces s.unread, and returns the failure that the message reports.
func (s *messageStream) receiveMessage() error {
	s.unread = streamMessage{Data: s.buffer[:0]}
	if s.decodeValue(&s.unread) != nil {
		return errSharedConnection
	} else if s.unread.Failure != "" {
		return errors.New(s.unread.Failure)
	}
	s.buffer = s.unread.Data
	return nil
}

func (s *messageStream) Read(buffer []byte) (int, error) {
	for len(s.unread.Data) == 0 {
		if s.unread.IsEOF {
			return 0, io.EOF
		} else if err := s.receiveMessage(); err != nil {
			return 0, err
		}
	}
	count := copy(buffer, s.unread.Data)
	s.unread.Data = s.unread.Data[count:]
	return count, nil
}

func (s *messageStream) Write(data []byte) (int, error) {
	if s.encoder.Encode(streamMessage{Data: data}) != nil {
		return 0, errSharedConnection
	}
	return len(data), nil
}

func (s *messageStream) Close() error { return s.encoder.Encode(streamMessage{IsEOF: true}) }

// ShareSession takes ownership of listener, and serves the calls of RelaySharedStreams that have the same settings.
func (s *Server) ShareSession(listener net.Listener, settings string) {
	s.AcceptConnections(listener, func(conn net.Conn) {
		if !s.acquireSlot(s.lifetime, s.descriptorSlots) {
			_ = conn.Close()
			return
		}
		s.handlers.Go(func() {
			defer s.ReleaseDescriptor()
			defer conn.Close()
			defer context.AfterFunc(s.lifetime, func() { _ = conn.Close() })()
			var request sharedRequest
			stream, result := newMessageStream(conn), streamMessage{}
			_ = conn.SetReadDeadline(time.Now().Add(requestTimeout))
			if stream.decodeValue(&request) != nil || request.Settings != settings || stream.encoder.Encode(streamMessage{}) != nil {
				return
			}
			_ = conn.SetReadDeadline(time.Time{})
			ctx, cancel := context.WithCancel(s.lifetime)
			defer cancel()
			s.handlers.Go(func() {
				defer cancel()
				waitForDisconnect(ctx, conn)
			})
			context.AfterFunc(ctx, func() { _ = conn.SetWriteDeadline(time.Now().Add(failureFlushTimeout)) })
			flow := s.opener.StartCopiedConn(request.Target)
			if err := copyStreams(ctx, localFlow{flow, s.lifetime}, sharedInput{stream, conn}, stream, cancel); err != nil {
				result.Failure = err.Error()
			}
			_ = stream.encoder.Encode(result) // The peer treats a missing result as a failure.
			if result.Failure != "" && flow.HasOriginEOF() {
				<-ctx.Done() // A failed write would make the peer drop the rest of its output.
			}
		})
	})
}

// sharedInput stops reading from conn at the EOF of stream, which tells the peer that the sender has all of its input.
type sharedInput struct {
	stream *messageStream
	conn   net.Conn
}

func (i sharedInput) Read(buffer []byte) (int, error) {
	count, err := i.stream.Read(buffer)
	if conn, isUnix := i.conn.(*net.UnixConn); isUnix && errors.Is(err, io.EOF) {
		_ = conn.CloseRead()
	}
	return count, err
}

// waitForDisconnect returns when ctx ends or the peer of a Unix socket has stopped reading, which an empty write shows without a read.
func waitForDisconnect(ctx context.Context, conn net.Conn) {
	for ticks := time.Tick(peerCheckInterval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			if _, err := conn.Write(nil); err != nil {
				return
			}
		}
	}
}

// RelaySharedStreams is RelayStreams through the session of the sender that listens at socketPath.
func RelaySharedStreams(ctx context.Context, socketPath, settings string, target wire.Target, input io.Reader, output io.WriteCloser) error {
	const acceptTimeout = 2 * time.Second
	conn, err := net.Dial("unix", socketPath)
	if err != nil {
		return ErrNotShared
	}
	defer conn.Close()
	stream := newMessageStream(conn)
	_ = conn.SetDeadline(time.Now().Add(acceptTimeout))
	if stream.encoder.Encode(sharedRequest{settings, target}) != nil || stream.receiveMessage() != nil {
		return ErrNotShared
	}
	_ = conn.SetDeadline(time.Time{})
	return copyStreams(ctx, sharedFlow{stream, conn}, input, output, func() {})
}

// sharedFlow is a flow of another process.
type sharedFlow struct {
	*messageStream
	conn net.Conn
}

func (f sharedFlow) CloseWrite() error { return f.Close() }

// HasOriginEOF is false, because the running sender discards the input of such a flow itself.
func (sharedFlow) HasOriginEOF() bool { return false }

func (f sharedFlow) Abort() { _ = f.conn.Close() }

// WaitForDelivery waits only until the running sender has the input, which it then delivers or reports as lost.
func (f sharedFlow) WaitForDelivery(ctx context.Context) error {
	waitForDisconnect(ctx, f.conn)
	return ctx.Err()
}

func (f sharedFlow) WaitForEnd(context.Context) error { return f.receiveMessage() }
