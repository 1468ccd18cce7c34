package netio

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"go.uber.org/goleak"

	"lirra.example/lirra/internal/machine"
)

const testTimeout = 20 * time.Second

var loopbackAddress = netip.MustParseAddrPort("127.0.0.1:0")

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// requireValue returns value, or panics with err.
func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// runLoop runs loop until the test ends.
func runLoop(t testing.TB, loop *Loop) {
	result := make(chan error, 1)
	go func() { result <- loop.Run(t.Context()) }()
	t.Cleanup(func() {
		if err := receiveValue(t, result); err != nil {
			t.Error(err)
		}
	})
}

func startLoop(t testing.TB) *Loop {
	loop := requireValue(NewLoop(LoopConfig{}))
	runLoop(t, loop)
	return loop
}

// callOnLoop runs function on loop and waits for it.
func callOnLoop(t testing.TB, loop *Loop, function func()) {
	t.Helper()
	done := make(chan struct{})
	loop.Post(func(machine.Time) {
		function()
		close(done)
	})
	receiveValue(t, done)
}

func receiveValue[T any](t testing.TB, channel chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("no value arrived within %v", testTimeout)
	}
	return value
}

// waitUntil evaluates condition on loop until it holds.
func waitUntil(t testing.TB, loop *Loop, condition func() bool) {
	t.Helper()
	for deadline, holds := time.Now().Add(testTimeout), false; !holds; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("condition did not hold within %v", testTimeout)
		}
		callOnLoop(t, loop, func() { holds = condition() })
	}
}

func generateBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

// testMachine is a machine.Machine made of optional functions.
type testMachine struct {
	handle  func(source netip.AddrPort, datagram []byte)
	advance func(now machine.Time) machine.Time
}

func (m testMachine) HandleDatagram(_ machine.Time, source netip.AddrPort, datagram []byte) {
	if m.handle != nil {
		m.handle(source, datagram)
	}
}

func (m testMachine) Advance(now machine.Time) machine.Time {
	if m.advance == nil {
		return machine.Never
	}
	return m.advance(now)
}

type handlerFunc func(events machine.SocketEvents)

func (f handlerFunc) HandleSocketEvents(_ machine.Time, events machine.SocketEvents) { f(events) }
