//go:build !unix

package netio

import (
	"net"
	"time"
)

// SetResetOnClose has no effect on this system, where only net.TCPConn.SetLinger is used.
func SetResetOnClose(uintptr, bool) {}

// EnableArrivalTimes has no effect on this system.
func EnableArrivalTimes(*net.UDPConn) {}

// ParseArrivalTime knows no arrival time on this system.
func ParseArrivalTime([]byte) (arrivalTime time.Time, isKnown bool) { return time.Time{}, false }
