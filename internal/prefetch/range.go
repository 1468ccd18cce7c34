//go:build amd64 || arm64

package prefetch

import "unsafe"

// loadRange issues the processor's prefetch instruction for each cache line of the range, and for at least one. Ordinary
// loads would hold up the instructions behind them, which costs a gateway 4% of its CPU time (journal/datagram-budget.md).
//
//go:noescape
func loadRange(address unsafe.Pointer, byteCount uintptr)
