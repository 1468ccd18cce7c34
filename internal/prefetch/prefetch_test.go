package prefetch

import (
	"bytes"
	"fmt"
	"testing"
)

func TestLoadsOfAnyRangeReturnAndChangeNothing(t *testing.T) {
	data := bytes.Repeat([]byte{1}, 300)
	allocationCount := testing.AllocsPerRun(1, func() {
		for start := range data {
			var local [200]byte
			LoadElements(data[start:])
			LoadElements(data[start:start])
			LoadPointee(&data[start])
			LoadValue(&local)
		}
		LoadValue[int](nil)
		LoadPointee(nil)
		LoadInterfaceLine(new(fmt.Stringer))
	})
	if allocationCount != 0 || bytes.Count(data, []byte{1}) != len(data) {
		t.Errorf("%v allocations, and the data is %x", allocationCount, data)
	}
}
