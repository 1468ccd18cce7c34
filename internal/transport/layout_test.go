package transport

import (
	"testing"
	"unsafe"
)

// A gateway's memory per user depends on these size classes of the Go allocator.
func TestStateFitsItsSizeClass(t *testing.T) {
	const allocationHeaderSize = 8
	for _, test := range []struct {
		name            string
		size, sizeClass uintptr
	}{
		{"Path and ProbeBudget", unsafe.Sizeof(Path{}) + unsafe.Sizeof(ProbeBudget{}), 640},
		{"Flow", unsafe.Sizeof(Flow{}), 640},
		{"Session", unsafe.Sizeof(Session{}), 1024},
	} {
		if limit := test.sizeClass - allocationHeaderSize; test.size > limit {
			t.Errorf("%s: size is %d bytes, expected at most %d", test.name, test.size, limit)
		}
	}
}
