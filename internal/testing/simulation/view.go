package simulation

import "net/netip"

// View translates between datagrams as they travel and as a test sees them in Filter, Inject and OnArrival.
// Neither method changes its argument.
type View interface {
	Decode(source, destination netip.AddrPort, datagram []byte) []byte
	Encode(source, destination netip.AddrPort, datagram []byte) []byte
}

// decode returns datagram as a test sees it.
func (w *World) decode(source, destination netip.AddrPort, datagram []byte) []byte {
	if w.View == nil {
		return datagram
	}
	return w.View.Decode(source, destination, datagram)
}
