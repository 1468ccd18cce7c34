// Package system sends a Linux machine's traffic into a TUN device: it owns the device,
// the routes, the firewall rules and the process that rewrites the packets.
package system

// SupervisorCommand is the hidden command of the lirra program that calls RunSupervisor.
const SupervisorCommand = "tun-supervisor"
