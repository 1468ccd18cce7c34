package transport

import (
	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// OpenCreditCount covers the connections that a browser opens at once. It is also the most
// flows per session that a gateway admits beyond its capacity when a cell becomes saturated.
const OpenCreditCount = 16

// openCredits counts the opens that a gateway has promised to admit.
type openCredits struct{ usedCount, limit uint32 }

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
	if s.credits.limit-s.credits.usedCount <= OpenCreditCount*3/4 {
		s.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits, Value: uint64(s.credits.usedCount)})
	}
	return s.credits.take()
}

// AddOpenCredits applies the Value of a wire.MessageGrantCredits.
func (s *SenderSession) AddOpenCredits(limit uint64) {
	s.credits.limit = max(s.credits.limit, uint32(limit))
}

// GrantOpenCredits answers wire.MessageRequestCredits. A gateway without room does not answer.
// usedCount is the sender's, because some of its opens may never arrive.
func (s *Session) GrantOpenCredits(now machine.Time, usedCount uint64) {
	s.credits = openCredits{limit: OpenCreditCount}
	s.SendMessage(now, wire.Message{Kind: wire.MessageGrantCredits, Value: usedCount + OpenCreditCount})
}

// HasOpenCredit reports whether the application has already been told of success, so that a refusal would be a reset.
func (f *Flow) HasOpenCredit() bool { return f.hasOpenCredit }
