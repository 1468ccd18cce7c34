//go:build !unix

package cli

// shutDownWriting has no effect on systems whose standard streams are not sockets.
func shutDownWriting(uintptr) {}

func hasIPPeer(uintptr) bool { return false }

func hasHangup(uintptr) bool { return false }
