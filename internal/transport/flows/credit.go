package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// OpenCreditCount covers the connections that a browser opens at once. It is also the most
// flows per session that a gateway admits beyond its capacity when a cell becomes saturated.
const OpenCreditCount = 16

// creditTimeout is the silence of a gateway after which the sender may have missed a revocation.
const creditTimeout = 10 * time.Second

// openCredits counts the opens that a gateway has promised to admit. serial is that of the latest grant or revocation.
type openCredits struct {
	usedCount, limit, serial uint32
	isEnabled                bool
}

func (c *openCredits) take() bool {
	if c.usedCount >= c.limit {
		return false
	}
	c.usedCount++
	return true
}

// EnableFastOpen makes the table report a flow as opened at once, whenever it has a credit for it.
func (t *Table) EnableFastOpen(now machine.Time) {
	t.credits.isEnabled = true
	t.session.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits})
}

// useOpenCredit reports whether a sender's new flow gets a credit, and requests more in time.
func (t *Table) useOpenCredit(now machine.Time, flow *Flow) bool {
	if !t.credits.isEnabled || flow.datagrams != nil {
		return false
	}
	if now.Sub(t.session.GetLastReceiveTime()) > creditTimeout {
		t.credits.limit = t.credits.usedCount
	}
	if t.credits.limit-t.credits.usedCount <= OpenCreditCount*3/4 {
		t.session.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits, Value: uint64(t.credits.usedCount)})
	}
	return t.credits.take()
}

// AddOpenCredits applies a wire.MessageGrantCredits, unless a later one has arrived.
func (t *Table) AddOpenCredits(message wire.Message) {
	if serial := uint32(message.Subject); serial >= t.credits.serial {
		t.credits.serial, t.credits.limit = serial, max(t.credits.usedCount, uint32(message.Value))
	}
}

// GrantOpenCredits answers wire.MessageRequestCredits. A gateway without room does not answer.
// usedCount is the sender's, because some of its opens may never arrive.
func (t *Table) GrantOpenCredits(now machine.Time, usedCount uint64) {
	t.credits.usedCount, t.credits.limit = 0, OpenCreditCount
	t.sendCreditLimit(now, usedCount+OpenCreditCount)
}

// RevokeOpenCredits withdraws the sender's unused credits. Opens that are in flight keep theirs.
func (t *Table) RevokeOpenCredits(now machine.Time) { t.sendCreditLimit(now, 0) }

func (t *Table) sendCreditLimit(now machine.Time, limit uint64) {
	t.credits.serial++
	t.session.SendMessage(now, wire.Message{Kind: wire.MessageGrantCredits, Subject: uint64(t.credits.serial), Value: limit})
}

// HasOpenCredit reports whether the application has already been told of success, so that a refusal would be a reset.
func (f *Flow) HasOpenCredit() bool { return f.hasOpenCredit }
