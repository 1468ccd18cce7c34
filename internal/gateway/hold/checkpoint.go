package hold

import (
	"bytes"
	"hash/crc32"

	"lirra.example/lirra/internal/transport/congestion"
)

// SaveCheckpoint replaces the opaque state for the next process, which gets either data or its predecessor in full.
// data has at most MaxCheckpointSize bytes. One goroutine calls it and LoadCheckpoint.
func (t *Table) SaveCheckpoint(data []byte) {
	previousIndex := t.header.checkpointIndex.Load() % 2
	next, previous := &t.header.checkpoints[1-previousIndex], &t.header.checkpoints[previousIndex]
	next.size, next.checksum = uint32(copy(next.data[:], data)), crc32.ChecksumIEEE(data)
	t.header.checkpointIndex.Store(1 - previousIndex)
	// Its keys must not outlast their use.
	clear(previous.getData())
	previous.size = 0
}

// LoadCheckpoint returns a copy of the last checkpoint, or nil if that is damaged.
func (t *Table) LoadCheckpoint() []byte {
	current := &t.header.checkpoints[t.header.checkpointIndex.Load()%2]
	if crc32.ChecksumIEEE(current.getData()) != current.checksum {
		return nil
	}
	return bytes.Clone(current.getData())
}

func (c *checkpoint) getData() []byte { return c.data[:min(c.size, MaxCheckpointSize)] }

// GetBottleneck returns the record of the event loop at index, which only that loop may use.
func (t *Table) GetBottleneck(index int) *congestion.BottleneckRecord {
	return &t.header.bottlenecks[index]
}
