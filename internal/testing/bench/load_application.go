//go:build linux

package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/sender"
	"lirra.example/lirra/internal/testing/payload"
	"lirra.example/lirra/internal/transport/flows"
	"lirra.example/lirra/internal/wire"
)

const reopenDelay = time.Second

// application is a user's end of one flow. It is the flow's machine.Socket, so it
// verifies each response inside Write without a goroutine or a copy.
type application struct {
	worker  *worker
	sender  *sender.Sender
	handler machine.SocketHandler
	request []byte
	// response is the unreceived part of the outstanding response.
	response payload.Stream
	// backlog counts the requests that arrived while one was outstanding.
	backlog int
}

func (a *application) openFlow(now machine.Time) { a.sender.Open(now, a.worker.origin, a) }

func (a *application) HandleFlowOpened(now machine.Time, flow *flows.Flow) {
	a.worker.applications = append(a.worker.applications, a)
	flow.Attach(now, a)
	a.worker.loop.Post(func(now machine.Time) { a.startRequest(now, 1) })
}

func (a *application) HandleFlowClosed(_ machine.Time, result flows.Result) {
	if !result.Opened && result.Reason == wire.ReasonOverloaded {
		// The gateway paces a crowd of new users until it has measured its relays. All opens precede the measurement.
		a.worker.loop.Schedule(reopenDelay, a.openFlow)
		return
	}
	a.worker.fail(fmt.Errorf("a flow ended during the benchmark (opened: %t): %s", result.Opened, result.Reason))
}

// startRequest must not run inside a call from the flow.
func (a *application) startRequest(now machine.Time, responseSize uint64) {
	if a.response.Size > 0 {
		a.backlog++
		return
	}
	a.response = payload.Stream{Offset: rand.Uint64N(payload.PatternPeriod), Size: responseSize}
	a.request = encodeRequest(a.response)
	a.handler.HandleSocketEvents(now, machine.Readable)
}

func (a *application) SetHandler(handler machine.SocketHandler) { a.handler = handler }

func (a *application) Read(buffers [][]byte) (int, error) {
	count := 0
	for _, buffer := range buffers {
		count += copy(buffer, a.request[count:])
	}
	if a.request = a.request[count:]; count == 0 {
		return 0, machine.ErrWouldBlock
	}
	return count, nil
}

func (a *application) Write(buffers [][]byte) (int, error) {
	total := 0
	for _, buffer := range buffers {
		if err := a.response.VerifyBytes(buffer); err != nil {
			a.worker.fail(err)
			return 0, err
		}
		total += len(buffer)
	}
	a.worker.verifiedBytes += int64(total)
	if total > 0 && a.response.Size == 0 {
		a.worker.handleResponse(a)
	}
	return total, nil
}

func (a *application) CloseWrite() error {
	a.worker.fail(errors.New("a flow reached EOF during the benchmark"))
	return nil
}

func (a *application) GetUnacknowledgedBytes() (int, error) { return 0, nil }

func (a *application) Close() {}

func (a *application) Reset() {}
