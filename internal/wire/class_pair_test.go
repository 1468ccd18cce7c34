package wire

import (
	"bytes"
	"testing"
)

func FuzzParseClassPair(fuzz *testing.F) {
	for _, data := range [][]byte{nil, {1}, {0, 4}, {3, 2, 9}, {5, 1}, {1, 255}} {
		fuzz.Add(data)
	}
	fuzz.Fuzz(func(t *testing.T, data []byte) {
		pair, err := ParseClassPair(data)
		if isValid := len(data) >= 2 && Reachability(max(data[0], data[1])) <= ReachabilityNone; isValid != (err == nil) {
			t.Fatalf("ParseClassPair(%x) returned the error %v", data, err)
		}
		if err == nil && !bytes.HasPrefix(data, pair.Append(nil)) {
			t.Fatalf("ParseClassPair(%x) = %v", data, pair)
		}
	})
}
