package machine

import (
	"errors"
	"runtime"
	"slices"
	"syscall"
)

// windowsErrors holds the codes of winerror.h that Windows returns where other systems return the key.
// Package syscall defines the keys on Windows too, but no call returns them there.
var windowsErrors = map[syscall.Errno][]syscall.Errno{
	syscall.ECONNRESET: {10054}, syscall.ETIMEDOUT: {10060}, syscall.EHOSTUNREACH: {10065}, syscall.ENETUNREACH: {10051}, syscall.EADDRINUSE: {10048},
	syscall.ENOSPC: {39, 112}, syscall.EDQUOT: {1295}, syscall.EROFS: {19},
}

// HasErrno reports whether err wraps one of codes, or its equivalent on Windows.
func HasErrno(err error, codes ...syscall.Errno) bool {
	actual, found := errors.AsType[syscall.Errno](err)
	return found && slices.ContainsFunc(codes, func(code syscall.Errno) bool {
		return actual == code || runtime.GOOS == "windows" && slices.Contains(windowsErrors[code], actual)
	})
}
