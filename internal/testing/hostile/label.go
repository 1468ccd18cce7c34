package hostile

import (
	"encoding/binary"
	"net/netip"

	"lirra.example/lirra/internal/machine"
	"lirra.example/lirra/internal/wire"
)

// labelSize is the number of bytes that a label occupies at the end of an Attach signal's padding.
const labelSize = 6

// User identifies one run of one user's sender.
type User struct {
	Index uint32
	// Generation counts the restarts.
	Generation uint16
}

// labelingHost writes a user's identity into the padding of its Attach signals.
type labelingHost struct {
	machine.Host
	user User
}

// LabelUser wraps a sender's host so that hostile relays can identify the user.
// An address cannot do that: it changes, and on several machines many users
// share one. The label adds no byte, and production relays ignore it.
func LabelUser(host machine.Host, user User) machine.Host { return &labelingHost{host, user} }

func (h *labelingHost) Send(destination netip.AddrPort, datagram []byte) {
	if hasType(datagram, wire.TypeAttach) {
		label := datagram[len(datagram)-labelSize:]
		binary.BigEndian.PutUint32(label, h.user.Index)
		binary.BigEndian.PutUint16(label[4:], h.user.Generation)
	}
	h.Host.Send(destination, datagram)
}

func readLabel(attach []byte) User {
	label := attach[len(attach)-labelSize:]
	return User{binary.BigEndian.Uint32(label), binary.BigEndian.Uint16(label[4:])}
}

func hasType(datagram []byte, expected wire.Type) bool {
	return len(datagram) > labelSize && wire.Type(datagram[0]) == expected
}
