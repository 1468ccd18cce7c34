// Package prefetch loads memory into the cache ahead of its use. A gateway and a large simulation
// are bound by cache misses, which overlap only if a batch is prefetched before it is processed.
package prefetch

import (
	"reflect"
	"unsafe"
)

// LoadValue prefetches *value unless value is nil.
func LoadValue[T any](value *T) {
	if value != nil {
		loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// LoadField prefetches the cache line at offset within *value unless value is nil.
func LoadField[T any](value *T, offset uintptr) {
	if value != nil {
		loadRange(unsafe.Add(unsafe.Pointer(value), offset), 1)
	}
}

// LoadPointee is LoadValue for a pointer whose type is not exported. It ignores other values.
func LoadPointee(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer && !value.IsNil() {
		loadRange(value.UnsafePointer(), value.Type().Elem().Size())
	}
}

// LoadPointeeStart prefetches the first cache line behind pointer, which is a pointer or nil.
func LoadPointeeStart(pointer any) {
	if pointer != nil {
		loadRange(reflect.ValueOf(pointer).UnsafePointer(), 1)
	}
}

// LoadElements prefetches data.
func LoadElements[T any](data []T) {
	if len(data) > 0 {
		loadRange(unsafe.Pointer(&data[0]), uintptr(len(data))*unsafe.Sizeof(data[0]))
	}
}

// GetBytes returns the memory of *value, for a later LoadElements.
func GetBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// loadRange uses ordinary loads, which the processor overlaps. The result only keeps the compiler
// from removing them, so a concurrent write to the range is harmless.
//
//go:noinline
//go:norace
func loadRange(address unsafe.Pointer, byteCount uintptr) (sum byte) {
	const cacheLineSize = 64
	for offset := uintptr(0); offset < byteCount; offset += cacheLineSize {
		sum += *(*byte)(unsafe.Add(address, offset))
	}
	return sum
}
