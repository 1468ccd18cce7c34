// Package system sends a Linux machine's traffic into a TUN device: it owns the device,
// the routes, the firewall rules and the process that rewrites the packets.
package system

import "errors"

// ErrDeviceInUse means that another process carries the machine's traffic.
var ErrDeviceInUse = errors.New("a running sender has the device")

// SupervisorCommand is the hidden command of the lirra program that calls RunSupervisor.
const SupervisorCommand = "tun-supervisor"
