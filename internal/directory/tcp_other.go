//go:build !linux

package directory

import "net"

func corkSocket(net.Conn) {}
