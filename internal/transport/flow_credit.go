package transport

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
type openCredits struct{ usedCount, limit, serial uint32 }

func (c *openCredits) take() bool {
	if c.usedCount >= c.limit {
		return false
	}
	c.usedCount++
	return true
}

// EnableFastOpen makes the session report a flow as opened at once, whenever it has a credit for it.
func (s *SenderSession) EnableFastOpen(now machine.Time) {
	s.isFastOpenEnabled = true
	s.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits})
}

// useOpenCredit reports whether a sender's new flow gets a credit, and requests more in time.
func (s *Session) useOpenCredit(now machine.Time, flow *Flow) bool {
	if !s.isFastOpenEnabled || flow.datagrams != nil {
		return false
	}
	if now.Sub(s.lastReceiveAt) > creditTimeout {
		s.credits.limit = s.credits.usedCount
	}
	if s.credits.limit-s.credits.usedCount <= OpenCreditCount*3/4 {
		s.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits, Value: uint64(s.credits.usedCount)})
	}
	return s.credits.take()
}

// AddOpenCredits applies a wire.MessageGrantCredits, unless a later one has arrived.
func (s *SenderSession) AddOpenCredits(message wire.Message) {
	if serial := uint32(message.Subject); serial >= s.credits.serial {
		s.credits.serial, s.credits.limit = serial, max(s.credits.usedCount, uint32(message.Value))
	}
}

// GrantOpenCredits answers wire.MessageRequestCredits. A gateway without room does not answer.
// usedCount is the sender's, because some of its opens may never arrive.
func (s *Session) GrantOpenCredits(now machine.Time, usedCount uint64) {
	s.credits.usedCount, s.credits.limit = 0, OpenCreditCount
	s.sendCreditLimit(now, usedCount+OpenCreditCount)
}

// RevokeOpenCredits withdraws the sender's unused credits. Opens that are in flight keep theirs.
func (s *Session) RevokeOpenCredits(now machine.Time) { s.sendCreditLimit(now, 0) }

func (s *Session) sendCreditLimit(now machine.Time, limit uint64) {
	s.credits.serial++
	s.SendMessage(now, wire.Message{Kind: wire.MessageGrantCredits, Subject: uint64(s.credits.serial), Value: limit})
}

// HasOpenCredit reports whether the application has already been told of success, so that a refusal would be a reset.
func (f *Flow) HasOpenCredit() bool { return f.hasOpenCredit }
