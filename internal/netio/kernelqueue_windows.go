package netio

import (
	"unsafe"

	"golang.org/x/sys/windows"

	"lirra.example/lirra/internal/machine"
)

// These values and tcpInfo are SIO_TCP_INFO, TCPSTATE and TCP_INFO_v0 of mstcpip.h.
const (
	ioctlTCPInfo                              = windows.IOC_INOUT | windows.IOC_VENDOR | 39
	stateClosed, stateFinWait2, stateTimeWait = 0, 6, 10
)

type tcpInfo struct {
	state         uint32
	_             [24]byte
	bytesInFlight uint32
	_             [7]uint64
}

// getKernelSendQueueBytes returns how many bytes written to the TCP socket fd are unacknowledged. Windows does
// not count unsent bytes, so only the FIN's acknowledgment shows that none is left. The query needs Windows 10 1703.
func getKernelSendQueueBytes(fd uintptr, writeClosed bool) (int, error) {
	var version, returnedSize uint32
	var info tcpInfo
	// An error leaves stateClosed. Reads and writes report the socket's own errors.
	_ = windows.WSAIoctl(windows.Handle(fd), ioctlTCPInfo, (*byte)(unsafe.Pointer(&version)), uint32(unsafe.Sizeof(version)),
		(*byte)(unsafe.Pointer(&info)), uint32(unsafe.Sizeof(info)), &returnedSize, nil, 0)
	switch {
	case !writeClosed:
		return int(info.bytesInFlight), nil
	case info.state == stateClosed, info.state == stateFinWait2, info.state == stateTimeWait:
		return 0, nil
	default:
		return machine.UnknownByteCount, nil
	}
}
