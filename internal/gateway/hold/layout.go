package hold

import (
	"hash/crc32"
	"lirra.example/lirra/internal/identity"
	"lirra.example/lirra/internal/transport"
	"lirra.example/lirra/internal/wire/handshake"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/transport/congestion"
	"lirra.example/lirra/internal/transport/stream"
	"lirra.example/lirra/internal/wire"
)

// This file is the format of the shared memory. Any change of a type or of a field's meaning needs a new layoutID.
// The process can end between any two stores, so a structure's first field is stored last and cleared first.

// layoutID also tells 32-bit from 64-bit programs.
const layoutID = 0x4c52_484f_4c44_0200 | bits.UintSize

// SegmentSize is the unit in which a table grows, in bytes.
const SegmentSize = 2 << 20

// Segment starts with a segmentHeader, and has slots of one kind from slotsOffset on.
type Segment [SegmentSize / 8]uint64

const slotsOffset = 64

type segmentKind uint32

const (
	sessionKind segmentKind = iota + 1
	flowKind
	chunkKind
	smallBufferKind
	pathKind
)

type segmentHeader struct {
	layout atomic.Uint64
	kind   segmentKind
	// slotCount is the number of slots that have been initialized.
	slotCount atomic.Uint32
}

// tableHeader is the content of segment 0.
type tableHeader struct {
	layout       atomic.Uint64
	segmentCount atomic.Uint64
	// manifestMark is zero, or one more than the version of the manifest with which the last process served.
	manifestMark    atomic.Uint64
	lastSerial      uint64
	checkpointIndex atomic.Uint64
	checkpoints     [2]checkpoint
	// bottlenecks has one element per event loop.
	bottlenecks [256]congestion.BottleneckRecord
}

// MaxCheckpointSize holds about 4,000 relays.
const MaxCheckpointSize = SegmentSize/2 - 8192

type checkpoint struct {
	size, checksum uint32
	data           [MaxCheckpointSize]byte
}

// The states of a record. They are far apart, so that damage is unlikely to turn one into another.
const (
	stateFree       uint32 = 0x6672_6565
	stateConnecting uint32 = 0x9b1d_c3a7
	stateOpen       uint32 = 0x35e8_7c19
	stateEnded      uint32 = 0xc847_12de
)

// recordHeader starts the record of a session, a path or a flow.
type recordHeader struct {
	state    atomic.Uint32
	checksum uint32
	// serial is unique in the table, and never zero.
	serial uint64
	// owner is the serial of a path's or a flow's session, or the checksum of a session's Identity.
	owner uint64
	// id is that of a session or a flow.
	id uint64
}

func (h *recordHeader) computeChecksum() uint32 {
	var sum uint64
	for _, value := range [...]uint64{h.serial, h.owner, h.id} {
		sum = bits.RotateLeft64(sum^value, 31) * 0x9e37_79b9_7f4a_7c15
	}
	return uint32(sum >> 32)
}

func (h *recordHeader) isValid() bool {
	switch h.state.Load() {
	case stateFree:
		return true
	case stateConnecting, stateOpen, stateEnded:
		return h.checksum == h.computeChecksum()
	default:
		return false
	}
}

// Identity is the part of a session's record that never changes.
type Identity struct {
	Secret      handshake.RestartSecret
	Certificate identity.Certificate
}

type sessionRecord struct {
	recordHeader
	// generation counts the processes that have inherited the session.
	generation atomic.Uint64
	// firstOpenID is the least ID of a flow that, if it has no record, has made no connect.
	firstOpenID atomic.Uint64
	identity    Identity
	estimates   transport.SessionRecord
}

func (r *sessionRecord) computeIdentityChecksum() uint64 {
	return uint64(crc32.ChecksumIEEE(unsafe.Slice((*byte)(unsafe.Pointer(&r.identity)), unsafe.Sizeof(r.identity))))
}

type pathRecord struct {
	recordHeader
	content transport.PathRecord
}

// findPathRecord returns the record that contains content.
func findPathRecord(content *transport.PathRecord) *pathRecord {
	return (*pathRecord)(unsafe.Add(unsafe.Pointer(content), -int(unsafe.Sizeof(recordHeader{}))))
}

// MaxAttemptCount is the most connects of one flow that run at once.
const MaxAttemptCount = 8

type flowRecord struct {
	recordHeader
	// detachedAt is zero, or the start of the first process that has inherited the flow and got no request for it.
	detachedAt machine.Time
	// finalMark is zero, or one more than the upload's final offset.
	finalMark atomic.Uint64
	// lookaheadMark is zero, or one more than the offset of the byte that the last read may have put into lookahead.
	lookaheadMark atomic.Uint64
	lookahead     [1]byte
	// attempts identifies the sockets in stateConnecting, and cookie the one that has connected.
	attempts [MaxAttemptCount]atomic.Uint64
	cookie   Cookie
	ending   ending
	origin   origin
}

// ending is the part of a wire.FlowState that remains in stateEnded.
type ending struct {
	deliveredOffset, finalOffset wire.Offset
	flags                        wire.FlowFlags
	reason                       wire.Reason
}

// origin is valid in stateOpen only.
type origin struct {
	address    [16]byte
	port       uint16
	hostLength uint8
	host       [255]byte
}

// bufferTag precedes the bytes of a download. The memory of a free buffer may be released, which makes it zero.
type bufferTag struct {
	// owner is the serial of a flow, or zero.
	owner uint64
	// start is the first valid offset. The bytes before it are left over from another flow, possibly another user's.
	start wire.Offset
	// check is owner XOR start.
	check uint64
	_     [40]byte
}

// setOwner is a call, so that the compiler keeps it in order with the stores around it. The end of a process loses no executed
// store, and an atomic one would wait for the cache miss of each chunk that a read reserves.
//
//go:noinline
func (t *bufferTag) setOwner(serial uint64) { t.owner = serial }

type buffer[Data any] struct {
	bufferTag
	data Data
}

type (
	chunkData       = [stream.ChunkSize]byte
	smallBufferData = [stream.SmallBufferSize]byte
	chunk           = buffer[chunkData]
	smallBuffer     = buffer[smallBufferData]
)

// findBuffer returns the buffer that contains data.
func findBuffer[Data any](data *Data) *buffer[Data] {
	return (*buffer[Data])(unsafe.Add(unsafe.Pointer(data), -int(unsafe.Sizeof(bufferTag{}))))
}

func (s *Segment) getHeader() *segmentHeader { return (*segmentHeader)(unsafe.Pointer(s)) }

func (s *Segment) getTableHeader() *tableHeader { return (*tableHeader)(unsafe.Pointer(s)) }

// getSlots returns all slots of segment, initialized or not.
func getSlots[Slot any](segment *Segment) []Slot {
	first := (*Slot)(unsafe.Add(unsafe.Pointer(segment), slotsOffset))
	return unsafe.Slice(first, (SegmentSize-slotsOffset)/unsafe.Sizeof(*first))
}
