package gateway

import (
	"testing"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

const testMessageSize = 8000

// endlessMessages is a socket that always has further messages of testMessageSize.
type endlessMessages struct{ machine.Socket }

func (endlessMessages) Read(buffers [][]byte) (int, error) { return len(buffers[0]), nil }

func (endlessMessages) RoundUpToMessages(size int) int {
	return (size + testMessageSize - 1) / testMessageSize * testMessageSize
}

func TestTurnReadsWholeDatagrams(t *testing.T) {
	s := &session{shard: &shard{}, user: &user{}}
	s.user.pacer.SetRate(256 * wire.Kbit)
	if count, _ := s.limitRate(endlessMessages{}, wire.NetworkUDP).Read([][]byte{make([]byte, 1<<16)}); count != testMessageSize {
		t.Errorf("the turn read %d bytes, expected one datagram of %d", count, testMessageSize)
	}
}

func TestLargeDatagramLeavesEqualTimeToStreams(t *testing.T) {
	const rate = 256 * wire.Kbit
	s := &session{shard: &shard{}, user: &user{}}
	s.user.pacer.SetRate(rate)
	s.user.waitingLimiterCount.Add(1)
	_, _ = s.limitRate(endlessMessages{}, wire.NetworkUDP).Read([][]byte{make([]byte, 1<<16)})
	if wait, expected := s.datagramLimiter.readyAt.Sub(0), rate.GetDuration(2*(testMessageSize-2*wire.MaxSegmentSize)); wait < expected {
		t.Errorf("the next turn follows after %v, expected at least %v", wait, expected)
	}
	readyAt := s.datagramLimiter.readyAt
	s.user.datagramPacer.SetRate(rate / 2)
	_, _ = s.limitRate(endlessMessages{}, wire.NetworkUDP).Write([][]byte{make([]byte, testMessageSize)})
	if delay, expected := s.datagramLimiter.readyAt.Sub(readyAt), rate.GetDuration(testMessageSize); delay != expected {
		t.Errorf("an outgoing datagram delays that turn by %v, expected %v", delay, expected)
	}
}

func (endlessMessages) Write(buffers [][]byte) (int, error) { return len(buffers[0]), nil }

func TestOutgoingDatagramsLeaveHalfOfTheRateToWaitingStreams(t *testing.T) {
	const rate, duration = 256 * wire.Kbit, 20 * limiterRound
	s := &session{shard: &shard{}, user: &user{}}
	s.user.pacer.SetRate(rate)
	s.user.datagramPacer.SetRate(rate / 2)
	s.user.waitingLimiterCount.Add(1)
	socket, sentBytes := s.limitRate(endlessMessages{}, wire.NetworkUDP), 0
	for ; s.shard.now.Sub(0) < duration; s.shard.now = s.shard.now.Add(limiterQuantum) {
		count, _ := socket.Write([][]byte{make([]byte, testMessageSize)})
		sentBytes += count
	}
	if limit := (rate / 2).GetByteCount(duration + limiterRound); sentBytes == 0 || sentBytes > limit {
		t.Errorf("%d bytes of datagrams left, expected 1 to %d", sentBytes, limit)
	}
}
