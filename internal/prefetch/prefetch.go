// Package prefetch loads memory into the cache ahead of its use. A gateway and a large simulation
// are bound by cache misses, which overlap only if a batch is prefetched before it is processed.
package prefetch

import (
	"reflect"
	"runtime"
	"unsafe"
)

// LoadValue prefetches *value unless value is nil.
func LoadValue[T any](value *T) {
	if value != nil {
		loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// LoadLine prefetches the cache line at which *value starts. value must not be nil.
func LoadLine[T any](value *T) { loadByte(unsafe.Pointer(value)) }

// LoadPointee is LoadValue for a pointer whose type is not exported. It ignores other values.
func LoadPointee(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer && !value.IsNil() {
		loadRange(value.UnsafePointer(), value.Type().Elem().Size())
	}
}

// LoadInterfaceLine is LoadLine for the pointer in the interface *value, and ignores a nil interface.
// Package reflect or a method would need a call, which costs a gateway 2% of its CPU time.
func LoadInterfaceLine[Interface any](value *Interface) {
	if pointer := (*[2]unsafe.Pointer)(unsafe.Pointer(value))[1]; pointer != nil {
		loadByte(pointer)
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

func loadRange(address unsafe.Pointer, byteCount uintptr) {
	const cacheLineSize = 64
	for offset := uintptr(0); offset < byteCount; offset += cacheLineSize {
		loadByte(unsafe.Add(address, offset))
	}
}

// loadByte is an ordinary load, which the processor overlaps with others if it is inlined. KeepAlive
// only keeps the compiler from removing it, so a concurrent write to address is harmless.
//
//go:norace
func loadByte(address unsafe.Pointer) { runtime.KeepAlive(*(*byte)(address)) }
