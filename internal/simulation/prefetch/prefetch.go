// Package prefetch loads memory into the cache without waiting for it. A large simulation
// is bound by cache misses, which overlap only if a batch is prefetched before it is processed.
package prefetch

import "unsafe"

// LoadValue prefetches *value unless value is nil.
func LoadValue[T any](value *T) {
	if value != nil {
		loadRange(unsafe.Pointer(value), unsafe.Sizeof(*value))
	}
}

// LoadBytes prefetches data.
func LoadBytes(data []byte) {
	if len(data) > 0 {
		loadRange(unsafe.Pointer(&data[0]), uintptr(len(data)))
	}
}

// GetBytes returns the memory of *value, for a later LoadBytes.
func GetBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}
