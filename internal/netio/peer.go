package netio

import "net"

// GetKeepaliveConfig returns the keepalive settings of the loop's sockets, for connections that stay with package net.
func GetKeepaliveConfig() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: keepaliveIdle, Interval: keepaliveInterval, Count: keepaliveCount}
}
