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
}
