package egress

import (
	"cmp"
	"net"
	"slices"
	"sync"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/netio"
	"lirra.example/lirra/internal/wire"
)

const (
	// maxQueuedBytes bounds each direction of a messageSocket.
	maxQueuedBytes = 512 << 10
	// messageOverheadBytes is the memory of a message's entry in its queue.
	messageOverheadBytes = 64
)

type message struct {
	data []byte
	// expiresAt is the time from which the message is dropped, unless a part has been read.
	expiresAt machine.Time
}

func (m message) getSize() int { return cap(m.data) + messageOverheadBytes }

type messageQueue struct {
	messages  []message
	byteCount int
}

func (q *messageQueue) pushMessage(memory *allocation, added message) bool {
	if q.byteCount >= maxQueuedBytes || !memory.acquireAmount(added.getSize()) {
		return false
	}
	q.messages, q.byteCount = append(q.messages, added), q.byteCount+added.getSize()
	return true
}

func (q *messageQueue) removeFirst(memory *allocation) {
	memory.releaseAmount(q.messages[0].getSize())
	q.byteCount -= q.messages[0].getSize()
	if q.messages[0], q.messages = (message{}), q.messages[1:]; len(q.messages) == 0 {
		q.messages = nil
	}
}

// messageSocket is the machine.Socket of a UDP or DNS flow. It charges each
// message in its queues to the flow's user, and drops one that finds no room.
type messageSocket struct {
	loop   *netio.Loop
	memory *allocation
	// handleMessage receives the bytes of each Write, and handleEnd follows once after CloseWrite or Reset. They run outside the loop.
	handleMessage func(data []byte)
	handleEnd     func()

	// mutex guards the fields below it.
	mutex         sync.Mutex
	handler       machine.SocketHandler
	input, output messageQueue
	// readOffset is the position in the first message of input, and inputError the result of Read after the last.
	readOffset int
	inputError error
	// isSending is set while sendOutput runs, and for good once it has called handleEnd.
	isSending, isOutputClosed, isEventPosted bool
}

var _ machine.Socket = (*messageSocket)(nil)

// newMessageSocket returns a socket that discards its output.
func (d *Dialer) newMessageSocket(user wire.UserID) *messageSocket {
	return &messageSocket{loop: d.loop, memory: &allocation{quota: d.config.Budget.messages, user: user}, handleMessage: func([]byte) {}, handleEnd: func() {}}
}

// deliverMessage reports whether it has queued data for Read. It retains data.
func (s *messageSocket) deliverMessage(data []byte, expiresAt machine.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredInput()
	if s.inputError != nil || !s.input.pushMessage(s.memory, message{data, expiresAt}) {
		return false
	}
	s.postEvents()
	return true
}

// endInput makes Read return err after the queued messages, unless the input has already ended.
func (s *messageSocket) endInput(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inputError = cmp.Or(s.inputError, err)
	s.postEvents()
}

func (s *messageSocket) dropExpiredInput() {
	for len(s.input.messages) > 0 && s.readOffset == 0 && netio.Now() >= s.input.messages[0].expiresAt {
		s.input.removeFirst(s.memory)
	}
}

func (s *messageSocket) postEvents() {
	if s.handler != nil && !s.isEventPosted && (len(s.input.messages) > 0 || s.inputError != nil) {
		s.isEventPosted = true
		s.loop.Post(s.dispatchEvents)
	}
}

func (s *messageSocket) dispatchEvents(now machine.Time) {
	s.mutex.Lock()
	handler, events := s.handler, machine.Readable
	if s.isEventPosted = false; s.inputError != nil {
		events |= machine.PeerClosed
	}
	s.mutex.Unlock()
	if handler != nil {
		handler.HandleSocketEvents(now, events)
	}
}

func (s *messageSocket) SetHandler(handler machine.SocketHandler) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handler = handler
	s.postEvents()
}

func (s *messageSocket) Read(buffers [][]byte) (total int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredInput()
	for _, buffer := range buffers {
		for len(buffer) > 0 && len(s.input.messages) > 0 {
			count := copy(buffer, s.input.messages[0].data[s.readOffset:])
			buffer, total = buffer[count:], total+count
			if s.readOffset += count; s.readOffset == len(s.input.messages[0].data) {
				s.readOffset = 0
				s.input.removeFirst(s.memory)
				s.dropExpiredInput()
			}
		}
	}
	if total == 0 {
		err = cmp.Or(s.inputError, machine.ErrWouldBlock)
	}
	return total, err
}

// RoundUpToMessages extends a read of size bytes to the end of a message.
func (s *messageSocket) RoundUpToMessages(size int) int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.dropExpiredInput()
	end := -s.readOffset
	for index := 0; index < len(s.input.messages) && end < size; index++ {
		end += len(s.input.messages[index].data)
	}
	return max(end, size)
}

// Write takes all of buffers as one message, or nothing. No Writable event follows machine.ErrWouldBlock.
func (s *messageSocket) Write(buffers [][]byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isOutputClosed {
		return 0, net.ErrClosed
	}
	data := slices.Concat(buffers...)
	if !s.output.pushMessage(s.memory, message{data: data}) {
		return 0, machine.ErrWouldBlock
	}
	s.startSending()
	return len(data), nil
}

func (s *messageSocket) startSending() {
	if !s.isSending {
		s.isSending = true
		go s.sendOutput()
	}
}

func (s *messageSocket) sendOutput() {
	s.mutex.Lock()
	for ; len(s.output.messages) > 0; s.output.removeFirst(s.memory) {
		data := s.output.messages[0].data
		s.mutex.Unlock()
		s.handleMessage(data)
		s.mutex.Lock()
	}
	isEnded := s.isOutputClosed
	s.isSending = isEnded
	s.mutex.Unlock()
	if isEnded {
		s.handleEnd()
	}
}

func (s *messageSocket) CloseWrite() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOutputClosed = true
	s.startSending()
	return nil
}

func (*messageSocket) GetUnacknowledgedBytes() (int, error) { return 0, nil }

func (s *messageSocket) Close() { s.Reset() }

// Reset still sends the messages that Write has taken, which stay charged until then.
func (s *messageSocket) Reset() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.memory.releaseAmount(s.input.byteCount)
	s.handler, s.input, s.readOffset, s.inputError, s.isOutputClosed = nil, messageQueue{}, 0, net.ErrClosed, true
	s.startSending()
}
