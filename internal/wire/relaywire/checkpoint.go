package relaywire

import (
	"encoding/binary"

	"lirra.example/lirra/internal/wire"
)

// checkpointCounterGap exceeds what a gateway's rate limits let it send on one channel in several hours.
const checkpointCounterGap = 1 << 24

// AppendCheckpoint encodes a registration and its channel, keys included, for the gateway's next process.
func AppendCheckpoint(buffer []byte, registration Registration, channel *Channel) []byte {
	buffer = append(append(buffer, channel.keys[0][:]...), channel.keys[1][:]...)
	buffer = wire.AppendUint(buffer, uint64(channel.id), channelIDSize)
	for _, value := range [...]uint64{channel.sendCounter, channel.receiveCounter, channel.forgeryCount} {
		buffer = binary.AppendUvarint(buffer, value)
	}
	registration.Ticket, registration.Unavailable = nil, nil
	start := len(buffer) + 2
	buffer = registration.append(append(buffer, 0, 0))
	binary.BigEndian.PutUint16(buffer[start-2:], uint16(len(buffer)-start))
	return buffer
}

// ReadCheckpoint reverses AppendCheckpoint. The channel skips every nonce that its predecessor may have
// used since. The caller must replace the checkpoint before it sends, or the next process would use the same ones.
func ReadCheckpoint(reader *wire.Reader) (Registration, *Channel) {
	var keys [2][32]byte
	var id [channelIDSize]byte
	reader.ReadInto(keys[0][:])
	reader.ReadInto(keys[1][:])
	reader.ReadInto(id[:])
	channel, channelError := newChannel(id[:], keys[0], keys[1])
	sendCounter, receiveCounter, forgeryCount := reader.ReadVarint(), reader.ReadVarint(), reader.ReadVarint()
	registration, err := parseRegistration(reader.ReadBytes(int(reader.ReadUint(2))))
	if channelError != nil || err != nil {
		reader.Fail()
		return Registration{}, nil
	}
	channel.sendCounter, channel.receiveCounter, channel.forgeryCount = sendCounter+checkpointCounterGap, receiveCounter, forgeryCount
	return registration, channel
}
