package wire

import (
	"encoding/binary"
	"net/netip"
)

// Reader decodes big-endian fields. After a read past the end, or an invalid
// field, every method returns zero values and Err returns ErrMalformed.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader returns a Reader over data.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// ReadBytes returns the next count bytes without copying them.
func (r *Reader) ReadBytes(count int) []byte {
	if count < 0 || count > len(r.data) {
		r.Fail()
		return nil
	}
	field := r.data[:count:count]
	r.data = r.data[count:]
	return field
}

// ReadInto fills destination.
func (r *Reader) ReadInto(destination []byte) { copy(destination, r.ReadBytes(len(destination))) }

// ReadUint reads an unsigned integer of size bytes.
func (r *Reader) ReadUint(size int) uint64 {
	var value uint64
	for _, octet := range r.ReadBytes(size) {
		value = value<<8 | uint64(octet)
	}
	return value
}

// ReadVarint reads an integer written by binary.AppendUvarint.
func (r *Reader) ReadVarint() uint64 {
	value, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[size:]
	return value
}

// ReadShortBytes reads a field written by AppendShortBytes.
func (r *Reader) ReadShortBytes() []byte { return r.ReadBytes(int(r.ReadUint(1))) }

// ReadAddress reads a field written by AppendAddress.
func (r *Reader) ReadAddress() netip.AddrPort {
	address, valid := netip.AddrFromSlice(r.ReadShortBytes())
	if !valid {
		r.Fail()
	}
	return netip.AddrPortFrom(address.Unmap(), uint16(r.ReadUint(2)))
}

// AppendUint appends the low size bytes of value in big-endian order.
func AppendUint(buffer []byte, value uint64, size int) []byte {
	for shift := 8 * (size - 1); shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(value>>shift))
	}
	return buffer
}

// AppendShortBytes appends field, of at most 255 bytes, after a length byte.
func AppendShortBytes[T string | []byte](buffer []byte, field T) []byte {
	return append(append(buffer, byte(len(field))), field...)
}

// AppendAddress appends a length byte, 4 or 16 address bytes and the port.
func AppendAddress(buffer []byte, address netip.AddrPort) []byte {
	return binary.BigEndian.AppendUint16(AppendShortBytes(buffer, address.Addr().AsSlice()), address.Port())
}
