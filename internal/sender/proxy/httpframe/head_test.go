package httpframe

import (
	"bufio"
	"runtime"
	"slices"
	"strings"
	"testing"
)

func TestShortFieldsAndValuesTakeLittleMemory(t *testing.T) {
	for _, fields := range []string{strings.Repeat("a\n", 160_000), "Connection:" + strings.Repeat(",", 320_000) + "\n"} {
		reader := bufio.NewReader(strings.NewReader("GET / HTTP/1.1\n" + fields + "\n"))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		head, _ := ReadHead(reader)
		_, err := ParseRequest(head)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; err != nil || size > 16*MaxHeadSize {
			t.Errorf("%.20q allocated %d bytes with error %v, expected at most %d", fields, size, err, 16*MaxHeadSize)
		}
	}
}

func FuzzFieldsKeepTheirBytes(f *testing.F) {
	f.Add("GET / HTTP/1.1\n a\nContent-Length: 1\r\n\t, 1\nUpgrade: h2c\n\n")
	f.Fuzz(func(t *testing.T, input string) {
		head, _ := ReadHead(bufio.NewReaderSize(strings.NewReader(input), 16))
		_, _ = ParseRequest(head)
		if fields := strings.Join(slices.Collect(head.iterateFields()), ""); fields != head.Fields || !strings.HasPrefix(input, string(head.Encode())) {
			t.Fatalf("the head is %+v, and its fields are %q", head, fields)
		}
	})
}
