//go:build !linux || portable

package netio

import (
	"errors"
	"net"
	"net/netip"
	"runtime"
	"syscall"

	"lirra.example/lirra/internal/machine"
)

// CheckPeer returns, without reading, the error that has ended conn. It cannot see a FIN. Its
// empty write needs isWritable, which means that conn has sent no FIN and has no Write in progress.
func CheckPeer(conn *net.TCPConn, isWritable bool) (hasFIN bool, err error) {
	if isWritable {
		_, err = conn.Write(nil)
	}
	return false, err
}

// IsFINUnacknowledged is false, because there is no portable query of a closed socket.
func IsFINUnacknowledged(_, _ netip.AddrPort) bool { return false }

// WrapTranslatedSocket returns socket, which cannot inspect its peer.
func WrapTranslatedSocket(socket machine.Socket, _, _ netip.AddrPort) machine.Socket { return socket }

// IsResetAfterFIN reports whether err, the first error of a connection, shows that the peer had closed normally. Only Linux tells.
func IsResetAfterFIN(err error) bool { return runtime.GOOS == "linux" && errors.Is(err, syscall.EPIPE) }
