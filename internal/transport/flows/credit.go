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
	// firstUnconfirmedID is a lower bound of the IDs of a sender's unconfirmed opens.
	firstUnconfirmedID wire.FlowID
}

func (c *openCredits) take() bool {
	if c.usedCount >= c.limit {
		return false
	}
	c.usedCount++
	return true
}

// RequestOpenCredits asks the gateway for credits. The flows that use them request further ones in time.
func (t *Table) RequestOpenCredits(now machine.Time) {
	t.session.SendMessage(now, wire.Message{Kind: wire.MessageRequestCredits, Value: uint64(t.credits.usedCount)})
}

// SetCreditUse lets a flow that belongs to no session yet be reported as opened at once, if a credit is available.
func (f *Flow) SetCreditUse(mayUseCredit bool) { f.target.mayUseCredit = mayUseCredit }

// useOpenCredit reports whether a sender's new flow gets a credit.
func (t *Table) useOpenCredit(now machine.Time, flow *Flow) bool {
	if !flow.target.mayUseCredit || flow.datagrams != nil || t.hasOverdueOpen(now) {
		return false
	}
	if now.Sub(t.session.GetLastReceiveTime()) > creditTimeout {
		t.credits.limit = t.credits.usedCount
	}
	if t.credits.limit-t.credits.usedCount <= OpenCreditCount*3/4 {
		t.RequestOpenCredits(now)
	}
	return t.credits.take()
}

// hasOverdueOpen reports whether the gateway has left an open unconfirmed for longer than any healthy path needs.
// The gateway may then be dead, and only an open without an early reply can move to another.
func (t *Table) hasOverdueOpen(now machine.Time) bool {
	index, _ := t.searchFlow(t.credits.firstUnconfirmedID)
	for _, flow := range t.flows[index:] {
		if t.credits.firstUnconfirmedID = flow.id; flow.target != nil {
			return now.Sub(flow.progressAt) > t.session.GetMaxRTT()+wire.MaxAckDelay
		}
	}
	return false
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
