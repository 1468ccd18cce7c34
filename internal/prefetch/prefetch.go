// Package prefetch loads memory into the cache ahead of its use. A gateway and a large simulation
// are bound by cache misses, which overlap only if a batch is prefetched before it is processed.
// No function waits for the memory, or reads it in a way that another goroutine could disturb.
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

// LoadLine prefetches the cache line at which *value starts.
func LoadLine[T any](value *T) { loadRange(unsafe.Pointer(value), 1) }

// LoadPrefix prefetches the first byteCount bytes of *value.
func LoadPrefix[T any](value *T, byteCount uintptr) { loadRange(unsafe.Pointer(value), byteCount) }

// LoadPointee is LoadValue for a pointer whose type is not exported. It ignores other values.
func LoadPointee(pointer any) {
	if value := reflect.ValueOf(pointer); value.Kind() == reflect.Pointer && !value.IsNil() {
		loadRange(value.UnsafePointer(), value.Type().Elem().Size())
	}
}

// LoadInterfaceLine is LoadLine for the pointer in the interface *value, and ignores a nil interface.
func LoadInterfaceLine[Interface any](value *Interface) {
	if pointer := (*[2]unsafe.Pointer)(unsafe.Pointer(value))[1]; pointer != nil {
		loadRange(pointer, 1)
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
