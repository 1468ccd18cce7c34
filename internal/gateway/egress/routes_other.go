//go:build !linux

package egress

import "net"

// listLocalRoutes returns nothing, because only Linux treats whole prefixes as local.
func listLocalRoutes() ([]net.Addr, error) { return nil, nil }
