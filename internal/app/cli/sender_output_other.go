//go:build !unix

package cli

import "math"

// shutDownWriting has no effect on systems whose standard streams are not sockets.
func shutDownWriting(uintptr) {}

func hasIPPeer(uintptr) bool { return false }

func hasHangup(uintptr) bool { return false }

func getAtomicWriteSize(uintptr) int { return math.MaxInt }
