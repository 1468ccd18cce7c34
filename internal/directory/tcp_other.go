//go:build !linux

package directory

import (
	"net"
	"time"
)

func corkSocket(net.Conn) {}

func getInputAge(net.Conn) time.Duration { return 0 }
