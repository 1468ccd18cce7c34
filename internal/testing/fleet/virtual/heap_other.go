//go:build !linux

package virtual

func allocateHugePages(uint64) []byte { return nil }
