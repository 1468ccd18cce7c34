package transport

import (
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

// patternPeriod is that of a scriptedSocket's bytes. Their zeros also delimit datagrams.
const patternPeriod = 251

// scriptedSocket is a socket whose data, room, EOF and error a test controls.
type scriptedSocket struct {
	endlessSocket
	handler                              machine.SocketHandler
	availableBytes, readBytes, roomBytes int
	hasEOF, isFinWritten, isCorrupt      bool
	err                                  error
}

func (s *scriptedSocket) SetHandler(handler machine.SocketHandler) { s.handler = handler }

func (s *scriptedSocket) Read(buffers [][]byte) (count int, _ error) {
	for _, buffer := range buffers {
		for index := range min(len(buffer), s.availableBytes-s.readBytes) {
			buffer[index] = byte(s.readBytes % patternPeriod)
			s.readBytes++
			count++
		}
	}
	switch {
	case count > 0:
		return count, nil
	case s.err != nil:
		return 0, s.err
	case s.hasEOF:
		return 0, io.EOF
	default:
		return 0, machine.ErrWouldBlock
	}
}

func (s *scriptedSocket) Write(buffers [][]byte) (count int, _ error) {
	if s.err != nil {
		return 0, s.err
	}
	for _, buffer := range buffers {
		for _, value := range buffer[:min(len(buffer), s.roomBytes-s.writtenBytes)] {
			s.isCorrupt = s.isCorrupt || value != byte(s.writtenBytes%patternPeriod)
			s.writtenBytes++
			count++
		}
	}
	if count == 0 {
		return 0, machine.ErrWouldBlock
	}
	return count, nil
}

func (s *scriptedSocket) CloseWrite() error {
	s.isFinWritten = s.err == nil
	return s.err
}

func (s *scriptedSocket) GetUnacknowledgedBytes() (int, error) { return 0, s.err }

func (s *scriptedSocket) sendEvents(now machine.Time) {
	switch events := machine.Readable | machine.Writable; {
	case s.handler == nil:
	case s.err != nil:
		s.handler.HandleSocketEvents(now, machine.Failed)
	case s.hasEOF:
		s.handler.HandleSocketEvents(now, events|machine.PeerClosed)
	default:
		s.handler.HandleSocketEvents(now, events)
	}
}

// scriptedFlow holds the sender's end at index 0 and the gateway's at index 1.
type scriptedFlow struct {
	network wire.Network
	ends    [2]*flows.Flow
	sockets [2]scriptedSocket
}

func (f *scriptedFlow) HandleFlowOpened(now machine.Time, flow *flows.Flow) {
	if socket := &f.sockets[0]; socket.handler == nil {
		flow.Attach(now, socket)
		socket.sendEvents(now)
	}
}

func (*scriptedFlow) HandleFlowClosed(machine.Time, flows.Result) {}

func (f *scriptedFlow) acceptOpen(now machine.Time) {
	if socket := &f.sockets[1]; f.ends[1] != nil && socket.handler == nil {
		f.ends[1].Accept(now, socket)
		socket.sendEvents(now)
	}
}

// scriptedSession runs the operations that program encodes. It is the gateway's Acceptor.
type scriptedSession struct {
	*testPair
	Acceptor
	t       *testing.T
	program wire.Reader
	// flows is indexed by the target's port.
	flows []*scriptedFlow
}

func newScriptedSession(t *testing.T, program []byte) *scriptedSession {
	s := &scriptedSession{testPair: newTestPair(t), t: t, program: wire.NewReader(program)}
	s.gateway.socket.isSource = false
	s.sender.session.AddPath(s.now, 1, relayAddress, 0, &RelayBudget{})
	s.runSteps(100, nil)
	s.Acceptor, s.gateway.session.Acceptor = &s.gateway, s
	s.sender.session.flows.RequestOpenCredits(s.now)
	return s
}

func (s *scriptedSession) HandleOpen(_ machine.Time, flow *flows.Flow, target wire.Target) {
	if int(target.Port) < len(s.flows) {
		s.flows[target.Port].ends[1] = flow
	} else {
		s.flows = append(s.flows, &scriptedFlow{ends: [2]*flows.Flow{nil, flow}})
	}
}

func (s *scriptedSession) readChoice(count int) int { return int(s.program.ReadUint(1)) % count }

// readSize is below 1<<(8+maxShift), and as likely to be small as large.
func (s *scriptedSession) readSize(maxShift int) uint64 {
	return s.program.ReadUint(1) << s.readChoice(maxShift+1)
}

func (s *scriptedSession) openFlow(network wire.Network) *scriptedFlow {
	flow := &scriptedFlow{network: network}
	flow.ends[0] = flows.NewFlow(s.now, wire.Target{Network: flow.network, Port: uint16(len(s.flows))}, flow, &flows.Counters{})
	if s.flows = append(s.flows, flow); network == wire.NetworkTCP {
		s.writeEarlyData(flow)
	}
	flow.ends[0].SetCreditUse(true)
	s.sender.session.flows.AddFlow(s.now, flow.ends[0])
	return flow
}

// writeEarlyData may give flow bytes that a proxy has read, further bytes or an EOF in its socket, and the socket itself.
func (s *scriptedSession) writeEarlyData(flow *scriptedFlow) {
	socket, earlyData := &flow.sockets[0], make([]byte, s.readChoice(2)*int(s.readSize(4)))
	socket.availableBytes, socket.hasEOF = len(earlyData)+s.readChoice(2)*int(s.readSize(8)), s.readChoice(3) == 0
	_, _ = socket.Read([][]byte{earlyData})
	if flow.ends[0].SetEarlyData(earlyData); s.readChoice(2) == 0 {
		flow.HandleFlowOpened(s.now, flow.ends[0])
	}
}

// runFor advances both ends. It drops the packets of an end whose bit is set in lossMask.
func (s *scriptedSession) runFor(duration time.Duration, lossMask int) {
	ends := [2]*testEnd{&s.sender, &s.gateway}
	for stepCount, endTime := 0, s.now.Add(duration); s.now < endTime; stepCount++ {
		if stepCount > 1000 {
			s.t.Fatalf("the sessions advanced %d times at one instant", stepCount)
		}
		deadline := min(s.sender.session.Advance(s.now), s.gateway.session.Advance(s.now), endTime)
		for index, end := range ends {
			if len(end.sent) > 0 {
				deadline = min(deadline, s.now.Add(time.Millisecond))
			}
			if lossMask>>index&1 != 0 {
				end.sentSizes = nil
			}
			s.deliver(end, ends[1-index], nil)
		}
		if deadline > s.now {
			s.now, stepCount = deadline, 0
		}
	}
}

func (s *scriptedSession) changeSocket() {
	flow := s.flows[len(s.flows)-1-s.readChoice(min(len(s.flows), 6))]
	socket := &flow.sockets[s.readChoice(2)]
	switch choice := s.readChoice(20); {
	case choice == 0 && socket.hasEOF:
		socket.err = cmp.Or(socket.err, machine.WrapAfterEOF(errors.ErrUnsupported))
	case choice == 0:
		socket.err = errors.ErrUnsupported
	case choice == 1:
		socket.hasEOF = true
	case choice < 7:
		flow.acceptOpen(s.now)
	case choice < 13:
		socket.roomBytes += int(s.readSize(11))
	case !socket.hasEOF && socket.err == nil:
		socket.availableBytes += int(s.readSize(11))
	}
	socket.sendEvents(s.now)
}

func (s *scriptedSession) buildForgedFrame() []byte {
	id, offset := wire.FlowID(len(s.flows)+2-s.readChoice(min(len(s.flows)+3, 6))), wire.Offset(s.readSize([]int{0, 0, 4, 4, 10, 10, 10, 48}[s.readChoice(8)]))
	data := make([]byte, s.readSize(2))
	switch s.readChoice(8) {
	case 0:
		return wire.Open{Flow: id, Target: wire.Target{Network: wire.Network(s.readChoice(2)), Port: 1<<16 - 1}, HasCredit: true}.Append(nil)
	case 1:
		return wire.FlowState{Flow: id, Flags: wire.FlowFlags(s.readChoice(32)) &^ wire.FlowFinishDelivered, Reason: wire.Reason(s.readChoice(8) / 7 * 2), CreditOffset: flows.InitialWindow + offset, FinalOffset: offset}.Append(nil)
	case 2:
		return wire.Repair{Flow: id, End: offset, Index: uint8(s.readChoice(4)), Symbol: make([]byte, wire.MaxSegmentSize)}.Append(nil)
	case 3:
		return wire.ProgressRequest{Segment: wire.Segment{Flow: id, Offset: offset, Data: data[:len(data)/4]}}.Append(nil)
	case 4:
		return wire.ProgressReport{Flow: id, ReceivedOffset: offset / 32, Time: wire.Ticks(s.readSize(24))}.Append(nil)
	case 5:
		return wire.Announcement{Flow: id, End: offset, Since: wire.Ticks(s.readSize(24))}.Append(nil)
	default:
		return append(wire.AppendSegmentHeader(nil, wire.FrameStream, id, offset), data...)
	}
}

func (s *scriptedSession) injectForgedFrame() {
	source, destination := &s.sender, &s.gateway
	if s.readChoice(4) == 0 {
		source, destination = destination, source
	}
	if len(source.session.paths) > 0 {
		s.injectFramesFrom(source, destination, s.buildForgedFrame())
	}
}

func (s *scriptedSession) countReadBytes() (total int) {
	for _, flow := range s.flows {
		total += flow.sockets[0].readBytes + flow.sockets[1].readBytes
	}
	return total
}

// finishFlows lets every socket end, and requires that every flow does, and that no stream was changed or truncated.
func (s *scriptedSession) finishFlows() {
	for remainingSeconds := 40; remainingSeconds > 0; remainingSeconds-- {
		readBytes := s.countReadBytes()
		for _, flow := range s.flows {
			flow.acceptOpen(s.now)
			for index := range flow.sockets {
				flow.sockets[index].hasEOF, flow.sockets[index].roomBytes = true, 1<<30
				flow.sockets[index].sendEvents(s.now)
			}
		}
		// A source can have more bytes than the session carries in that time.
		if s.runFor(time.Second, 0); s.countReadBytes() > readBytes {
			remainingSeconds = max(remainingSeconds, 10)
		}
	}
	// Nothing replaces failed paths here. Only a flow that has nothing to receive or send may then wait for the end of its session.
	for port, flow := range s.flows {
		end := flow.ends[0]
		isIdle := end.GetStatus().IsFinWritten && !end.GetStatus().HasPendingBytes && !end.GetStatus().HasUnconfirmedEnd
		if !end.GetStatus().IsClosed && (!isIdle || s.sender.session.monitor.outageSince == 0) {
			s.t.Fatalf("flow %d has outlived its timers: %+v", port, flow)
		}
	}
	if s.sender.session.monitor.outageSince != 0 {
		s.runFor(linkDownTimeout, 0)
	}
	if reason := s.sender.session.closeReason; reason == wire.ReasonProtocolViolation || s.gateway.session.closeReason == wire.ReasonProtocolViolation {
		s.t.Fatal("an honest peer violated the protocol")
	}
	for port, flow := range s.flows {
		for index := range flow.sockets {
			socket, source := &flow.sockets[index], &flow.sockets[1-index]
			if !flow.ends[0].GetStatus().IsClosed || flow.network == wire.NetworkTCP && (socket.isCorrupt || socket.isFinWritten && socket.writtenBytes != source.availableBytes) {
				s.t.Fatalf("flow %d is open, corrupt or truncated: %+v", port, flow)
			}
		}
	}
}

// FuzzSessionOperations combines streams, datagrams, early data, blocked readers, resets,
// outages and a small memory limit. With isHostile it adds well-formed frames with false content.
func FuzzSessionOperations(f *testing.F) {
	for seed := range 200 {
		program := make([]byte, 600)
		_, _ = rand.NewChaCha8([32]byte{byte(seed)}).Read(program)
		f.Add(program, seed%2 == 0)
	}
	f.Fuzz(func(t *testing.T, program []byte, isHostile bool) {
		s := newScriptedSession(t, program[:min(len(program), 2000)])
		sessions, memoryLimit := [2]*Session{s.sender.session, s.gateway.session}, int64(256<<10)<<s.readChoice(6)
		for _, session := range sessions {
			session.Resources.Memory = flows.NewMemory(memoryLimit)
			session.flows.AddOpenCredits(wire.Message{Value: 2})
		}
		for s.openFlow(wire.NetworkTCP); s.program.Len() > 0; {
			switch choice := s.readChoice(24); {
			case choice < 2:
				s.openFlow(wire.Network(choice))
			case choice < 3:
				s.runFor(time.Duration(s.readSize(4))*time.Millisecond, s.readChoice(4))
			case choice < 8:
				s.runFor(time.Duration(s.readSize(2))*time.Millisecond, 0)
			case choice < 12 && isHostile:
				s.injectForgedFrame()
			default:
				s.changeSocket()
			}
			if size := s.gateway.session.Resources.GetBufferedBytes(); size > memoryLimit {
				t.Fatalf("the gateway holds %d bytes, expected at most %d", size, memoryLimit)
			}
		}
		if !isHostile {
			s.finishFlows()
		}
		for _, session := range sessions {
			requireReleasedMemory(t, s.now, session)
		}
	})
}

// requireReleasedMemory closes session, and requires that it then holds no buffer.
func requireReleasedMemory(t *testing.T, now machine.Time, session *Session) {
	t.Helper()
	session.Close(now, wire.ReasonShutdown, false)
	session.Advance(now)
	if session.Resources.GetBufferedBytes() != 0 || session.flows.GetUserBufferedBytes() != 0 {
		t.Fatalf("a closed session holds %d bytes", session.Resources.GetBufferedBytes())
	}
}
