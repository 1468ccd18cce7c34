package stream

import (
	"fmt"
	"math/bits"
	"slices"

	"lirra.example/lirra/internal/wire"
)

const (
	// MaxPendingBlocks bounds the incomplete blocks whose symbols a ReceiveBuffer holds.
	MaxPendingBlocks = 8
	// maxGapCount bounds the work of decoding. A block with more gaps waits for data.
	maxGapCount = MaxRepairSymbols
)

// InsertRepair stores the repair symbol at index of block, and reconstructs the
// block if it can: n symbols restore any n lost ranges of at most SymbolSize bytes,
// aligned to symbols or not. It ignores invalid arguments, a complete block, one
// that starts below the released offset, and blocks beyond MaxPendingBlocks. The
// caller bounds block.End as it bounds the offsets of Insert.
func (b *ReceiveBuffer) InsertRepair(pool *Pool, block Range, index int, symbol []byte) {
	if !isValidBlock(block) || index < 0 || index >= MaxRepairSymbols || len(symbol) != SymbolSize ||
		b.table.isClosed || block.Start < b.table.start || b.Contains(block) {
		return
	}
	link, blockCount := &b.pending, 0
	for ; *link != nil && (*link).block != block; link = &(*link).next {
		blockCount++
	}
	if blockCount == MaxPendingBlocks {
		return
	}
	if *link == nil {
		*link = pool.symbolSets.allocate()
		(*link).block = block
	}
	if set := *link; set.symbols[index] == nil {
		set.symbols[index] = pool.symbols.allocate()
		copy(set.symbols[index][:], symbol)
		set.count++
		b.repairBlocks(pool, block)
	}
}

func unlinkBlock(pool *Pool, link **RepairSymbols) {
	set := *link
	*link = set.next
	set.Release(pool)
}

// discardBlocks frees the pending blocks that start below offset.
func (b *ReceiveBuffer) discardBlocks(pool *Pool, offset wire.Offset) {
	for link := &b.pending; *link != nil; {
		if (*link).block.Start < offset {
			unlinkBlock(pool, link)
		} else {
			link = &(*link).next
		}
	}
}

// repairBlocks completes and frees the decodable blocks that overlap changed.
func (b *ReceiveBuffer) repairBlocks(pool *Pool, changed Range) {
	for link := &b.pending; *link != nil; {
		block := (*link).block
		if block.Start >= changed.End || block.End <= changed.Start || !b.repairBlock(pool, *link) {
			link = &(*link).next
			continue
		}
		unlinkBlock(pool, link)
		// The restored bytes can make an earlier, overlapping block decodable.
		link, changed = &b.pending, Range{min(changed.Start, block.Start), max(changed.End, block.End)}
	}
}

// stripe is a range of byte columns that one decoder call restores.
type stripe struct {
	firstColumn, endColumn int
	// erasures has one bit for each source symbol with a missing byte in the stripe.
	erasures uint64
}

// appendStripes divides the columns of set's block into stripes with at most
// set.count erasures each, and reports whether that is possible. Packets are not
// aligned to symbols, so one lost packet damages two symbols, but each column once.
func appendStripes(stripes []stripe, set *RepairSymbols, gaps []Range) ([]stripe, bool) {
	boundaries := append(make([]int, 0, 2*maxGapCount+1), SymbolSize)
	missingBytes := 0
	for _, gap := range gaps {
		start := int(gap.Start - set.block.Start)
		boundaries = append(boundaries, start%SymbolSize, (start+gap.Len())%SymbolSize)
		missingBytes += gap.Len()
	}
	if missingBytes > set.count*SymbolSize {
		return nil, false
	}
	slices.Sort(boundaries)
	var current stripe
	for _, boundary := range boundaries {
		column := current.endColumn
		if boundary == column {
			continue
		}
		var erasures uint64
		for _, gap := range gaps {
			start := int(gap.Start-set.block.Start) + SymbolSize - 1 - column
			erasures |= 1<<((start+gap.Len())/SymbolSize) - 1<<(start/SymbolSize)
		}
		if bits.OnesCount64(erasures) > set.count {
			return nil, false
		}
		if bits.OnesCount64(erasures|current.erasures) > set.count {
			stripes, current = append(stripes, current), stripe{firstColumn: column}
		}
		current.endColumn, current.erasures = boundary, current.erasures|erasures
	}
	return append(stripes, current), true
}

// repairBlock restores the missing bytes of set's block and reports whether the
// symbols are no longer needed.
func (b *ReceiveBuffer) repairBlock(pool *Pool, set *RepairSymbols) bool {
	block := set.block
	gaps, fitted := b.outOfOrder.appendGaps(make([]Range, 0, maxGapCount),
		Range{max(block.Start, b.contiguousEnd), block.End})
	if !fitted || len(gaps) == 0 {
		return fitted
	}
	stripes, decodable := appendStripes(make([]stripe, 0, 2*maxGapCount+1), set, gaps)
	if !decodable {
		return false
	}
	scratch, start := pool.getCoderScratch(), block.Start
	clear(scratch.sources[countSourceSymbols(block)-1][:])
	for _, gap := range gaps {
		scratch.visitSources(block, Range{start, gap.Start}, b.table.read)
		start = gap.End
	}
	scratch.visitSources(block, Range{start, block.End}, b.table.read)
	for _, columns := range stripes {
		scratch.decodeStripe(set, columns)
	}
	for _, gap := range gaps {
		scratch.visitSources(block, gap, func(data []byte, offset wire.Offset) { b.store(pool, offset, data) })
	}
	return true
}

// visitSources calls visit for the part of each source symbol of block that lies in r.
func (s *coderScratch) visitSources(block, r Range, visit func(data []byte, offset wire.Offset)) {
	for r.Start < r.End {
		position := int(r.Start - block.Start)
		column := position % SymbolSize
		data := s.sources[position/SymbolSize][column:min(SymbolSize, column+r.Len())]
		visit(data, r.Start)
		r.Start += wire.Offset(len(data))
	}
}

// decodeStripe restores the erased source symbols in columns.
func (s *coderScratch) decodeStripe(set *RepairSymbols, columns stripe) {
	sourceCount := countSourceSymbols(set.block)
	shards := s.shards[:sourceCount+MaxRepairSymbols]
	// The codec overwrites the padding of an erased shard, which belongs to the next stripe.
	var paddings [MaxBlockSymbols][vectorWidth]byte
	for index := range sourceCount {
		shards[index] = s.sources[index].getShard(columns.firstColumn, columns.endColumn)
		if columns.erasures&(1<<index) != 0 {
			shards[index] = shards[index][:0]
			copy(paddings[index][:], s.sources[index][columns.endColumn:])
		}
	}
	for index, symbol := range set.symbols {
		shards[sourceCount+index] = nil
		if symbol != nil {
			shards[sourceCount+index] = symbol.getShard(columns.firstColumn, columns.endColumn)
		}
	}
	if err := getCodec(sourceCount, MaxRepairSymbols).ReconstructData(shards); err != nil {
		panic(fmt.Sprintf("stream: decode block %v with erasures %#x: %v", set.block, columns.erasures, err))
	}
	for remaining := columns.erasures; remaining != 0; remaining &= remaining - 1 {
		index := bits.TrailingZeros64(remaining)
		copy(s.sources[index][columns.endColumn:], paddings[index][:])
	}
}
