package config

import (
	"runtime"
	"strconv"
	"strings"
	"testing"
)

// A country's address ranges are tens of thousands of routes.
func TestListAllocatesInProportionToItsLength(t *testing.T) {
	const elementCount = 20_000
	var elements []int
	var before, after runtime.MemStats
	list := NewList(&elements, "N", strconv.Atoi)
	runtime.ReadMemStats(&before)
	for range elementCount {
		if err := list.Set("1234567"); err != nil {
			t.Fatal(err)
		}
	}
	runtime.ReadMemStats(&after)
	if size := (after.TotalAlloc - before.TotalAlloc) / elementCount; size > 1000 || len(elements) != elementCount || strings.Count(list.String(), ",") != elementCount-1 {
		t.Errorf("the list has %d elements, and has allocated %d bytes for each", len(elements), size)
	}
}
