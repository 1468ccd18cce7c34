package relaystate

import (
	"encoding/binary"
	"math"
	"time"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/wire"
)

// AppendCheckpoint encodes the measurements that take longest to repeat, for the gateway's next process.
func (r *Relay) AppendCheckpoint(now machine.Time, buffer []byte) []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var limitFlag uint64
	if r.uplink.controller.HasFoundLimit() {
		limitFlag = 1
	}
	for _, value := range [...]uint64{
		uint64(r.Pacer.GetRate()), limitFlag, uint64(r.queueLimit.Load()), uint64(r.users.limit), r.failures.confirmingUsers,
		uint64(r.failures.exclusionCount), uint64(max(machine.Time(r.excludedUntil.Load()).Sub(now), 0)), uint64(r.meanLoad),
	} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	for _, total := range r.largestTotals {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(total.user)), uint64(total.packetCount))
	}
	return buffer
}

// RestoreCheckpoint applies the result of AppendCheckpoint to a relay that has just been added.
func (r *Relay) RestoreCheckpoint(now machine.Time, reader *wire.Reader) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	rate := max(wire.Rate(min(reader.ReadVarint(), uint64(r.ceiling))), congestion.MinRate)
	if r.Pacer.SetRate(rate); reader.ReadVarint() != 0 {
		r.uplink.controller.Decrease(now, &r.Pacer, rate, 0)
	}
	r.loss.meanQueueLimit = min(max(time.Duration(reader.ReadVarint()), minQueueLimit), MaxQueueLimit)
	r.queueLimit.Store(int32(r.loss.meanQueueLimit))
	r.users.limit = max(float32(reader.ReadVarint()), minUserLimit)
	r.failures.confirmingUsers, r.failures.exclusionCount = reader.ReadVarint(), int(uint16(reader.ReadVarint()))
	if remaining := time.Duration(reader.ReadVarint()); remaining > 0 {
		r.witnessPacketCount.Store(math.MaxInt32) // The witnesses' counts are lost.
		r.excludedUntil.Store(int64(now.Add(remaining)))
	}
	// A cell without load would give its relays to other cells, and offer them to every user.
	r.meanLoad = wire.Rate(min(reader.ReadVarint(), uint64(r.ceiling)))
	r.load = r.meanLoad
	for index := range r.largestTotals {
		r.largestTotals[index] = confirmedTotal{wire.UserID(reader.ReadVarint()), int32(min(reader.ReadVarint(), maxConfirmedCount))}
	}
	r.provenPacketCount.Store(r.largestTotals[0].packetCount)
	// The packets of the previous process are lost.
	r.cell.settledAt.Store(int64(now.Add(reconnectDuration)))
}
