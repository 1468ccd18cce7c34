package relaystate

import (
	"testing"
	"unsafe"
)

func TestSchedulingFieldsShareOneCacheLine(t *testing.T) {
	const allocationHeaderSize, cacheLineSize = 8, 64
	if end := allocationHeaderSize + unsafe.Offsetof(Relay{}.timeoutCount) + unsafe.Sizeof(Relay{}.timeoutCount); end > cacheLineSize {
		t.Errorf("timeoutCount ends at byte %d of the allocation, expected at most %d", end, cacheLineSize)
	}
}
