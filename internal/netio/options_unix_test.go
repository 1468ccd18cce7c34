//go:build unix

package netio

import (
	"testing"

	"golang.org/x/sys/unix"
)

func FuzzParseArrivalTime(f *testing.F) {
	f.Add(unix.UnixRights(1, 2, 3, 4))
	f.Fuzz(func(t *testing.T, control []byte) {
		if _, isKnown := ParseArrivalTime(control); isKnown && len(control) <= unix.SizeofCmsghdr {
			t.Fatalf("%d bytes gave an arrival time", len(control))
		}
	})
}
