//go:build !linux || portable

package netio

import (
	"time"

	"lirra.example/lirra/internal/machine"
)

// poller is the portable part of a Loop. All events arrive as posted callbacks.
type poller struct {
	interrupts chan struct{}
	timer      *time.Timer
	sendBuffer [sendBufferSize]byte
	// releasers maps each open socket to the function that releases it when the loop stops.
	releasers map[any]func()
}

func (p *poller) open(*Loop) error {
	p.interrupts = make(chan struct{}, 1)
	p.timer = time.NewTimer(time.Hour)
	p.releasers = make(map[any]func())
	return nil
}

func (p *poller) interruptWait() {
	select {
	case p.interrupts <- struct{}{}:
	default:
	}
}

func (p *poller) wait(deadline machine.Time) error {
	if timeout := deadline.Sub(Now()); timeout > 0 {
		p.timer.Reset(timeout)
		select {
		case <-p.interrupts:
		case <-p.timer.C:
		}
	}
	return nil
}

func (p *poller) dispatchEvents() {}

func (p *poller) isDrained() bool { return false }

func (p *poller) getSendBuffer() []byte { return p.sendBuffer[:0] }

func (p *poller) flushSends() {}

func (p *poller) isClosed() bool { return p.releasers == nil }

func (p *poller) close() {
	p.timer.Stop()
	releasers := p.releasers
	p.releasers = nil
	for _, release := range releasers {
		release()
	}
}
