//go:build !linux

package directory

import "net"

func deferAccept(net.Listener) {}

func corkSocket(net.Conn) {}
