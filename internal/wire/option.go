package wire

import (
	"encoding/binary"
)

// OptionTag identifies an optional field within one kind of message. Optional fields follow
// the fixed ones, each as a tag, a length byte and a value. A receiver skips unknown tags and
// unread bytes of a value, so adding a field needs no new protocol version. Tag 0 starts the padding.
type OptionTag uint8

// AppendBytesOption appends value, of at most 255 bytes, unless it is empty.
func AppendBytesOption[T string | []byte](buffer []byte, tag OptionTag, value T) []byte {
	if len(value) == 0 {
		return buffer
	}
	return AppendShortBytes(append(buffer, byte(tag)), value)
}

// AppendUintOption appends value as a varint, unless it is zero.
func AppendUintOption(buffer []byte, tag OptionTag, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	var encoded [binary.MaxVarintLen64]byte
	return AppendBytesOption(buffer, tag, binary.AppendUvarint(encoded[:0], value))
}

// ReadOption returns the next optional field. The tag is 0 after the last one. If a read
// from value fails, the field reads as zero, like an absent one.
func (r *Reader) ReadOption() (tag OptionTag, value Reader) {
	if r.Len() == 0 {
		return 0, Reader{}
	}
	if tag = OptionTag(r.ReadUint(1)); tag != 0 {
		value = NewReader(r.ReadShortBytes())
	}
	return tag, value
}

// ReadRest returns the unread bytes without copying them, or nil if there are none.
func (r *Reader) ReadRest() []byte {
	if r.Len() == 0 {
		return nil
	}
	return r.ReadBytes(r.Len())
}

// AppendPadding appends zero bytes until buffer has at least size bytes.
func AppendPadding(buffer []byte, size int) []byte {
	return append(buffer, make([]byte, max(size-len(buffer), 0))...)
}
