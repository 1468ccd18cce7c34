package link

import "net/netip"

// MoveDefaultRoute sends later IPv4 datagrams from address. The earlier mappings still receive, as after a move from a cellular link that stays up.
func (h *Host) MoveDefaultRoute(address netip.Addr) {
	h.config.Address = address
	for _, port := range h.ports {
		port.ipv4.lastMapping = nil
		port.ipv4.mappingsByPeer.DeleteFunc(func(*mapping) bool { return true })
	}
}
