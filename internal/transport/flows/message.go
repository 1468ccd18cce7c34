package flows

import (
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// A message is the bytes that a flow has read since it last had nothing to send. The session ranks and protects data by its message.
const (
	// ShortMessageSize is the size up to which a message has full priority.
	ShortMessageSize = 64 << 10
	// MaxResponseDelay is the time after a request for which a flow's data counts as its response.
	MaxResponseDelay = 2 * time.Second

	// repairLimit is the size up to which a message gets repair symbols.
	repairLimit = 1 << 20
	// maxInitialResponseSize is the size up to which a response belongs to the initial exchanges.
	maxInitialResponseSize = 256 << 10
	maxRepairBlock         = stream.MaxBlockSymbols * stream.SymbolSize
	// maxRepairOffset is the limit of wire.Repair.
	maxRepairOffset = 1 << 31
	// The first response under TLS is among a flow's first initialExchangeCount exchanges, and follows at most maxHandshakeBytes.
	initialExchangeCount = 4
	maxHandshakeBytes    = 8 << 10
)

// pendingRepair holds repair symbols that wait for a path.
type pendingRepair struct {
	symbols *stream.RepairSymbols
	// blockEnd is the end of the last block, with or without symbols, relative to messageStart.
	blockEnd  uint32
	nextIndex uint8
	// exchangeCount counts the flow's first message and those that followed data from the peer. It stops above initialExchangeCount.
	exchangeCount uint8
}

// getReceivedRepairLimit returns the size up to which a message of the peer may end with repair symbols.
// Only responses have them beyond the initial exchanges, so a gateway need not retain more of an upload.
func (t *Table) getReceivedRepairLimit() wire.Offset {
	if t.traits.SendsResponses {
		return maxInitialResponseSize
	}
	return repairLimit
}

// startMessage records that the flow, which had nothing to send, has read bytes from offset start on.
func (f *Flow) startMessage(start wire.Offset) {
	send := &f.send
	if start == 0 || f.receive.lastDataAt > send.queuedAt {
		if send.repair.exchangeCount++; start > maxHandshakeBytes || send.repair.exchangeCount > initialExchangeCount {
			send.repair.exchangeCount = initialExchangeCount + 1
		}
	}
	send.messageStart, send.repair.blockEnd = start, 0
}

// IsInitialExchange reports whether an application that has already waited for the connect is likely to be waiting for the flow's data.
// A request beyond maxHandshakeBytes is an upload.
func (f *Flow) IsInitialExchange() bool {
	limit := wire.Offset(maxHandshakeBytes)
	if f.table.traits.SendsResponses {
		limit = maxInitialResponseSize
	}
	return f.send.repair.exchangeCount > 0 && f.send.repair.exchangeCount <= initialExchangeCount && f.send.buffer.GetEnd() <= limit
}

func (r *pendingRepair) release(pool *stream.Pool) {
	if r.symbols != nil {
		r.symbols.Release(pool)
		r.symbols = nil
	}
}

// GetMessageSize returns the bytes read since the flow last had nothing to send.
func (f *Flow) GetMessageSize() int {
	return int(min(f.send.buffer.GetEnd()-f.send.messageStart, 1<<30))
}

// HasPassedInitialExchanges reports whether the flow is beyond its handshake and first response.
func (f *Flow) HasPassedInitialExchanges() bool {
	return f.send.repair.exchangeCount > initialExchangeCount
}

// IsShortResponse reports whether the message is a short one that follows a recent request.
func (f *Flow) IsShortResponse(now machine.Time) bool {
	return f.table.traits.SendsResponses && f.datagrams == nil && f.GetMessageSize() <= ShortMessageSize &&
		f.send.buffer.GetEnd() < maxRepairOffset && now.Sub(f.receive.lastDataAt) < MaxResponseDelay
}

// IsInTailOfLongResponse reports whether at most one repair block remains of a response that is neither short nor initial.
func (f *Flow) IsInTailOfLongResponse() bool {
	size := f.GetMessageSize()
	return size > ShortMessageSize && size <= repairLimit && f.CountUnsentBytes() <= maxRepairBlock-wire.MaxSegmentSize &&
		f.table.traits.SendsResponses && f.datagrams == nil && f.send.buffer.GetEnd() < maxRepairOffset && !f.IsInitialExchange()
}

// HasShortMessage reports whether the message is short, and no byte is known to follow it.
func (f *Flow) HasShortMessage() bool {
	return f.GetMessageSize() <= ShortMessageSize && !f.send.buffer.HasMore()
}

// StartsMessage reports whether data is the unconfirmed start of the message. A read may have expired the datagrams in it.
func (f *Flow) StartsMessage(data stream.Range) bool {
	return data.Len() > 0 && data.Start == f.send.messageStart && data.Start >= f.send.buffer.GetStart()
}

// GetRepairBlock returns the data sent since the last block, and whether it fills a block or ends the message.
func (f *Flow) GetRepairBlock() (block stream.Range, isComplete bool) {
	send := &f.send
	block = stream.Range{Start: max(send.messageStart+wire.Offset(send.repair.blockEnd), send.buffer.GetStart()), End: send.nextOffset}
	isComplete = send.nextOffset >= send.buffer.GetEnd() || block.Len() > maxRepairBlock-wire.MaxSegmentSize
	if block.Len() > maxRepairBlock {
		block.Start = block.End - maxRepairBlock
	}
	return block, isComplete
}

// EncodeRepair ends block, and queues symbolCount repair symbols for it.
func (f *Flow) EncodeRepair(block stream.Range, symbolCount int) {
	send := &f.send
	send.repair.blockEnd, send.repair.nextIndex = uint32(block.End-send.messageStart), 0
	if symbolCount > 0 {
		send.repair.symbols = send.buffer.EncodeRepair(f.table.memory.pool, block, symbolCount)
	}
}

// CountRepairSymbols returns the number of symbols that wait for a path.
func (f *Flow) CountRepairSymbols() int {
	if repair := &f.send.repair; repair.symbols != nil {
		return repair.symbols.Len() - int(repair.nextIndex)
	}
	return 0
}

// AppendRepairSymbol takes the next waiting symbol, and appends its frame to packet.
func (f *Flow) AppendRepairSymbol(packet []byte) []byte {
	repair := &f.send.repair
	block := repair.symbols.GetBlock()
	packet = wire.Repair{
		Flow: f.id, Start: block.Start, End: block.End, IsTail: f.send.isTail(block.End),
		Index: repair.nextIndex, Symbol: repair.symbols.GetSymbol(int(repair.nextIndex)),
	}.Append(packet)
	if repair.nextIndex++; int(repair.nextIndex) == repair.symbols.Len() {
		repair.release(f.table.memory.pool)
	}
	return packet
}
